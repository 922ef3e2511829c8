package granary.storage;

import granary.protocol.port.Clock;
import java.util.random.RandomGenerator;

/**
 * How many gaps to fill each second. Nobody counts on those pieces, and they are mostly missed when the ledger has other
 * troubles: this node has just started cold, perhaps with many others, or liars are dispersing to a bare quorum. So it
 * waits a little, begins gently, and then goes no faster than it must to finish in about half a minute.
 */
final class GapPace {
    private static final long LEAST_PER_SECOND = 4;
    private static final long LEAST_QUIET_MILLIS = 4000;
    /** Short, because a piece that the node owes must not wait behind the rest. */
    private static final long RECHECK_MILLIS = 250;

    private static final long FINISH_SECONDS = 30;

    /** The rate doubles this often, and so many times. */
    private static final long STEP_MILLIS = 5000;

    private static final int STEPS = 5;

    private final Clock clock;
    private final long quietMillis;
    private final Allowance allowance;
    private long sinceMillis;
    private long mostGaps;

    /** Nodes miss pieces together, so each waits for a time of its own. */
    GapPace(Clock clock, RandomGenerator random) {
        quietMillis = LEAST_QUIET_MILLIS + random.nextLong(STEP_MILLIS);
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
        if (nowMillis - sinceMillis < quietMillis) {
            return RECHECK_MILLIS;
        }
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
