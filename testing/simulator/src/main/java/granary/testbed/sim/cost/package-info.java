/**
 * Links that have a rate and work that takes time, for the simulator. Nothing here knows a message's type: it charges for
 * events, frames, bytes, signatures, coding and syncs, so it stays valid when the protocol changes.
 *
 * <p>An event still runs in an instant, while a {@link granary.testbed.sim.cost.WorkMeter} adds up what it would have
 * cost. Its thread is then busy for that long, and what the event sent or started takes effect at the end.
 */
@NullMarked
package granary.testbed.sim.cost;

import org.jspecify.annotations.NullMarked;
