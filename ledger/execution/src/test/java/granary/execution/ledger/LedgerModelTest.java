package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.check.ReferenceExecution;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Hostile traffic must give the same results and roots as the simulator's {@link ReferenceExecution}, wherever the ids lie in memory. */
class LedgerModelTest {
    private static final List<Long> BALANCES =
            List.of(0L, 100L, 1000L, 1000L, 5000L, Long.MAX_VALUE, Long.MAX_VALUE - 300);
    private static final List<Long> ODD_ACCOUNTS = List.of(-1L, 7L, (1L << 32) + 1, Long.MIN_VALUE, Long.MAX_VALUE);
    private static final List<Long> ODD_AMOUNTS = List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE);

    private final Fixture fixture = new Fixture(BALANCES);

    @Property(tries = 150)
    void agreesWithTheModel(@ForAll long trafficSeed, @ForAll long layoutSeed) {
        compare(trafficSeed, layoutSeed);
    }

    @Test
    void theTrafficMeetsEveryOutcomeOfATransfer() {
        assertThat(compare(1, 1)).isEqualTo(EnumSet.range(Outcome.SETTLED, Outcome.UNKNOWN_ORIGIN));
    }

    /** Each account's count of holds is derived, so the ledger restarts before every other block. */
    @Test
    void agreesWithTheModelOnAnAccountsShareOfHoldsAcrossRestarts() {
        var small = new Fixture(List.of(10_000L, 0L), 2, new RecordLimits(10, 100));
        var random = new SplittableRandom(1);
        Ledger ledger = small.open(1);
        var model = new ReferenceExecution(small.genesis, small.opening);
        var placed = new ArrayList<HoldId>();
        var outcomes = new HashSet<Outcome>();
        for (int blocks = 0; blocks < 300; blocks++) {
            if (blocks % 2 == 0) {
                ledger = new Ledger(small.genesis, ledger.head(), ledger.register(), ledger.window(), ledger.keys());
            }
            long now = ledger.head().timeMillis() + 1;
            var operations = new ArrayList<Operation>();
            if (!placed.isEmpty() && random.nextBoolean()) {
                HoldId hold = pick(random, placed);
                operations.add(
                        random.nextBoolean() ? new Operation.ReleaseHold(hold) : new Operation.PostHold(hold, 1));
            }
            operations.add(new Operation.PlaceHold(0, 1, 2, 0, 0, random.nextBoolean() ? now + 90 : 0));
            Transaction transaction = small.transaction(small.idAt(now), 0, List.of(0L), operations);
            BlockHeader header = Fixture.after(ledger.head().header(), now);

            ExecutedBlock block = ledger.apply(header, List.of(transaction));
            model.run(header, List.of(transaction));

            assertThat(block.attestation()).isEqualTo(model.attestationOf(header));
            Outcome outcome = Fixture.resultsOf(block).getFirst().outcome();
            outcomes.add(outcome);
            if (outcome == Outcome.SETTLED) {
                placed.add(HoldId.of(transaction.key(), operations.size() - 1));
            }
        }
        assertThat(outcomes).contains(Outcome.REGISTER_FULL);
    }

    /** A count that drifts would show only in a ledger that runs for long, and would fork it from one that restarted. */
    @Test
    void countsOfHoldsThatAreKeptAgreeWithThoseThatAreDerivedAnew() {
        var small = new Fixture(List.of(10_000L, 0L), 2, new RecordLimits(10, 100));
        var random = new SplittableRandom(1);
        Ledger steady = small.open(1);
        Ledger restarted = small.open(2);
        var placed = new ArrayList<HoldId>();
        var outcomes = new HashSet<Outcome>();
        for (int blocks = 0; blocks < 400; blocks++) {
            restarted = new Ledger(
                    small.genesis, restarted.head(), restarted.register(), restarted.window(), restarted.keys());
            long now = steady.head().timeMillis() + 1;
            var transactions = new ArrayList<Transaction>();
            for (int i = 0; i < 4; i++) {
                var operations = new ArrayList<Operation>();
                if (!placed.isEmpty() && random.nextBoolean()) {
                    HoldId hold = pick(random, placed.subList(Math.max(0, placed.size() - 40), placed.size()));
                    operations.add(
                            random.nextBoolean() ? new Operation.ReleaseHold(hold) : new Operation.PostHold(hold, 1));
                }
                operations.add(new Operation.PlaceHold(0, 1, 2, 0, 0, now + random.nextInt(1, 90)));
                if (random.nextInt(3) == 0) {
                    operations.add(new Operation.Transfer(0, 1, 20_000));
                }
                transactions.add(small.transaction(small.idAt(now), 0, List.of(0L), operations));
            }
            BlockHeader header = Fixture.after(steady.head().header(), now);

            ExecutedBlock block = steady.apply(header, transactions);

            assertThat(restarted.apply(header, transactions).attestation()).isEqualTo(block.attestation());
            for (int i = 0; i < transactions.size(); i++) {
                Outcome outcome = Fixture.resultsOf(block).get(i).outcome();
                outcomes.add(outcome);
                if (outcome == Outcome.SETTLED) {
                    Transaction settled = transactions.get(i);
                    placed.add(
                            HoldId.of(settled.key(), settled.body().operations().size() - 1));
                }
            }
        }
        assertThat(outcomes)
                .contains(Outcome.REGISTER_FULL, Outcome.INSUFFICIENT_FUNDS, Outcome.HOLD_EXPIRED, Outcome.HOLD_SPENT);
        assertThat(placed).as("enough for ended holds to be dropped").hasSizeGreaterThan(200);
    }

    private Set<Outcome> compare(long trafficSeed, long layoutSeed) {
        var random = new SplittableRandom(trafficSeed);
        Ledger ledger = fixture.open(layoutSeed);
        var model = new ReferenceExecution(fixture.genesis, fixture.opening);
        var sent = new ArrayList<Transaction>();
        var outcomes = new HashSet<Outcome>();
        for (int blocks = 0; blocks < 60; blocks++) {
            // Round times, so that blocks often fall on the very first or last millisecond of a window.
            BlockHeader header =
                    Fixture.after(ledger.head().header(), ledger.head().timeMillis() + 250L * random.nextInt(1, 5));
            int before = sent.size();
            for (int count = random.nextInt(30); count > 0; count--) {
                sent.add(next(random, header.timeMillis(), sent));
            }
            List<Transaction> transactions = sent.subList(before, sent.size());

            ExecutedBlock block = ledger.apply(header, transactions);
            model.run(header, transactions);

            // The attestation holds the root of the results, so it also fixes their number and their order.
            assertThat(block.attestation()).isEqualTo(model.attestationOf(header));
            for (Result result : Fixture.resultsOf(block)) {
                assertThat(model.placeOf(result.key()).map(ReferenceExecution.Place::outcome))
                        .contains(result.outcome());
                outcomes.add(result.outcome());
            }
        }
        return outcomes;
    }

    private Transaction next(RandomGenerator random, long nowMillis, List<Transaction> sent) {
        int kind = sent.isEmpty() ? 9 : random.nextInt(10);
        if (kind < 2) {
            return pick(random, sent);
        }
        if (kind < 4) {
            TransactionBody earlier = pick(random, sent).body();
            return compose(random, earlier.id(), random.nextBoolean() ? earlier.origin() : account(random));
        }
        return compose(random, TransactionId.at(nowMillis + 250L * random.nextInt(-36, 8), random), account(random));
    }

    private Transaction compose(RandomGenerator random, TransactionId id, long origin) {
        List<Long> signers = Stream.of(random.nextInt(8) == 0 ? account(random) : origin, account(random))
                .distinct()
                .toList();
        List<Operation> operations = Stream.<Operation>generate(() -> new Operation.Transfer(
                        random.nextInt(8) == 0 ? account(random) : pick(random, signers),
                        account(random),
                        random.nextInt(20) == 0 ? pick(random, ODD_AMOUNTS) : random.nextLong(1, 600)))
                .limit(random.nextInt(1, 4))
                .toList();
        return fixture.transaction(id, origin, signers, operations);
    }

    private static long account(RandomGenerator random) {
        return random.nextInt(20) == 0 ? pick(random, ODD_ACCOUNTS) : random.nextInt(BALANCES.size());
    }

    private static <T> T pick(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
