package granary.ordering.view;

import granary.protocol.port.Clock;

/**
 * The single timer behind all of the consensus deadlines. A rule asks whether its time has come, and is evaluated again
 * when it has.
 */
public final class DeadlineTimer {
    private final Clock clock;
    private final Runnable wake;
    private Clock.Timer timer = Clock.Timer.NONE;
    private long setForMillis = Long.MAX_VALUE;

    public DeadlineTimer(Clock clock, Runnable wake) {
        this.clock = clock;
        this.wake = wake;
    }

    public long nowMillis() {
        return clock.steadyMillis();
    }

    public boolean hasCome(long steadyMillis) {
        long nowMillis = nowMillis();
        if (steadyMillis <= nowMillis) {
            return true;
        }
        wakeBy(steadyMillis);
        return false;
    }

    /** Cancels the timer before the rules are evaluated again, so that an obsolete deadline wakes nothing. */
    public void clear() {
        timer.cancel();
        setForMillis = Long.MAX_VALUE;
    }

    public void wakeBy(long steadyMillis) {
        if (steadyMillis < setForMillis) {
            timer.cancel();
            setForMillis = steadyMillis;
            timer = clock.after(Math.max(0, steadyMillis - nowMillis()), () -> {
                setForMillis = Long.MAX_VALUE;
                wake.run();
            });
        }
    }
}
