package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Capacity;
import granary.protocol.limit.TokenBucket;
import java.util.Map;
import java.util.TreeMap;

/** Compares what each member hands to one disperser with that member's reservation. */
final class SubmitRates {
    /** Members' rates are compared with their reservations over about this long, to see whether a lane is oversubscribed. */
    private static final long RECENT_MILLIS = 200;

    /** A member that has sent nothing for this long no longer counts among a lane's users. */
    private static final long ACTIVE_MILLIS = 1000;

    private static final class Rate {
        final TokenBucket lasting;
        final int perSecond;

        /** When the reservation will have paid for what the member has lately sent. */
        long paidMillis;

        Rate(int perSecond, long nowMillis) {
            this.perSecond = perSecond;
            lasting = new TokenBucket(perSecond, BlockBudget.depthOf(perSecond), nowMillis);
            paidMillis = nowMillis;
        }
    }

    private final Capacity capacity;
    private final Map<Integer, Rate> byMember = new TreeMap<>();

    SubmitRates(Capacity capacity) {
        this.capacity = capacity;
    }

    /** The disperser has not parsed the transactions yet, so their number stands for their work. */
    void charge(int member, int transactions, int bytes, long nowMillis) {
        Rate rate = of(member, nowMillis);
        long weight = Math.max(transactions, bytes / BatchHeader.BYTES_PER_UNIT);
        rate.lasting.spend(weight, nowMillis);
        rate.paidMillis = Math.min(
                Math.max(rate.paidMillis, nowMillis) + 1000 * weight / rate.perSecond, nowMillis + 2 * RECENT_MILLIS);
    }

    boolean isWithinReservation(int member, long nowMillis) {
        return of(member, nowMillis).lasting.waitMillis(nowMillis) == 0;
    }

    /** Whether most of the lane's users send more than they have reserved, which a few flooders cannot bring about. */
    boolean isOversubscribed(long nowMillis) {
        int balance = 0;
        for (Rate rate : byMember.values()) {
            if (rate.paidMillis > nowMillis - ACTIVE_MILLIS) {
                balance += rate.paidMillis > nowMillis + RECENT_MILLIS ? 1 : -1;
            }
        }
        return balance > 0;
    }

    private Rate of(int member, long nowMillis) {
        return byMember.computeIfAbsent(member, _ -> new Rate(capacity.reservationOf(member), nowMillis));
    }
}
