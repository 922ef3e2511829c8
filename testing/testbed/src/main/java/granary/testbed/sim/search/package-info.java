/**
 * Searches for the attack that makes an honest member wait longest. An {@link granary.testbed.sim.search.Attack} keeps to
 * the faults that the ledger must survive, and is spelt as a faults file, so the benchmark can run it on real processes.
 */
@NullMarked
package granary.testbed.sim.search;

import org.jspecify.annotations.NullMarked;
