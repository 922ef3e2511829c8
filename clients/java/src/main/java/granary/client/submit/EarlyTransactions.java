package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.port.Clock;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;

/**
 * Holds back submissions and outcome queries for a transaction whose id or claim lies ahead. Sent early, the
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

    private record Kept(long fromMillis, long deadlineMillis, Runnable go, Runnable giveUp) {}

    private final Clock clock;
    private final LedgerClock ledger;
    private final Timing timing;

    public EarlyTransactions(Clock clock, LedgerClock ledger, Timing timing) {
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
        look(new Kept(fromMillis, deadlineMillis, go, giveUp));
    }

    /** Returns the later of the wall clock and the estimated ledger time. */
    public long nowMillis() {
        return Math.max(clock.wallMillis(), ledger.estimateMillis());
    }

    private void look(Kept kept) {
        long dueInMillis = kept.fromMillis - nowMillis();
        long leftMillis = kept.deadlineMillis - clock.steadyMillis();
        if (dueInMillis <= 0) {
            kept.go.run();
        } else if (leftMillis <= 0) {
            kept.giveUp.run();
        } else {
            clock.after(Math.min(LOOK_AGAIN_MILLIS, Math.min(dueInMillis, leftMillis)), () -> look(kept));
        }
    }
}
