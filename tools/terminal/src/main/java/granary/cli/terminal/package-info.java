/** What every command shares: its common options, exit codes, times, tables and files. */
@NullMarked
package granary.cli.terminal;

import org.jspecify.annotations.NullMarked;
