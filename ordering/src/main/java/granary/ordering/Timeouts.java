package granary.ordering;

import granary.protocol.genesis.Committee;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long to wait, from how long a round of votes has lately taken. That is the median of a lap's worth of views, which
 * a third of the leaders cannot move.
 */
final class Timeouts {
    private static final int SAMPLES = 31;
    private static final long FIRST_GUESS_MILLIS = 50;
    private static final long MIN_FULL_MILLIS = 400;
    private static final long MAX_FULL_MILLIS = 4000;
    private static final long MIN_SHORT_MILLIS = 40;

    private static final long MAX_RETRY_MILLIS = 150;
    private static final int MAX_BACK_OFFS = 6;

    private final Committee orderers;

    private final Deque<Long> samples = new ArrayDeque<>();
    private final Deque<Long> failedViews = new ArrayDeque<>();
    private long typicalMillis = FIRST_GUESS_MILLIS;
    private int failuresInARow;
    private int backOffs;

    Timeouts(Committee orderers) {
        this.orderers = orderers;
    }

    /** From seeing a proposal to holding its notarization. */
    void measure(long millis) {
        samples.addLast(millis);
        if (samples.size() > SAMPLES) {
            samples.removeFirst();
        }
        typicalMillis = samples.stream().sorted().toList().get(samples.size() / 2);
    }

    /** Up to f failures in a lap may all be the leaders' fault. Only more than that say that the timers are too short. */
    void onFailure(long view) {
        failuresInARow++;
        failedViews.addLast(view);
        failedViews.removeIf(failed -> failed <= view - orderers.size());
        if (failedViews.size() > orderers.faults()) {
            backOffs = Math.min(backOffs + 1, MAX_BACK_OFFS);
        }
    }

    void onNotarization() {
        failuresInARow = 0;
    }

    void onFinalization() {
        backOffs = Math.max(0, backOffs - 1);
    }

    /** Whether the leaders since the last block have all failed, and could all be faulty. The next may be too. */
    boolean isInRunOfFailures() {
        return failuresInARow > 0 && failuresInARow <= orderers.faults();
    }

    long typicalMillis() {
        return typicalMillis;
    }

    /** For a leader in good standing. */
    long fullMillis() {
        long millis = Math.max(MIN_FULL_MILLIS, 8 * typicalMillis);
        for (int i = 0; i < backOffs; i++) {
            millis += millis / 2;
        }
        return Math.min(millis, MAX_FULL_MILLIS);
    }

    /** For a suspect: enough for a leader that does not linger. */
    long shortMillis() {
        return Math.min(MIN_SHORT_MILLIS + 3 * typicalMillis, fullMillis() / 2);
    }

    /** A proposal later than this makes its leader a suspect, although it may still be in time. */
    long dawdleMillis() {
        return shortMillis() * 3 / 2;
    }

    /** How long a vote may rest with its collector. Less than {@link #retryMillis}, so that a repeat comes after it. */
    long collectorMillis() {
        return retryMillis() * 3 / 4;
    }

    /**
     * How long before a message is taken for lost. The cap is low because repairs lengthen the rounds that are measured, so
     * on a lossy network this would otherwise feed itself.
     */
    long retryMillis() {
        return Math.min(shortMillis(), MAX_RETRY_MILLIS);
    }
}
