package granary.client.peer;

import granary.protocol.chain.Block;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The flow control of the repeated watches at one executor. The executor is asked about more transactions as it answers
 * for the earlier ones. Its window grows while its answers come within the receipt deadline, and shrinks while they do
 * not, as on a slow link. An executor that lies or is silent changes no window but its own.
 */
public final class OwedResults {
    /** The results of late parcels that an executor may owe at first. It doubles with each round of prompt answers. */
    private static final int FIRST_KEYS = 512;
    /**
     * What an executor's window falls to while its answers miss the receipt deadline. It also starts from this for
     * others' transactions, and at the executors that are kept for reads.
     */
    public static final int LEAST_KEYS = 64;

    /**
     * An executor that owes no older result is asked at once about hidden parcels, up to the member's reservation. This
     * is longer than the bound on the wait, so an honest executor is this late only if its link is too slow.
     */
    private static final long BEHIND_MILLIS = 5000;

    /** A watch that has had no answer for this long is taken to be lost. */
    private static final long LOST_MILLIS = 10_000;

    /**
     * An executor that has not been asked for this long starts from the first window. One that is kept for reads counts
     * as late for as long. A window that has not been used for this long says nothing about the link any more.
     */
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
    private final int firstKeys;
    private final Deque<Watch> watches = new ArrayDeque<>();
    private int window;
    private int owed;
    private boolean quick;
    private long askedMillis = LedgerClock.NEVER;
    private long lateMillis = LedgerClock.NEVER;

    public OwedResults(long deadlineMillis) {
        this(deadlineMillis, FIRST_KEYS);
    }

    private OwedResults(long deadlineMillis, int firstKeys) {
        this.deadlineMillis = deadlineMillis;
        this.firstKeys = firstKeys;
        window = firstKeys;
    }

    /** Starts from the least window, for watches that soon go to every executor, or to one that is kept for reads. */
    public static OwedResults startingSmall(long deadlineMillis) {
        return new OwedResults(deadlineMillis, LEAST_KEYS);
    }

    /** Returns how many more transactions the executor may be asked about. */
    public int room(long nowMillis) {
        long lostMillis = nowMillis - Math.max(LOST_MILLIS, deadlineMillis);
        while (!watches.isEmpty() && watches.getFirst().askedMillis <= lostMillis) {
            settleOldest(watches.getFirst().keys, nowMillis);
        }
        if (nowMillis - askedMillis > FORGET_MILLIS) {
            window = firstKeys;
            quick = false;
        }
        return window - owed;
    }

    /** Returns the room within another limit than the window, which is none while the executor is far behind. */
    public long roomWithin(long keys, long nowMillis) {
        boolean behind = !watches.isEmpty() && nowMillis - watches.getFirst().askedMillis > BEHIND_MILLIS;
        return behind ? 0 : keys - owed;
    }

    /** Whether an answer has recently missed the receipt deadline. On a slow link some are prompt, while the window is small. */
    public boolean isLate(long nowMillis) {
        long sinceMillis = watches.isEmpty() || watches.getFirst().askedMillis + deadlineMillis > nowMillis
                ? lateMillis
                : Math.max(lateMillis, watches.getFirst().askedMillis + deadlineMillis);
        return nowMillis - sinceMillis <= FORGET_MILLIS;
    }

    /** Whether the executor answered its last watch in full so quickly that the link cannot have been full. */
    public boolean wasQuick() {
        return quick;
    }

    public void asked(int keys, long nowMillis) {
        watches.add(new Watch(keys, nowMillis));
        owed += keys;
        askedMillis = nowMillis;
    }

    public void answered(int keys, long nowMillis) {
        for (int left = keys; left > 0 && !watches.isEmpty(); ) {
            int taken = Math.min(left, watches.getFirst().keys);
            settleOldest(taken, nowMillis);
            left -= taken;
        }
    }

    /**
     * The executor has nothing to say about what it was asked before this time. That does not show how fast results
     * would come, so it opens the window only a little.
     */
    public void hasNothingFor(long askedBeforeMillis) {
        while (!watches.isEmpty() && watches.getFirst().askedMillis < askedBeforeMillis) {
            int keys = watches.removeFirst().keys;
            owed -= keys;
            window = Math.max(window, Math.min(window + keys, FIRST_KEYS));
        }
    }

    private void settleOldest(int keys, long nowMillis) {
        Watch oldest = watches.getFirst();
        boolean prompt = nowMillis - oldest.askedMillis < deadlineMillis;
        window = Math.clamp((long) window + (prompt ? keys : -keys), LEAST_KEYS, Block.STANDARD_WEIGHT);
        lateMillis = prompt ? lateMillis : nowMillis;
        owed -= keys;
        oldest.keys -= keys;
        if (oldest.keys == 0) {
            quick = nowMillis - oldest.askedMillis < deadlineMillis / 4;
            watches.removeFirst();
        }
    }
}
