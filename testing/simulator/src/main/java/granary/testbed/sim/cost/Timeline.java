package granary.testbed.sim.cost;

import granary.protocol.port.Clock;

/** Simulated time, to the microsecond. */
public interface Timeline {
    long nowMicros();

    Clock.Timer after(long delayMicros, Runnable action);
}
