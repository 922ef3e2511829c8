package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Clock;
import granary.protocol.transaction.TransactionId;

/**
 * Holds back submissions and outcome queries for a transaction whose id's window has not opened. Sent early, the
 * transaction would be dropped, and its late receipt would take the client off the shortcut.
 *
 * <p>Time is the local clock's or the ledger's, whichever is later. A Byzantine executor can show old seals, and must
 * not be able to hold transactions back with them.
 */
public final class EarlyTransactions {
    /**
     * The longest that a transaction which is too early waits before the clocks are read again. Either clock may jump,
     * so a held transaction is checked this often.
     */
    private static final long LOOK_AGAIN_MILLIS = 1000;

    private record Kept(TransactionId id, long deadlineMillis, Runnable go, Runnable giveUp) {}

    private final Clock clock;
    private final LedgerClock ledger;
    private final Timing timing;

    public EarlyTransactions(Clock clock, LedgerClock ledger, Timing timing) {
        this.clock = clock;
        this.ledger = ledger;
        this.timing = timing;
    }

    public boolean isEarly(TransactionId id) {
        return millisUntilDue(id) > 0;
    }

    /** Runs {@code go} when the id's window opens, or else {@code giveUp} if the deadline comes first. */
    public void keep(TransactionId id, long deadlineMillis, Runnable go, Runnable giveUp) {
        look(new Kept(id, deadlineMillis, go, giveUp));
    }

    /** Returns the later of the wall clock and the estimated ledger time. */
    public long nowMillis() {
        return Math.max(clock.wallMillis(), ledger.estimateMillis());
    }

    private void look(Kept kept) {
        long dueInMillis = millisUntilDue(kept.id);
        long leftMillis = kept.deadlineMillis - clock.steadyMillis();
        if (dueInMillis <= 0) {
            kept.go.run();
        } else if (leftMillis <= 0) {
            kept.giveUp.run();
        } else {
            clock.after(Math.min(LOOK_AGAIN_MILLIS, Math.min(dueInMillis, leftMillis)), () -> look(kept));
        }
    }

    /** Half of the skew is left for dispersers and leaders whose clocks are behind this client's. */
    private long millisUntilDue(TransactionId id) {
        return id.opensMillis(timing) + timing.idSkewMillis() / 2 - nowMillis();
    }
}
