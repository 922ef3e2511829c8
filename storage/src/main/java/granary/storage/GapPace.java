package granary.storage;

import granary.protocol.port.Clock;

/**
 * How many gaps to fill each second. Nobody counts on those pieces, and they are mostly missed when the ledger has other
 * troubles: this node has just started cold, perhaps with many others, or liars are dispersing to a bare quorum. So it
 * begins gently, and then goes no faster than it must to finish in about half a minute.
 */
final class GapPace {
    private static final long LEAST_PER_SECOND = 4;
    private static final long FINISH_SECONDS = 30;

    /** The rate doubles this often, and so many times. */
    private static final long STEP_MILLIS = 5000;

    private static final int STEPS = 5;

    private final Clock clock;
    private final Allowance allowance;
    private long sinceMillis;
    private long mostGaps;

    GapPace(Clock clock) {
        this.clock = clock;
        allowance = new Allowance(250, clock.steadyMillis());
    }

    /** Zero if another of so many gaps may be filled now. */
    long waitMillis(long gaps) {
        long nowMillis = clock.steadyMillis();
        if (mostGaps == 0) {
            sinceMillis = nowMillis;
        }
        mostGaps = Math.max(mostGaps, gaps);
        long halvings = Math.max(0, STEPS - (nowMillis - sinceMillis) / STEP_MILLIS);
        return allowance.waitMillis(Math.max(LEAST_PER_SECOND, (mostGaps / FINISH_SECONDS) >> halvings), nowMillis);
    }

    void charge() {
        allowance.spend(1);
    }

    void allFilled() {
        mostGaps = 0;
    }
}
