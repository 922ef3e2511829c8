/** A whole ledger in the simulator: the three layers, members' clients and their work, under the eyes of the checkers. */
@NullMarked
package granary.testbed.sim.ledger;

import org.jspecify.annotations.NullMarked;
