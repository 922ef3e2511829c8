package granary.client.submit;

import granary.client.peer.LedgerClock;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The flow control of the repeated watches at one executor. The executor is asked about more transactions as it answers
 * for the earlier ones. Its window grows while its answers come within the receipt deadline, and shrinks while they do
 * not, as on a slow link. An executor that lies or is silent changes no window but its own.
 */
final class OwedResults {
    private static final int FIRST_KEYS = 512;
    private static final int LEAST_KEYS = 64;

    /** This is longer than the bound on the wait, so an honest executor is this late only if its link is too slow. */
    private static final long BEHIND_MILLIS = 5000;

    /** A watch that has had no answer for this long is taken to be lost. */
    private static final long LOST_MILLIS = 10_000;

    /** A window that has not been used for this long says nothing about the link any more. */
    private static final long FORGET_MILLIS = 30_000;

    private static final class Watch {
        final long askedMillis;
        int keys;

        Watch(int keys, long askedMillis) {
            this.keys = keys;
            this.askedMillis = askedMillis;
        }
    }

    private final long deadlineMillis;
    private final Deque<Watch> watches = new ArrayDeque<>();
    private int window = FIRST_KEYS;
    private int owed;
    private long askedMillis = LedgerClock.NEVER;

    OwedResults(long deadlineMillis) {
        this.deadlineMillis = deadlineMillis;
    }

    /** Returns how many more transactions the executor may be asked about. */
    int room(long nowMillis) {
        long lostMillis = nowMillis - Math.max(LOST_MILLIS, deadlineMillis);
        while (!watches.isEmpty() && watches.getFirst().askedMillis <= lostMillis) {
            settleOldest(watches.getFirst().keys, nowMillis);
        }
        if (nowMillis - askedMillis > FORGET_MILLIS) {
            window = FIRST_KEYS;
        }
        return window - owed;
    }

    /** Returns the room within another limit than the window, which is none while the executor is far behind. */
    long roomWithin(long keys, long nowMillis) {
        boolean behind = !watches.isEmpty() && nowMillis - watches.getFirst().askedMillis > BEHIND_MILLIS;
        return behind ? 0 : keys - owed;
    }

    void asked(int keys, long nowMillis) {
        watches.add(new Watch(keys, nowMillis));
        owed += keys;
        askedMillis = nowMillis;
    }

    void answered(int keys, long nowMillis) {
        for (int left = keys; left > 0 && !watches.isEmpty(); ) {
            int taken = Math.min(left, watches.getFirst().keys);
            settleOldest(taken, nowMillis);
            left -= taken;
        }
    }

    private void settleOldest(int keys, long nowMillis) {
        Watch oldest = watches.getFirst();
        boolean prompt = nowMillis - oldest.askedMillis < deadlineMillis;
        window = Math.clamp((long) window + (prompt ? keys : -keys), LEAST_KEYS, SendWindow.MAX_WEIGHT);
        owed -= keys;
        oldest.keys -= keys;
        if (oldest.keys == 0) {
            watches.removeFirst();
        }
    }
}
