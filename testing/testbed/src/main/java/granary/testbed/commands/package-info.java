/** The commands that put the ledger under load, faults and lies, for real or in the simulator. */
@NullMarked
package granary.testbed.commands;

import org.jspecify.annotations.NullMarked;
