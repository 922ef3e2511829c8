package granary.storage.accept;

import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.limit.TokenBucket;
import java.util.Map;
import java.util.TreeMap;

/** Compares what each member hands to one disperser with that member's reservation. */
final class SubmitRates {
    /** A member oversubscribes once it has exceeded its reservation in this many ticks in a row. One burst after a stall does not count. */
    private static final int TICKS_OVER = 3;

    /** A member that has sent nothing for this long no longer counts among a lane's users. */
    private static final long ACTIVE_MILLIS = 1000;

    private static final class Rate {
        final TokenBucket lasting;
        final int perSecond;

        long tick = Long.MIN_VALUE;
        long weightInTick;
        long lastTickOver = Long.MIN_VALUE;
        int ticksOver;

        Rate(int perSecond, long nowMillis) {
            this.perSecond = perSecond;
            lasting = new TokenBucket(perSecond, BlockBudget.depthOf(perSecond), nowMillis);
        }
    }

    private final long tickMillis;
    private final Capacity capacity;
    private final Map<Integer, Rate> byMember = new TreeMap<>();

    SubmitRates(Epoch epoch) {
        capacity = epoch.capacity();
        tickMillis = epoch.timing().tickMillis();
    }

    void charge(int member, int weight, long nowMillis) {
        Rate rate = of(member, nowMillis);
        rate.lasting.spend(weight, nowMillis);
        long tick = Math.floorDiv(nowMillis, tickMillis);
        rate.weightInTick = weight + (tick == rate.tick ? rate.weightInTick : 0);
        rate.tick = tick;
        if (rate.lastTickOver != tick && 1000 * rate.weightInTick > rate.perSecond * tickMillis) {
            rate.ticksOver = rate.lastTickOver == tick - 1 ? rate.ticksOver + 1 : 1;
            rate.lastTickOver = tick;
        }
    }

    boolean isWithinReservation(int member, long nowMillis) {
        return of(member, nowMillis).lasting.waitMillis(nowMillis) == 0;
    }

    /** Returns how many members send more than they have reserved, if they are most of the lane's users, and otherwise 0. */
    int oversubscribers(long nowMillis) {
        int over = 0;
        int active = 0;
        long tick = Math.floorDiv(nowMillis, tickMillis);
        for (Rate rate : byMember.values()) {
            active += rate.tick >= tick - ACTIVE_MILLIS / tickMillis ? 1 : 0;
            over += rate.ticksOver >= TICKS_OVER && rate.lastTickOver >= tick - 1 ? 1 : 0;
        }
        return 2 * over > active ? over : 0;
    }

    private Rate of(int member, long nowMillis) {
        return byMember.computeIfAbsent(member, _ -> new Rate(capacity.reservationOf(member), nowMillis));
    }
}
