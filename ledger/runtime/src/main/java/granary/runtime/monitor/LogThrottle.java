package granary.runtime.monitor;

import java.util.concurrent.TimeUnit;

/**
 * Rate-limits one kind of log line: the first few pass, and then single lines at growing intervals, until there has
 * been a lull.
 */
final class LogThrottle {
    private static final long FIRST_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long LONGEST_GAP_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final int burst;
    private int free;
    private long gapNanos = FIRST_GAP_NANOS;
    private long writtenNanos;
    private long unwritten;

    LogThrottle(int burst, long nowNanos) {
        this.burst = burst;
        free = burst;
        writtenNanos = nowNanos;
    }

    boolean admits(long nowNanos) {
        long sinceNanos = nowNanos - writtenNanos;
        if (sinceNanos > 2 * LONGEST_GAP_NANOS) {
            free = burst;
            gapNanos = FIRST_GAP_NANOS;
        }
        if (free > 0) {
            free--;
        } else if (sinceNanos >= gapNanos) {
            gapNanos = Math.min(2 * gapNanos, LONGEST_GAP_NANOS);
        } else {
            unwritten++;
            return false;
        }
        writtenNanos = nowNanos;
        return true;
    }

    /**
     * Returns a note of how many lines were suppressed, to append to a line that was admitted, and resets that count.
     */
    String takeNoteOfUnwritten() {
        String note = unwritten == 0 ? "" : " (and " + unwritten + " more like it)";
        unwritten = 0;
        return note;
    }
}
