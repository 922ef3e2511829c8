/** The layer that runs ordered batches and signs state roots. */
@NullMarked
package granary.execution;

import org.jspecify.annotations.NullMarked;
