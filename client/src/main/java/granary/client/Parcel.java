package granary.client;

import granary.protocol.message.ClientMessage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;

/** Transactions that are submitted, watched and timed together, so that messages and timers are few. */
final class Parcel {
    private static final int FULL_BYTES = (256 << 10) - Transaction.MAX_BYTES;

    /** Its place in the queue. */
    final long number;

    /** Whether a copy in the member's own lane may still be ordered. */
    boolean inOwnLane;

    /** When its receipts are next overdue, and whether they have been. */
    long overdueMillis = Long.MAX_VALUE;

    boolean late;

    final Watching.Progress watching = new Watching.Progress();

    private final List<Pending> contents = new ArrayList<>();
    private int openCount;
    private int bytes;
    private long callerDeadlineMillis = Long.MAX_VALUE;

    Parcel(long number) {
        this.number = number;
    }

    void add(Pending pending) {
        contents.add(pending);
        openCount++;
        bytes += pending.transaction.bytes().length();
    }

    void answered() {
        openCount--;
    }

    boolean isFull() {
        return contents.size() == ClientMessage.MAX_ITEMS || bytes > FULL_BYTES;
    }

    List<Pending> open() {
        return contents.stream().filter(Pending::isOpen).toList();
    }

    List<TransactionKey> openKeys() {
        return contents.stream().filter(Pending::isOpen).map(Pending::key).toList();
    }

    TransactionKey firstOpenKey() {
        return contents.stream()
                .filter(Pending::isOpen)
                .findFirst()
                .orElseThrow()
                .key();
    }

    int openCount() {
        return openCount;
    }

    boolean isLaunched() {
        return overdueMillis != Long.MAX_VALUE;
    }

    void dueBy(long deadlineMillis) {
        callerDeadlineMillis = Math.min(callerDeadlineMillis, deadlineMillis);
    }

    /** Whether some caller's deadline may have come. If so, those that remain must be given to {@link #dueBy} again. */
    boolean takeDeadline(long nowMillis) {
        boolean due = nowMillis >= callerDeadlineMillis;
        if (due) {
            callerDeadlineMillis = Long.MAX_VALUE;
        }
        return due;
    }
}
