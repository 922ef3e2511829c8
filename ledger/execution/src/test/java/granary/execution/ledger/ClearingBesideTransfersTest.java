package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.Clear;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.Transfer;
import granary.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A house may put a transfer of its own into the transaction that clears its day. */
class ClearingBesideTransfersTest {
    private static final long HOUSE = 2;

    private final Market market = new Market(RecordLimits.STANDARD, ProtocolVersions.FOURTH);

    /** Accounts 0 and 1 are one buyer's. In the control, the house pays no rebate. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownBug(value = "B3398", failsWith = "refused:account-frozen", controls = 1)
    void noDebtorStopsADayByFreezingTheAccountThatItIsOwedOn(boolean withRebate) {
        HoldId cover = market.by(0).place(new PlaceHold(0, HOUSE, 10, HOUSE, HOUSE, PlaceHold.NEVER));
        var day = new ArrayList<Operation>();
        day.add(new Clear(
                HOUSE,
                List.of(
                        new NetPosition(0, -10, Optional.of(cover)),
                        new NetPosition(1, 4, Optional.empty()),
                        new NetPosition(3, 6, Optional.empty()))));
        if (withRebate) {
            day.add(new Transfer(HOUSE, 3, 1));
        }
        market.by(Market.BANK).settle(Market.freeze(1));

        assertThat(market.by(HOUSE).run(day.toArray(Operation[]::new))).isEqualTo(Outcome.SETTLED);
    }
}
