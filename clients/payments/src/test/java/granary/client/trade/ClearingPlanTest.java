package granary.client.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import granary.client.trade.ClearingPlan.Cause;
import granary.protocol.crypto.Hash;
import granary.protocol.register.Hold;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionId;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

class ClearingPlanTest {
    private static final long HOUSE = 9000;
    private static final long UNTIL_MILLIS = 100;

    private final ClearingPlan plan = new ClearingPlan();
    private final List<Hold> holds = new ArrayList<>();

    @Test
    void aRingNeedsOnlyItsNetAndADebtTakesTheLargestHoldFirst() {
        plan.add(HOUSE, new Transfer(1, 2, 105));
        plan.add(HOUSE, new Transfer(2, 3, 100));
        plan.add(HOUSE, new Transfer(3, 1, 100));
        List.of(cover(1, 3), cover(1, 4), cover(3, 50), cover(4, 50)).forEach(this::place);

        assertThat(positions())
                .extracting(
                        NetPosition::account,
                        NetPosition::amount,
                        each -> each.hold().isPresent())
                .containsExactly(tuple(1L, -4L, true), tuple(1L, -1L, true), tuple(2L, 5L, false), tuple(3L, 0L, true));
    }

    @Test
    void aHoldThatCouldBeWithdrawnOrExpireIsNoCover() {
        plan.add(HOUSE, new Transfer(1, 2, 10));
        place(new PlaceHold(1, HOUSE, 10, HOUSE, 1, PlaceHold.NEVER));
        place(new PlaceHold(1, HOUSE, 10, HOUSE, HOUSE, UNTIL_MILLIS - 1));
        place(new PlaceHold(1, HOUSE, 9, HOUSE, HOUSE, UNTIL_MILLIS));

        assertThat(plan.pair(holds, UNTIL_MILLIS).shortfalls())
                .containsExactly(new ClearingPlan.Shortfall(HOUSE, 1, BigInteger.TEN, 9));
        // B3205.
        assertThat(unused()).containsExactly(tuple(10L, Cause.NOT_GOVERNED), tuple(10L, Cause.EXPIRES_TOO_SOON));
    }

    /** B3204. Account 1 owes, 2 is owed and has holds for both days, and 3 is owed and has one only for a later day. */
    @Test
    void holdsForLaterDaysStay() {
        plan.add(HOUSE, new Transfer(1, 2, 20));
        plan.add(HOUSE, new Transfer(1, 3, 10));
        List.of(
                        cover(1, 90, 72),
                        cover(1, 91),
                        cover(1, 50, 24),
                        cover(1, 5, 26),
                        cover(2, 92, 48),
                        cover(2, 6, 25),
                        cover(3, 93, 48))
                .forEach(this::place);

        assertThat(positions())
                .extracting(NetPosition::account, NetPosition::amount, this::sizeOfHold)
                .containsExactly(tuple(1L, -30L, 50L), tuple(2L, 20L, 6L), tuple(3L, 10L, 0L), tuple(1L, 0L, 5L));
        assertThat(unused())
                .containsExactlyElementsOf(LongStream.range(90, 94)
                        .mapToObj(size -> tuple(size, Cause.LATER_DAY))
                        .toList());
    }

    @Test
    void aDebtTakesTheNextDaysHoldOnlyIfItMust() {
        plan.add(HOUSE, new Transfer(1, 2, 60));
        List.of(cover(1, 90, 72), cover(1, 20, 48), cover(1, 50, 24)).forEach(this::place);

        assertThat(positions())
                .extracting(NetPosition::amount, this::sizeOfHold)
                .containsExactly(tuple(-50L, 50L), tuple(-10L, 20L), tuple(60L, 0L));
    }

    @Test
    void smallHoldsThatExpireFirstStopNobody() {
        plan.add(HOUSE, new Transfer(1, 2, 1500));
        LongStream.range(0, 1500).forEach(_ -> place(cover(1, 1, 24)));
        place(cover(1, 1500, 72));

        assertThat(positions()).hasSize(1000).extracting(NetPosition::amount).startsWith(-1500L, 1500L, 0L);
        assertThat(unused()).hasSize(502).containsOnly(tuple(1L, Cause.NO_POSITION_LEFT));
    }

    /** B3375. */
    @Test
    void aDebtorWhoseHoldsDoNotFitIsShortByWhatOneMoreHoldMends() {
        plan.add(HOUSE, new Transfer(1, 2, 1500));
        plan.add(HOUSE, new Transfer(3, 2, 2));
        LongStream.range(0, 1500).forEach(_ -> place(cover(1, 1)));
        List.of(cover(3, 1), cover(3, 1)).forEach(this::place);

        assertThat(plan.pair(holds, UNTIL_MILLIS).shortfalls())
                .containsExactly(new ClearingPlan.Shortfall(HOUSE, 1, BigInteger.valueOf(1500), 996));
        assertThat(unused()).hasSize(504);

        plan.add(HOUSE, new Transfer(4, 1, 504));
        place(cover(4, 504));
        assertThat(positions()).hasSize(1000);
    }

    @Test
    void needlessHoldsCrowdOutNoPosition() {
        plan.add(HOUSE, new Transfer(1, 2, 999));
        place(cover(1, 1000));
        LongStream.range(0, 2000).forEach(_ -> place(cover(2, 1)));
        assertThat(positions()).hasSize(1000).extracting(NetPosition::amount).startsWith(-999L, 999L);

        LongStream.range(3, 1002).forEach(creditor -> plan.add(HOUSE, new Transfer(2, creditor, 1)));
        plan.add(HOUSE, new Transfer(1, 2, 1));
        assertThatThrownBy(this::positions).hasMessageContaining("1001 positions");
    }

    private List<NetPosition> positions() {
        return ((Operation.Clear) plan.pair(holds, UNTIL_MILLIS).operations().getFirst()).positions();
    }

    private List<Tuple> unused() {
        return plan.pair(holds, UNTIL_MILLIS).unused().stream()
                .map(each -> tuple(each.hold().remaining(), each.cause()))
                .toList();
    }

    private long sizeOfHold(NetPosition position) {
        return holds.stream()
                .filter(hold -> position.hold().equals(Optional.of(hold.id())))
                .mapToLong(Hold::remaining)
                .sum();
    }

    private static PlaceHold cover(long account, long amount, int hours) {
        return new PlaceHold(
                account, HOUSE, amount, HOUSE, HOUSE, Duration.ofHours(hours).toMillis());
    }

    private static PlaceHold cover(long account, long amount) {
        return new PlaceHold(account, HOUSE, amount, HOUSE, HOUSE, PlaceHold.NEVER);
    }

    private void place(PlaceHold terms) {
        var id = new HoldId(terms.from(), TransactionId.at(holds.size(), new SplittableRandom(1)), 0);
        holds.add(new Hold(id, Hash.ZERO, terms, Hold.State.ACTIVE, terms.amount(), 0));
    }
}
