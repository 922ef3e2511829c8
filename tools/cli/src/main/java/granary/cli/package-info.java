/**
 * The {@code granary} command line. Each subcommand is one class, in the package of those like it, and
 * {@link granary.cli.Granary} lists them. In a checkout, the testbed adds its own.
 */
@NullMarked
package granary.cli;

import org.jspecify.annotations.NullMarked;
