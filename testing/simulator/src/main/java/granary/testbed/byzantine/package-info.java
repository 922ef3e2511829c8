/**
 * Nodes and members that become Byzantine on demand.
 *
 * <p>A {@link granary.testbed.byzantine.ByzantineInterceptor} stands between an honest node or client and its network, and holds its key. It
 * does nothing until the {@link granary.testbed.byzantine.plan.AdversaryPlan} gives it a {@link granary.testbed.byzantine.plan.Lie} to tell. Each lie
 * is one small class that drops, delays, rewrites or invents messages. The honest node inside never knows, and goes on
 * as well as it can when the lie ends.
 *
 * <p>Byzantine nodes collude. Every one of them reads the whole adversary plan, and they derive their forgeries from
 * what all of them see, so that they agree. They hold no key but their own.
 *
 * <p>Apart from {@link granary.testbed.byzantine.plan.AdversaryPlanFile}, everything here works through the ports
 * alone, so the simulator and real processes run the same behaviours. A production node is built without this package,
 * and cannot lie.
 */
@NullMarked
package granary.testbed.byzantine;

import org.jspecify.annotations.NullMarked;
