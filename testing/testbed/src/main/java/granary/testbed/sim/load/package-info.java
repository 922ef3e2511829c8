/**
 * An open load on a simulated ledger whose links have a rate and whose work takes time, under a faults file. It answers
 * how long honest members wait. Runs share nothing, so a search may start many at once:
 *
 * {@snippet :
 * LoadPlan plan = LoadPlan.of(Hardware.THREE_SITES, 15_000, 40).withFaults(faults);
 * double worstMillis = new LoadRun(plan).run().worst().p99Millis();
 * }
 */
@NullMarked
package granary.testbed.sim.load;

import org.jspecify.annotations.NullMarked;
