package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Hold;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionBody;
import granary.testkit.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A clearing with a deadline needs a place for its ticket. */
class ClearingTicketsTest {
    private static final long HOUSE = 0;
    private static final long HOUR = 3_600_000;

    /** The customers of each member have 25 places, and each account 2. Even accounts are member 0's. */
    private final Fixture fixture = new Fixture(Collections.nCopies(60, 100L), 2, new RecordLimits(100, 200));

    private final Ledger ledger = fixture.open(1);
    private long nowMillis = Fixture.START_MILLIS;

    /** The debtor has 13 accounts at one member. In the control, that is not the house's member. */
    @ParameterizedTest
    @ValueSource(longs = {3, 2})
    @KnownBug(value = "B3321", failsWith = "refused:tickets-full", controls = 1)
    void noDebtorStopsAClearingByCallingOffDraftsOfItsOwn(long debtor) {
        run(debtor, null, new Operation.PlaceHold(debtor, HOUSE, 10, HOUSE, HOUSE, Operation.PlaceHold.NEVER));
        Hold cover = ledger.register()
                .records()
                .filter(Hold.class::isInstance)
                .map(Hold.class::cast)
                .findAny()
                .orElseThrow();
        var clear = new Operation.Clear(
                HOUSE,
                List.of(
                        new NetPosition(debtor, -10, Optional.of(cover.id())),
                        new NetPosition(1, 10, Optional.empty())));
        for (int i = 0; i < 26; i++) {
            long account = debtor + 2L * (i / 2);
            run(account, ticketOf(account, 2 * HOUR));
        }

        assertThat(run(HOUSE, ticketOf(HOUSE, HOUR), clear)).isEqualTo(Outcome.SETTLED);
    }

    private Ticket ticketOf(long party, long aheadMillis) {
        return new Ticket(Hash.ZERO, nowMillis + aheadMillis, List.of(party));
    }

    private Outcome run(long origin, @Nullable Ticket ticket, Operation... operations) {
        var body = new TransactionBody(
                TransactionBody.networkTag(fixture.genesis),
                fixture.idAt(++nowMillis),
                origin,
                List.of(Fixture.keyOf(origin)),
                List.of(operations),
                "",
                Bytes.EMPTY,
                null,
                ticket);
        ExecutedBlock block =
                ledger.apply(Fixture.after(ledger.head().header(), nowMillis), List.of(Fixture.unsigned(body)));
        return Fixture.resultsOf(block).getFirst().outcome();
    }
}
