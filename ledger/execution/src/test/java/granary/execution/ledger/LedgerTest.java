package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final long NOW = Fixture.START_MILLIS + 100_000;
    private static final long WINDOW = Fixture.TIMING.idWindowMillis();
    private static final long SKEW = Fixture.TIMING.idSkewMillis();

    private final Fixture fixture = new Fixture(List.of(1000L, 1000L, 0L, Long.MAX_VALUE));
    private final Ledger ledger = fixture.open(1);
    private final TransactionId id = fixture.idAt(NOW);

    @Test
    void idRunsOnlyInsideItsWindow() {
        assertThat(run(NOW - SKEW - 1, fixture.transfer(id, 0, 2, 1))).isEmpty();
        assertThat(run(NOW - SKEW, fixture.transfer(id, 0, 2, 1))).containsExactly(Outcome.SETTLED);
        assertThat(run(NOW + WINDOW, fixture.transfer(id, 1, 2, 1))).containsExactly(Outcome.SETTLED);
        assertThat(run(NOW + WINDOW + 1, fixture.transfer(fixture.idAt(NOW), 1, 2, 1)))
                .isEmpty();
    }

    @Test
    void idIsRememberedToTheLastMillisecondOfItsOwnWindowWhereverThatFallsInABucket() {
        List<Transaction> transfers = LongStream.range(NOW, NOW + 1000)
                .mapToObj(millis -> fixture.transfer(fixture.idAt(millis), 0, 2, 1))
                .toList();
        run(NOW, transfers.toArray(Transaction[]::new));

        for (Transaction transfer : transfers) {
            assertThat(run(transfer.key().id().timeMillis() + WINDOW, transfer)).isEmpty();
        }

        assertThat(balance(2)).isEqualTo(1000);
        run(NOW + 2 * WINDOW);
        assertThat(ledger.window().size()).isZero();
    }

    @Test
    void refusalStaysARefusalOnceFundsArrive() {
        Transaction overdraft = fixture.transfer(id, 2, 1, 500);
        assertThat(run(NOW, overdraft, fixture.transfer(id, 0, 2, 500)))
                .containsExactly(Outcome.INSUFFICIENT_FUNDS, Outcome.SETTLED);

        assertThat(run(NOW + 1, overdraft)).isEmpty();
    }

    @Test
    void anotherBodyUnderAUsedIdIsRefusedOnce() {
        Transaction other = fixture.transfer(id, 0, 2, 2);

        assertThat(run(NOW, fixture.transfer(id, 0, 2, 1), other, other))
                .containsExactly(Outcome.SETTLED, Outcome.CONFLICT);
    }

    @Test
    void strangerCannotUseUpAnId() {
        Transaction theft = fixture.transaction(id, 0, List.of(1L), List.of(new Operation.Transfer(0, 1, 5)));

        assertThat(run(NOW, theft, fixture.transfer(id, 0, 2, 1), theft))
                .containsExactly(Outcome.WRONG_KEY, Outcome.SETTLED);
    }

    @Test
    void operationsApplyAllTogetherOrNotAtAll() {
        List<Operation> thenOverflow = List.of(new Operation.Transfer(0, 2, 600), new Operation.Transfer(2, 3, 1));
        List<Operation> passedOn = List.of(new Operation.Transfer(0, 2, 600), new Operation.Transfer(2, 1, 600));
        Hash before = ledger.head().state().registerRoot();

        assertThat(run(NOW, fixture.transaction(id, 0, List.of(0L, 2L), thenOverflow)))
                .containsExactly(Outcome.OVERFLOW);
        assertThat(ledger.head().state().registerRoot()).isEqualTo(before);

        assertThat(run(NOW + 1, fixture.transaction(id, 2, List.of(0L, 2L), passedOn)))
                .containsExactly(Outcome.SETTLED);
        assertThat(balance(1)).isEqualTo(1600);
    }

    @Test
    void blockThatDoesNotFollowStopsTheLedger() {
        BlockHeader first = Fixture.after(ledger.head().header(), NOW);

        assertThatThrownBy(() -> ledger.begin(Fixture.after(first, NOW + 1), List.of()))
                .isInstanceOf(IllegalStateException.class);
    }

    private long balance(long account) {
        return ((Account) Objects.requireNonNull(ledger.register().get(new RecordKey.OfAccount(account)))).balance();
    }

    private List<Outcome> run(long timeMillis, Transaction... transactions) {
        ExecutedBlock block = ledger.apply(Fixture.after(ledger.head().header(), timeMillis), List.of(transactions));
        return Fixture.resultsOf(block).stream().map(Result::outcome).toList();
    }
}
