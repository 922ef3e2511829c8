/** The {@code granary} command: one class for each thing that it can do. */
@NullMarked
package granary.cli;

import org.jspecify.annotations.NullMarked;
