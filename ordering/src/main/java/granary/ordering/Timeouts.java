package granary.ordering;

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

    /** A few failed leaders in a row are to be expected, and say nothing of the network. */
    private static final int FAILURES_BEFORE_BACKING_OFF = 2;

    private static final int MAX_FAILURES = 8;

    private final Deque<Long> samples = new ArrayDeque<>();
    private long typicalMillis = FIRST_GUESS_MILLIS;
    private int failures;

    /** From seeing a proposal to holding its notarization. */
    void measure(long millis) {
        samples.addLast(millis);
        if (samples.size() > SAMPLES) {
            samples.removeFirst();
        }
        typicalMillis = samples.stream().sorted().toList().get(samples.size() / 2);
    }

    void onFullTimerExpired() {
        failures = Math.min(failures + 1, MAX_FAILURES);
    }

    void onFinalization() {
        failures = 0;
    }

    /** For a leader in good standing. */
    long fullMillis() {
        long millis = Math.max(MIN_FULL_MILLIS, 8 * typicalMillis);
        for (int i = FAILURES_BEFORE_BACKING_OFF; i < failures; i++) {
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

    /** How long something that others have may still be on its way. */
    long inFlightMillis() {
        return shortMillis() / 2;
    }
}
