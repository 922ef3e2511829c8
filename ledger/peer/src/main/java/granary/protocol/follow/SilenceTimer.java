package granary.protocol.follow;

import granary.protocol.port.Clock;

/** Times a {@link ChainFollower}'s wait for the next block. Each silence is reported, and the next may last half as long again. */
final class SilenceTimer {
    private final Clock clock;
    private final long leastMillis;
    private final long mostMillis;
    private final Runnable silent;
    private Clock.Timer timer = Clock.Timer.NONE;
    private boolean waiting;
    private long endsMillis;

    /** The shortest wait that has been expected since this one began. */
    private long expectedMillis;

    SilenceTimer(Clock clock, long leastMillis, long mostMillis, Runnable silent) {
        this.clock = clock;
        this.leastMillis = leastMillis;
        this.mostMillis = mostMillis;
        this.silent = silent;
    }

    void begin(long silenceMillis) {
        waiting = true;
        expectedMillis = Long.MAX_VALUE;
        reportAfter(silenceMillis);
    }

    /** Shortens the wait. Only a shorter time than any before has an effect, so false signs cause few requests. */
    void expectWithin(long millis) {
        if (waiting && millis < expectedMillis) {
            expectedMillis = millis;
            if (clock.steadyMillis() + millis < endsMillis) {
                reportAfter(millis);
            }
        }
    }

    void stop() {
        waiting = false;
        timer.cancel();
    }

    /** Stops, and runs the event after that time, unless a wait has begun or been stopped by then. */
    void rest(long millis, Runnable rested) {
        stop();
        timer = clock.after(millis, rested);
    }

    private void reportAfter(long silenceMillis) {
        timer.cancel();
        long waitMillis = Math.max(silenceMillis, leastMillis);
        endsMillis = clock.steadyMillis() + waitMillis;
        timer = clock.after(waitMillis, () -> {
            silent.run();
            reportAfter(Math.min(mostMillis, silenceMillis * 3 / 2));
        });
    }
}
