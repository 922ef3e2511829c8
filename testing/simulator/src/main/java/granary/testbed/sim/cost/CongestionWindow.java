package granary.testbed.sim.cost;

import java.util.random.RandomGenerator;

/**
 * How many bytes a connection may have unacknowledged. This is Linux's CUBIC in the range where it behaves as Reno does,
 * which covers the small windows that a lossy path allows.
 */
final class CongestionWindow {
    static final int PACKET_BYTES = 1448;

    private static final long INITIAL_BYTES = 10L * PACKET_BYTES;
    private static final long LEAST_BYTES = 2L * PACKET_BYTES;
    private static final long MOST_BYTES = 4 << 20;

    private long bytes = INITIAL_BYTES;
    private long slowStartUntilBytes = MOST_BYTES;
    private long mostUsedBytes;

    long bytes() {
        return bytes;
    }

    /** A window grows only while the sender uses it: {@code usedBytes} is the most that it lately had under way. */
    void acknowledged(int ackedBytes, long usedBytes) {
        mostUsedBytes = Math.max(mostUsedBytes, usedBytes);
        if (bytes < slowStartUntilBytes) {
            bytes = Math.max(bytes, Math.min(bytes + ackedBytes, 2 * usedBytes));
        } else if (usedBytes + PACKET_BYTES > bytes) {
            bytes += (long) ackedBytes * PACKET_BYTES * 53 / 100 / bytes;
        }
        bytes = Math.min(bytes, MOST_BYTES);
    }

    void lost() {
        bytes = Math.max(LEAST_BYTES, bytes * 7 / 10);
        slowStartUntilBytes = bytes;
    }

    /**
     * Losses narrow a window until the sender fills it, and only then does it grow again. So an old connection is long past its slow
     * start, and its window lies between its usual flight and what one loss leaves of that.
     */
    void age(RandomGenerator random) {
        long usualBytes = Math.min(bytes, mostUsedBytes + PACKET_BYTES);
        bytes = Math.max(LEAST_BYTES, random.nextLong(usualBytes * 7 / 10, usualBytes + 1));
        slowStartUntilBytes = bytes;
    }

    /** The window halves for each time-out's length of silence. */
    void wasIdle(long timeouts) {
        if (timeouts > 0 && bytes > INITIAL_BYTES) {
            slowStartUntilBytes = Math.max(slowStartUntilBytes, bytes * 3 / 4);
            bytes = Math.max(INITIAL_BYTES, bytes >> Math.min(timeouts, 30));
        }
    }
}
