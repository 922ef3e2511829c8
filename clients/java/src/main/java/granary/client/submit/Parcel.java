package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.protocol.message.ClientMessage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group of transactions that are submitted, watched and timed together, so that messages and timers are few.
 *
 * <p>A parcel is in one of three states, and leaves any of them for good once all its transactions have answers.
 *
 * <ul>
 *   <li><b>Queued:</b> it is filled, and waits for room in the send window. Nobody is sent it or asked about it yet.
 *       It is then launched, by the shortcut if that is in use, and otherwise in the member's own lane.
 *   <li><b>By the shortcut:</b> the member's disperser has it. It goes into the own lane when the link to the disperser
 *       breaks, or its receipts are overdue, unless it only waits for executors that are overloaded.
 *   <li><b>In the own lane:</b> the client has dispersed a copy itself. If that copy expires or is too early, another is
 *       made as soon as it could run. If it cannot be signed, that waits for the parcel's next deadline. The {@link ShortcutChoice} says when the disperser is
 *       handed the parcel as well.
 * </ul>
 */
public final class Parcel {
    /** A parcel takes no further transaction once it is larger than this, which is small beside a send window. */
    private static final int FULL_BYTES = (72 << 10) - Transaction.MAX_BYTES;

    /** The parcel's position in the outbox's queue, from 1. */
    final long number;

    /** Whether the shortcut was in use when the parcel was launched. */
    boolean byShortcut;

    /** When the member's disperser was last handed the parcel. */
    long handedMillis = LedgerClock.NEVER;

    /** The height by which the disperser says that it had all of the parcel ordered, or 0 until it does. */
    long reportedHeight;

    long reportedMillis;

    /** When the parcel was last chosen for a trial of the disperser. */
    long triedMillis = LedgerClock.NEVER;

    /** Whether a copy in the member's own lane may still be ordered. */
    boolean inOwnLane;

    /** The ledger time from which the last copy, if it has ended, is replaced without waiting for a deadline. */
    long nextCopyLedgerMillis = Long.MAX_VALUE;

    /** When the parcel's receipts are next overdue, and whether they have ever been. */
    long overdueMillis = Long.MAX_VALUE;

    boolean late;

    long launchedMillis;

    /** No open transaction's window closes before this ledger time. */
    long firstClosesMillis = Long.MAX_VALUE;

    /** The estimate of the ledger's time when a copy of the parcel was last due. */
    long lateLedgerMillis = Long.MAX_VALUE;

    /** The time of the latest block that is known to have run some of the parcel. */
    long lastBlockMillis = LedgerClock.NEVER;

    final ReceiptWatcher.Progress watching = new ReceiptWatcher.Progress();

    private final List<PendingTransaction> contents = new ArrayList<>();
    private int openCount;
    private int openWeight;
    private int bytes;
    private long callerDeadlineMillis = Long.MAX_VALUE;

    Parcel(long number) {
        this.number = number;
    }

    void add(PendingTransaction pending) {
        contents.add(pending);
        openCount++;
        openWeight += pending.weight;
        bytes += pending.transaction.bytes().length();
    }

    void answered(PendingTransaction pending) {
        openWeight -= pending.weight;
        openCount--;
    }

    boolean isFull() {
        return contents.size() == ClientMessage.MAX_ITEMS || bytes > FULL_BYTES;
    }

    /** The transactions whose callers wait at this moment. A queued parcel may still gain more. */
    List<PendingTransaction> waiting() {
        return contents.stream().filter(PendingTransaction::isOpen).toList();
    }

    /** The transactions to send and to watch. A launched parcel gains no more, so this list can be kept. */
    List<PendingTransaction> open() {
        return openOnceLaunched().toList();
    }

    List<TransactionKey> openKeys() {
        return openOnceLaunched().map(PendingTransaction::key).toList();
    }

    TransactionKey firstOpenKey() {
        return openOnceLaunched().findFirst().orElseThrow().key();
    }

    private Stream<PendingTransaction> openOnceLaunched() {
        if (!isLaunched()) {
            throw new IllegalStateException("a queued parcel is neither sent nor watched");
        }
        return contents.stream().filter(PendingTransaction::isOpen);
    }

    int openCount() {
        return openCount;
    }

    int openWeight() {
        return openWeight;
    }

    long callerDeadlineMillis() {
        return callerDeadlineMillis;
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
