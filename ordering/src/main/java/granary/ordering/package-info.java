/** The ordering layer: Simplex over availability certificates. */
@NullMarked
package granary.ordering;

import org.jspecify.annotations.NullMarked;
