/**
 * The {@code granary} command. Each thing that it can do is one class, in the package of those like it, and {@link
 * granary.cli.Granary} lists them all.
 */
@NullMarked
package granary.cli;

import org.jspecify.annotations.NullMarked;
