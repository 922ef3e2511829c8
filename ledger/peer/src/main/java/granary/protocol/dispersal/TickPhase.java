package granary.protocol.dispersal;

import granary.protocol.port.Clock;

/**
 * Schedules batching, acknowledging and proposing at fixed offsets within each tick, the protocol's period on the wall
 * clock. When clocks agree, one step's messages arrive just before the next, so a transfer waits for one tick and not
 * for three, and a tick's batches share one sync at each holder and one block. A wrong clock costs only that alignment.
 *
 * <p>The offsets for acknowledging and proposing are deadlines. Each step is taken sooner once its input is complete.
 */
public enum TickPhase {
    CUT(0),
    ACKNOWLEDGE(50),
    PROPOSE(85);

    /** A timer may fire a little early by the wall clock, and must not then run the same step twice. */
    private static final long MARGIN_MILLIS = 3;

    private final int percent;

    TickPhase(int percent) {
        this.percent = percent;
    }

    /** The steady time at which this step next comes after the given one, in ticks of this length. */
    public long nextAfter(long steadyMillis, long tickMillis, Clock clock) {
        long fromMillis = steadyMillis + MARGIN_MILLIS;
        long wallMillis = fromMillis + clock.wallMillis() - clock.steadyMillis();
        return fromMillis + Math.floorMod(tickMillis * percent / 100 - wallMillis, tickMillis);
    }

    /** Numbers the ticks, each of which ends with this step. */
    public long tickAt(long wallMillis, long tickMillis) {
        return Math.floorDiv(wallMillis - tickMillis * percent / 100, tickMillis);
    }

    /** Returns how long before this step of its tick the time lies, or zero if the step has passed. */
    public long millisAhead(long wallMillis, long tickMillis) {
        return Math.max(0, tickMillis * percent / 100 - Math.floorMod(wallMillis, tickMillis));
    }

    /** Runs the event when this step next comes. */
    public Clock.Timer schedule(long tickMillis, Clock clock, Runnable event) {
        long nowMillis = clock.steadyMillis();
        return clock.after(nextAfter(nowMillis, tickMillis, clock) - nowMillis, event);
    }
}
