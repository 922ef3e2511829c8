package granary.client;

import granary.protocol.batch.BatchBytes;
import granary.protocol.message.ClientMessage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;

/** Transactions that are submitted, watched and timed together, so that messages and timers are few. */
final class Parcel {
    private static final int FULL_BYTES = (256 << 10) - Transaction.MAX_BYTES;

    /** Its place in the queue, which it keeps when it has to be sent again. */
    final long number;

    final Journey journey = new Journey();
    final Watching.Progress watching = new Watching.Progress();

    private final List<Pending> contents = new ArrayList<>();
    private int openCount;
    private int openBytes;
    private int ahead;
    private long deadlineMillis = Long.MAX_VALUE;
    private long launchedMillis = LedgerClock.NEVER;

    Parcel(long number) {
        this.number = number;
    }

    void add(Pending pending) {
        contents.add(pending);
        openCount++;
        openBytes += BatchBytes.roomFor(pending.transaction.bytes());
    }

    void answered(Pending pending) {
        openCount--;
        openBytes -= BatchBytes.roomFor(pending.transaction.bytes());
    }

    boolean isFull() {
        return contents.size() == ClientMessage.MAX_ITEMS || openBytes > FULL_BYTES;
    }

    List<Pending> open() {
        return contents.stream().filter(Pending::isOpen).toList();
    }

    List<TransactionKey> openKeys() {
        return contents.stream().filter(Pending::isOpen).map(Pending::key).toList();
    }

    int openCount() {
        return openCount;
    }

    int openBytes() {
        return openBytes;
    }

    void launch(long nowMillis, int transactionsOut) {
        launchedMillis = nowMillis;
        ahead = transactionsOut;
    }

    /** How many transactions were out when it was first sent. */
    int ahead() {
        return ahead;
    }

    int size() {
        return contents.size();
    }

    boolean isLaunched() {
        return launchedMillis != LedgerClock.NEVER;
    }

    /** When it was first sent. */
    long launchedMillis() {
        return launchedMillis;
    }

    void dueBy(long callerDeadlineMillis) {
        deadlineMillis = Math.min(deadlineMillis, callerDeadlineMillis);
    }

    /** Whether some caller's deadline may have come. If so, those that remain must be given to {@link #dueBy} again. */
    boolean takeDeadline(long nowMillis) {
        boolean due = nowMillis >= deadlineMillis;
        if (due) {
            deadlineMillis = Long.MAX_VALUE;
        }
        return due;
    }
}
