package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Epoch;
import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Clock;

/**
 * Limits the weight of the transactions in flight, as the client's flow control. The limit is the depth of the member's
 * reservation, so that a member within it is never held back, plus the weight that was saved in the last receipt
 * deadline. Under overload or in an outage the backlog thus waits in the client, where it costs the ledger nothing.
 *
 * <p>All reservations together are two seconds deep, which is too long a queue for a ledger that is congested. The window is
 * then {@linkplain #narrow narrowed}, so that each member with a backlog keeps the same small weight queued.
 */
public final class SendWindow {

    /** How long a window that was narrowed takes to regain the depth of its reservation. */
    static final long WIDENING_MILLIS = 8000;

    /** It widens this many times as fast while the member's lane has no backlog. */
    private static final int WIDENING_WITH_ROOM = 8;

    /**
     * A narrow window goes by the average of about this many receipt deadlines. Under overload results come a few batches at a
     * time, and a window that followed each burst would stay twice as wide.
     */
    private static final int PERIODS_AVERAGED = 3;

    private final Clock clock;

    /** The window is at most one block's weight, since more could not be ordered any sooner. */
    private final long widest;

    private final long reserved;
    private final long reservedInPeriod;
    private final long narrowest;
    private final long periodMillis;
    private final int perSecond;
    private final TokenBucket reservation;
    private boolean allowsLongRounds;
    private long narrowedMillis = LedgerClock.NEVER;
    private long weight;
    private long weightBeside;
    private long period;
    private long answeredInPeriod;
    private long answeredBefore;
    private long answeredOnAverage;

    public SendWindow(Epoch epoch, int member, Clock clock) {
        this.clock = clock;
        widest = Block.maxWeight(epoch.capacity());
        reserved = BlockBudget.depthOf(epoch.capacity().reservationOf(member));
        perSecond = Math.max(1, epoch.capacity().reservationOf(member));
        reservation = new TokenBucket(perSecond, reserved, clock.steadyMillis());
        periodMillis = epoch.timing().receiptDeadlineMillis();
        reservedInPeriod = epoch.capacity().reservationOf(member) * periodMillis / 1000;
        // The bound in the own lane exceeds the deadline by this, so a member gets its reservation at any wait within
        // that.
        long beyondDeadlineMillis =
                epoch.timing().tickMillis() + 6 * epoch.timing().delayMillis();
        narrowest = Math.clamp(epoch.capacity().reservationOf(member) * beyondDeadlineMillis / 1000, 1, reserved);
    }

    long weight() {
        return weight;
    }

    long reserved() {
        return reserved;
    }

    boolean getsItsReservation() {
        turnPeriod();
        return answeredOnAverage >= reservedInPeriod;
    }

    /** Where a long wait is no sign of a queue, a busy member may have several deadlines' weight in flight, to keep its rate. */
    void allowLongRounds(boolean allowed) {
        allowsLongRounds = allowed;
    }

    /** For this long the member's lane has had no backlog, so that a narrow window protected nobody. */
    void onRoomInLane(long millis) {
        narrowedMillis -= (WIDENING_WITH_ROOM - 1) * millis;
    }

    void narrow() {
        narrowedMillis = clock.steadyMillis();
    }

    /** Behind a full link, more than the narrowest window would only lengthen the queue that reads wait in too. */
    boolean isFull(boolean linkFull) {
        if (linkFull && weight - weightBeside >= narrowest) {
            return true;
        }
        turnPeriod();
        long widenedMillis = Math.min(WIDENING_MILLIS, clock.steadyMillis() - narrowedMillis);
        long narrow = narrowest + answeredOnAverage;
        long lately = Math.max(answeredBefore, answeredInPeriod);
        long wide = reserved + (allowsLongRounds ? PERIODS_AVERAGED * Math.max(lately, answeredOnAverage) : lately);
        return weight - weightBeside >= Math.min(widest, narrow + (wide - narrow) * widenedMillis / WIDENING_MILLIS);
    }

    /** Transactions that may be too early to run have a reservation's depth of their own, which does not count in the window. */
    boolean hasRoomBeside() {
        return weightBeside < Math.min(widest, reserved);
    }

    void countBeside(int change) {
        weightBeside += change;
    }

    /** Returns when the member's reservation alone would let this weight into a lane, behind all that is in flight. That is now, unless the member has a backlog. */
    long add(int added) {
        long nowMillis = clock.steadyMillis();
        weight += added;
        if (reservation.waitMillis(nowMillis) > 0
                || weight > reserved
                || nowMillis - narrowedMillis < WIDENING_MILLIS) {
            return nowMillis + 1000 * weight / perSecond;
        }
        reservation.spend(added, nowMillis);
        return nowMillis;
    }

    void remove(int removed, boolean saved) {
        turnPeriod();
        weight -= removed;
        answeredInPeriod += saved ? removed : 0;
    }

    private void turnPeriod() {
        long current = Math.floorDiv(clock.steadyMillis(), periodMillis);
        if (current != period) {
            answeredBefore = current == period + 1 ? answeredInPeriod : 0;
            long periods = Math.max(1, current - period);
            answeredOnAverage =
                    (PERIODS_AVERAGED * answeredOnAverage + answeredInPeriod) / (PERIODS_AVERAGED + periods);
            answeredInPeriod = 0;
            period = current;
        }
    }
}
