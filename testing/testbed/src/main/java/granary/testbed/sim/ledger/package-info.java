/**
 * A whole ledger in the simulator: the three layers, members' clients and their workloads, with every checker watching.
 */
@NullMarked
package granary.testbed.sim.ledger;

import org.jspecify.annotations.NullMarked;
