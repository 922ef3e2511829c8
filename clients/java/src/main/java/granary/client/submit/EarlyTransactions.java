package granary.client.submit;

import granary.client.answer.Answer;
import granary.client.peer.LedgerClock;
import granary.client.submit.PendingTransaction.Caller;
import granary.protocol.batch.BatchBytes;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.port.Clock;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Holds back submissions and outcome queries for a transaction whose id or claim lies ahead. Sent early, the
 * transaction would be dropped, and its late receipt would take the client off the shortcut.
 *
 * <p>Time is the local clock's or the ledger's, whichever is later. A Byzantine executor can show old seals, and must
 * not be able to hold transactions back with them. But the local clock may be fast, so what is due only by that clock
 * goes {@linkplain SendWindow#hasRoomBeside beside the send window}, and cannot fill it.
 */
public final class EarlyTransactions {
    /**
     * The longest that a transaction which is too early waits before the clocks are read again. Either clock may jump,
     * so a held transaction is checked this often.
     */
    private static final long LOOK_AGAIN_MILLIS = 1000;

    /** The first such wait, which then doubles. A new client's first seal comes soon. */
    private static final long FIRST_LOOK_MILLIS = 16;

    private record Kept(long fromMillis, BooleanSupplier mayGo, long deadlineMillis, Runnable go, Runnable giveUp) {}

    private record Beside(long dueMillis, long number, int weight) {}

    private final Clock clock;
    private final LedgerClock ledger;
    private final Timing timing;
    private final SendWindow window;
    private final SortedSet<Beside> beside =
            new TreeSet<>(Comparator.comparingLong(Beside::dueMillis).thenComparingLong(Beside::number));
    private long besideSoFar;

    public EarlyTransactions(Clock clock, LedgerClock ledger, Timing timing, SendWindow window) {
        this.window = window;
        this.clock = clock;
        this.ledger = ledger;
        this.timing = timing;
    }

    /** Half of the skew is left for dispersers and leaders whose clocks are behind this client's. */
    public long dueMillis(TransactionId id) {
        return id.opensMillis(timing) + timing.idSkewMillis() / 2;
    }

    public long dueMillis(Transaction transaction) {
        Claim claim = transaction.body().claim();
        return Math.max(dueMillis(transaction.key().id()), claim == null ? 0 : claim.sinceMillis());
    }

    public boolean isEarly(long fromMillis) {
        return fromMillis > nowMillis();
    }

    /** Runs {@code go} at that ledger time, or else {@code giveUp} if the deadline comes first. */
    public void keep(long fromMillis, long deadlineMillis, Runnable go, Runnable giveUp) {
        look(new Kept(fromMillis, () -> !isEarly(fromMillis), deadlineMillis, go, giveUp), LOOK_AGAIN_MILLIS);
    }

    /** Passes the caller on once its transaction is due, or else tells it at its deadline that nothing is known. */
    public void submit(Caller caller, Consumer<Caller> outbox) {
        long dueMillis = dueMillis(caller.transaction());
        look(
                new Kept(
                        dueMillis,
                        () -> maySend(dueMillis),
                        caller.deadlineMillis(),
                        () -> outbox.accept(sealsShow(dueMillis) ? caller : besideWindow(caller, dueMillis)),
                        () -> caller.answer()
                                .accept(new Answer.Unknown(caller.transaction().key()))),
                FIRST_LOOK_MILLIS);
    }

    /** Returns the later of the wall clock and the estimated ledger time. */
    public long nowMillis() {
        return Math.max(clock.wallMillis(), ledger.estimateMillis());
    }

    private boolean maySend(long dueMillis) {
        countDueInWindow();
        return sealsShow(dueMillis) || (!isEarly(dueMillis) && window.hasRoomBeside());
    }

    private boolean sealsShow(long ledgerMillis) {
        return ledger.height() >= 0 && ledger.estimateMillis() >= ledgerMillis;
    }

    /** The transaction counts beside the window until it has its answer, or the seals show that it is due. */
    private Caller besideWindow(Caller caller, long dueMillis) {
        var room = new Beside(dueMillis, besideSoFar++, BatchBytes.weightOf(caller.transaction()));
        beside.add(room);
        window.countBeside(room.weight);
        return new Caller(caller.transaction(), caller.deadlineMillis(), answer -> {
            leave(room);
            caller.answer().accept(answer);
        });
    }

    private void countDueInWindow() {
        while (!beside.isEmpty() && sealsShow(beside.first().dueMillis)) {
            leave(beside.first());
        }
    }

    private void leave(Beside room) {
        if (beside.remove(room)) {
            window.countBeside(-room.weight);
        }
    }

    private void look(Kept kept, long againMillis) {
        long leftMillis = kept.deadlineMillis - clock.steadyMillis();
        if (kept.mayGo.getAsBoolean()) {
            kept.go.run();
        } else if (leftMillis <= 0) {
            kept.giveUp.run();
        } else {
            long dueInMillis = kept.fromMillis - nowMillis();
            clock.after(
                    Math.min(leftMillis, dueInMillis > 0 ? Math.min(dueInMillis, againMillis) : againMillis),
                    () -> look(kept, Math.min(2 * againMillis, LOOK_AGAIN_MILLIS)));
        }
    }
}
