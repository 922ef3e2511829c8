package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.register.LeafStore;
import granary.execution.ledger.register.OpeningLeaves;
import granary.execution.ledger.register.Register;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.port.Parallel;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.Entry;
import granary.protocol.state.Result;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A block that is large enough to be hashed on several cores must give what plain trees, built from scratch, give. */
class SplitBlockTest {
    /** With its other records the register ends just below a page's edge, which the opened accounts then cross. */
    private static final int FOUNDED = 12 * LeafRange.PAGE_SIZE - 50;

    private static final Parallel ON_THREADS =
            (parts, part) -> IntStream.range(0, parts).parallel().forEach(part);

    private final Fixture fixture = new Fixture(Collections.nCopies(FOUNDED, 1L << 40), 3);
    private final Ledger ledger = fixture.open(1);
    private final LeafStore patched = OpeningLeaves.of(fixture.genesis, fixture.opening, Parallel.SERIAL);
    private final Map<Long, Hash> heads = new HashMap<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long nextNumber = FOUNDED;

    @Test
    void evenTrafficGivesThePlainRoots() {
        runAndCheck(12_001, () -> random.nextInt(FOUNDED));
        runAndCheck(5 << 11, () -> random.nextInt(FOUNDED));
    }

    @Test
    void trafficOnFewPagesAndHotAccountsGivesThePlainRoots() {
        runAndCheck(25_000, () -> random.nextInt(4) == 0 ? random.nextInt(3) : FOUNDED - 1 - random.nextInt(13_000));
    }

    /** The simulator has one thread, so only this test shows that the two stages share nothing that either writes. */
    @Test
    void blocksThatRunWhileTheLastIsHashedGiveTheSameHeads() {
        Ledger serial = fixture.open(2);
        var expected = new ArrayList<>(List.of(serial.head()));
        var overlapped = new ArrayList<LedgerHead>();
        Supplier<LedgerHead> hashing = ledger::head;
        for (int count : List.of(12_000, 12_000, 300, 0, 12_000, 1)) {
            BlockHeader header =
                    Fixture.after(serial.head().header(), serial.head().timeMillis() + 100);
            List<PackedTransactions> batches = List.of(PackedTransactions.of(IntStream.range(0, count)
                    .mapToObj(index -> transaction(header, index % 100 == 0, () -> random.nextLong(nextNumber)))
                    .toList()));
            expected.add(serial.applyPacked(header, batches).head());

            BlockExecution run = ledger.begin(header, batches);
            CompletableFuture<Void> applying = CompletableFuture.runAsync(() -> run.run(ON_THREADS));
            overlapped.add(hashing.get());
            applying.join();
            Supplier<ExecutedBlock> written = ledger.write(run, ON_THREADS);
            hashing = () -> written.get().head();
        }
        overlapped.add(hashing.get());

        assertThat(overlapped).isEqualTo(expected);
    }

    private void runAndCheck(int count, LongSupplier accounts) {
        BlockHeader header = Fixture.after(ledger.head().header(), ledger.head().timeMillis() + 100);
        List<Transaction> transactions = IntStream.range(0, count)
                .mapToObj(index -> transaction(header, index % 100 == 0, accounts))
                .toList();
        List<LeafRange> ranges =
                random.ints(300, 0, FOUNDED).mapToObj(LeafRange::of).toList();
        List<ProvenRecords> before =
                ranges.stream().map(ledger.register()::prove).toList();

        BlockExecution run = ledger.begin(header, List.of(PackedTransactions.of(transactions)));
        run.run(ON_THREADS);
        ExecutedBlock block = ledger.finish(run, ON_THREADS);

        Register register = ledger.register();
        assertThat(block.change().redo().count()).isGreaterThan(Parallel.LEAST_SPLIT_LEAVES + count / 50);
        assertThat(block.record().resultsRoot())
                .isEqualTo(rootOf(Fixture.resultsOf(block).stream().map(Result::leaf)));
        assertThat(block.record().entriesRoot())
                .isEqualTo(rootOf(Fixture.entriesOf(block).stream().map(Entry::hash)));
        assertThat(register.root())
                .isEqualTo(rootOf(IntStream.range(0, register.size())
                        .mapToObj(slot -> register.leaf(slot).hash())));
        assertChained(block);
        assertThat(ranges.stream().map(range -> register.proveBefore(List.of(block.change()), range)))
                .isEqualTo(before);
        patched.apply(block.change().redo());
        assertThat(new Register(patched, register.size(), new KeyedHash(2)).root())
                .isEqualTo(register.root());
    }

    private void assertChained(ExecutedBlock block) {
        for (Entry entry : Fixture.entriesOf(block)) {
            assertThat(entry.previous()).isEqualTo(heads.getOrDefault(entry.account(), Hash.ZERO));
            heads.put(entry.account(), entry.hash());
        }
        Register register = ledger.register();
        heads.forEach((account, head) -> assertThat(
                        register.accountAt(register.slotOfAccount(account)).entries())
                .isEqualTo(head));
    }

    private Transaction transaction(BlockHeader header, boolean opens, LongSupplier accounts) {
        TransactionId id = fixture.idAt(header.timeMillis());
        if (!opens) {
            return fixture.transfer(id, accounts.getAsLong(), accounts.getAsLong(), 1);
        }
        long number = nextNumber++;
        return fixture.transaction(
                id,
                0,
                List.of(0L, -1 - number % 3),
                List.of(
                        new Operation.OpenAccount(number, Fixture.UNIT, Market.keys(1, 0)),
                        new Operation.Transfer(0, number, 5)));
    }

    private static Hash rootOf(Stream<Hash> leaves) {
        return new MerkleTree(leaves.toList()).root();
    }
}
