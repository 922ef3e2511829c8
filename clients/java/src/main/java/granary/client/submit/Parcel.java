package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.protocol.codec.Bytes;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group of transactions that are submitted, watched and timed together, so that messages and timers are few.
 *
 * <p>A parcel is in one of three states, and leaves any of them for good once all its transactions have answers.
 *
 * <ul>
 *   <li><b>Queued:</b> it is filled, and waits for room in the send window. Nobody is sent it or asked about it yet.
 *       It is then launched, by the shortcut if that is in use, and otherwise in the member's own lane.
 *   <li><b>By the shortcut:</b> a shared disperser has it. It moves to another if that one is silent, refuses it or loses
 *       its link. It goes into the own lane once it is overdue. If the disperser has promised to keep it, it is overdue only when the ledger has gone on without it.
 *   <li><b>In the own lane:</b> the client has dispersed a copy itself. If that copy expires or is too early, another is
 *       made as soon as it could run. If it cannot be signed, that waits for the parcel's next deadline. If it is stuck, a
 *       disperser is handed the parcel as well.
 * </ul>
 */
public final class Parcel {
    /** A parcel takes no further transaction once it is larger than this, which is small beside a send window. */
    private static final int FULL_BYTES = (72 << 10) - Transaction.MAX_BYTES;

    /** The parcel's position in the outbox's queue, from 1. */
    final long number;

    /** Whether the shortcut was in use when the parcel was launched. */
    boolean byShortcut;

    /** The shared disperser on which the parcel relies. It is null once the client has turned to the own lane. */
    DisperserChoice.@Nullable Candidate disperser;

    /** When a disperser was last handed the parcel. */
    long handedMillis = LedgerClock.NEVER;

    /** When the member's reservation alone would have got the parcel into a lane. That is later than its launch only beyond the reservation. */
    long reservedMillis;

    /** What that disperser has said that it does with the parcel, if anything. */
    SubmitReply.@Nullable Intent intent;

    /** Whether the parcel has left a silent disperser for another, which it does only once. */
    boolean hedged;

    /** How often it has left a disperser for any reason. */
    int moves;

    /** When the parcel was last chosen for a trial of the shortcut. */
    long triedMillis = LedgerClock.NEVER;

    /** Whether a copy in the member's own lane may still be ordered. */
    boolean inOwnLane;

    /** When the last such copy was made. */
    long copiedMillis = LedgerClock.NEVER;

    /** The ledger time from which the last copy, if it has ended, is replaced without waiting for a deadline. */
    long nextCopyLedgerMillis = Long.MAX_VALUE;

    /** When the parcel's receipts are next overdue, and whether they have ever been. */
    long overdueMillis = Long.MAX_VALUE;

    boolean late;

    long launchedMillis;

    /** No open transaction's window closes before this ledger time. */
    long firstClosesMillis = Long.MAX_VALUE;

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

    static List<Bytes> bytesOf(List<PendingTransaction> contents) {
        return contents.stream().map(pending -> pending.transaction.bytes()).toList();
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

    boolean isPromised() {
        return disperser != null && intent == SubmitReply.Intent.PROMISED;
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
