package granary.client.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import granary.protocol.crypto.Hash;
import granary.protocol.register.Hold;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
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

    private static PlaceHold cover(long account, long amount) {
        return new PlaceHold(account, HOUSE, amount, HOUSE, HOUSE, PlaceHold.NEVER);
    }

    private void place(PlaceHold terms) {
        var id = new HoldId(terms.from(), TransactionId.at(holds.size(), new SplittableRandom(1)), 0);
        holds.add(new Hold(id, Hash.ZERO, terms, Hold.State.ACTIVE, terms.amount(), 0));
    }
}
