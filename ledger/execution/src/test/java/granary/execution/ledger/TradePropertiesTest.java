package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.register.LeafStore;
import granary.execution.ledger.register.Register;
import granary.execution.ledger.rules.RecordEdits;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.port.Parallel;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.check.ReferenceExecution;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Whatever is sent, the {@link Auditor} must be content: every asset adds up, and the entries explain every balance. */
class TradePropertiesTest {
    @Property(tries = 40)
    void refusedTransactionsMightAsWellNotHaveBeenSent(@ForAll long seed) {
        var market = new Market();
        var spared = new Market();
        trade(market, seed, (header, transactions) -> {
            List<Transaction> settled = transactions.stream()
                    .filter(transaction -> outcomeOf(transaction, market) == Outcome.SETTLED)
                    .toList();

            assertThat(spared.runAt(header.timeMillis(), settled)).allMatch(Outcome.SETTLED::equals);
            assertThat(withoutHeads(spared)).isEqualTo(withoutHeads(market));
        });
    }

    /** The attestation covers each refusal's step and account too. */
    @Property(tries = 40)
    void theSecondModelAgrees(@ForAll long seed) {
        compareWithTheModel(new Market(RecordLimits.STANDARD, ProtocolVersions.THIRD), seed);
        compareWithTheModel(new Market(), seed);
    }

    private void compareWithTheModel(Market market, long seed) {
        var model = new ReferenceExecution(market.fixture.genesis, market.fixture.opening);
        model.run(market.ledger().head().header(), List.of());
        trade(market, seed, (header, transactions) -> {
            model.run(header, transactions);
            assertThat(market.ledger().head().attestation()).isEqualTo(model.attestationOf(header));
        });
    }

    @Property(tries = 40)
    void neitherBatchesNorRestartsChangeARoot(@ForAll long seed) {
        RecordLimits limits = seed % 2 == 0 ? RecordLimits.STANDARD : new RecordLimits(30, 2);
        var market = new Market(limits);
        var random = new SplittableRandom(seed);
        var twin = new ArrayList<>(List.of(new Market(limits).ledger()));
        trade(market, seed, (header, transactions) -> {
            Ledger ledger = random.nextInt(4) == 0 ? restarted(twin.getLast(), market.fixture) : twin.getLast();
            twin.add(ledger);
            BlockExecution run = ledger.begin(
                    header,
                    transactions.stream()
                            .map(one -> PackedTransactions.of(List.of(one)))
                            .toList());
            run.run(Parallel.SERIAL);

            assertThat(ledger.finish(run, Parallel.SERIAL).head())
                    .isEqualTo(market.ledger().head());
        });
    }

    /** No key is needed of a member that could have frozen or closed the releaser or the payee, unless it is the payer's. */
    @Property(tries = 40)
    void everyOpenHoldCanStillBeEndedByItsReleaserOrItsPayeeWithThePayersMember(@ForAll long seed) {
        var market = new Market();
        trade(market, seed, (_, _) -> {});

        List<Hold> open = market.ledger()
                .register()
                .records()
                .filter(Hold.class::isInstance)
                .map(Hold.class::cast)
                .filter(hold -> hold.state() == Hold.State.ACTIVE)
                .toList();
        var random = new SplittableRandom(seed);
        for (Hold hold : open) {
            Account signing = market.account(
                    random.nextBoolean()
                            ? hold.terms().releaser()
                            : hold.terms().to());
            long member = market.account(hold.terms().from()).member() == 0 ? Market.COOPERATIVE : Market.BANK;
            LongStream keys = LongStream.range(0, Traders.ACCOUNTS)
                    .filter(key -> signing.keys().keys().contains(Fixture.keyOf(key)));

            assertThat(market.by(LongStream.concat(LongStream.of(member), keys).toArray())
                            .run(new ReleaseHold(hold.id())))
                    .isIn(Outcome.SETTLED, Outcome.HOLD_EXPIRED);
        }
        assertThat(market.book(0).holds() + market.book(1).holds()).isZero();
    }

    @Test
    void tradersMeetEveryKindOfEntryAndEveryRefusalOfAnOperation() {
        var kinds = EnumSet.noneOf(Entry.Kind.class);
        var outcomes = EnumSet.of(Outcome.CONFLICT, Outcome.REGISTER_FULL, Outcome.NOT_CLAIMANT, Outcome.KEY_TAKEN);
        outcomes.addAll(EnumSet.range(Outcome.OVER_LIMIT, Outcome.PAYMENT_TOO_OLD));
        kinds.add(Entry.Kind.RETURN);
        for (long seed = 0; seed < 5; seed++) {
            var market = new Market();
            trade(market, seed, (_, _) -> {
                market.entries().forEach(entry -> kinds.add(entry.kind()));
                market.results().forEach(result -> outcomes.add(result.outcome()));
            });
        }

        assertThat(kinds).containsExactly(Entry.Kind.values());
        assertThat(outcomes).containsExactly(Outcome.values());
    }

    /** Thousands are opened while account 0 and account 7 go on changing. */
    @Test
    void blockMayFileThousandsOfRecords() {
        var market = new Market();
        market.by(Market.BANK).settle(Market.open(7, Fixture.UNIT));
        Transaction[] transactions = LongStream.range(4, 5000)
                .mapToObj(serial -> market.by(Market.BANK, 0, 7, 2 * serial + 1)
                        .sign(
                                Market.open(2 * serial + 1, Fixture.UNIT),
                                new Transfer(0, 7, 1),
                                new Transfer(7, 2 * serial + 1, 1),
                                new Transfer(2 * serial + 1, 0, 1)))
                .toArray(Transaction[]::new);

        assertThat(market.run(transactions)).containsOnly(Outcome.SETTLED);
    }

    /** Now and then half a day passes, so that holds expire. */
    private static void trade(Market market, long seed, BiConsumer<BlockHeader, List<Transaction>> afterEachBlock) {
        var traders = new Traders(market.fixture, seed);
        Transaction founding = traders.founding(market.now());
        market.run(founding);
        afterEachBlock.accept(market.ledger().head().header(), List.of(founding));
        for (int block = 1; block <= 60; block++) {
            long nowMillis = market.now() + (block % 12 == 0 ? 43_200_000 : 3);
            List<Transaction> transactions =
                    Stream.generate(() -> traders.next(nowMillis)).limit(15).toList();
            market.runAt(nowMillis, transactions);
            traders.learnFrom(market.entries());
            afterEachBlock.accept(market.ledger().head().header(), transactions);
        }
    }

    private static Outcome outcomeOf(Transaction transaction, Market market) {
        return market.results().stream()
                .filter(result -> result.key().equals(transaction.key()))
                .findFirst()
                .orElseThrow()
                .outcome();
    }

    /** Heads are left out, since an entry holds its transaction's position among refused ones. */
    private static List<RegisterRecord> withoutHeads(Market market) {
        return market.ledger()
                .register()
                .records()
                .map(record -> record instanceof Account account
                        ? RecordEdits.withAmounts(account, account.balance(), account.held(), Hash.ZERO)
                        : record)
                .toList();
    }

    private static Ledger restarted(Ledger was, Fixture fixture) {
        var leaves = new LeafStore();
        leaves.apply(was.register().copyFrom(0, Integer.MAX_VALUE));
        return new Ledger(
                fixture.genesis,
                was.head(),
                new Register(leaves, was.register().size(), new KeyedHash(2)),
                was.window(),
                was.keys());
    }
}
