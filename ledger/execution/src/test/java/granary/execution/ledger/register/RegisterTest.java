package granary.execution.ledger.register;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Fixture;
import granary.execution.ledger.Market;
import granary.execution.ledger.dedup.KeyedHash;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.port.Parallel;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Origins;
import granary.testkit.Slow;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The register must give the very roots and paths of a plain tree that is built from scratch, whatever is done to it. */
class RegisterTest {
    private final RandomGenerator random = new SplittableRandom(1);
    private final TreeMap<RecordKey, RegisterRecord> filed = new TreeMap<>();
    private final List<RecordKey> slots = new ArrayList<>();
    private final List<RegisterChange> changes = new ArrayList<>();
    private final List<List<RegisterLeaf>> earlier = new ArrayList<>();
    private final Fixture fixture = new Fixture(List.of(1L));
    private final Register register =
            Register.open(fixture.genesis, fixture.opening, new KeyedHash(1), Parallel.SERIAL);

    RegisterTest() {
        fixture.opening.forEachRecord(fixture.genesis, record -> {
            filed.put(record.key(), record);
            slots.add(record.key());
        });
    }

    @Test
    void itHasThePlainShapeAsItGrowsAndShrinksByOneAtATime() {
        for (int block = 0; block < 300; block++) {
            boolean grows = block < 140 || block >= 282;
            change(block % 3, grows ? 0 : 1, grows ? 1 : 0);
            assertProvenAsItWas(Math.min(3, changes.size()));
        }
    }

    @Test
    @Slow
    void itIsProvenAsItWasAcrossPagesThatComeAndGo() {
        for (int added : List.of(9000, 0, 30, -5000, 1, -1, 6000, -10_000, 300)) {
            change(200, Math.max(0, -added) + 2, Math.max(0, added) + 2);
            change(0, 0, 0);
            assertProvenAsItWas(changes.size());
        }
        for (int page = 0; page < 4; page++) {
            PageCopy copy = register.copyOfPage(LeafRange.page(page));
            for (int block = changes.size() - 1; block >= 0; block--) {
                copy.undo(changes.get(block).undo());
                assertThat(copy.prove()).isEqualTo(plainProof(earlier.get(block), LeafRange.page(page)));
            }
        }
    }

    @Test
    void oneLeafAnswersForEveryKeyWhetherOrNotItIsFiled() {
        for (int block = 0; block < 8; block++) {
            change(50, block * 100, 900 - block * 100);
            var state = new StateSummary(register.size(), register.root(), Hash.ZERO);
            Stream.concat(
                            filed.keySet().stream(),
                            Stream.generate(() -> anyRecord().key()).limit(500))
                    .forEach(key -> {
                        ProvenRecords proven = register.prove(key);
                        assertThat(proven.answers(key) && proven.areIn(state)).isTrue();
                        assertThat(register.get(key)).isEqualTo(filed.get(key));
                        if (key instanceof RecordKey.OfAccount(long number)) {
                            int slot = register.slotOfAccount(number);
                            assertThat(
                                            slot == Register.NO_SLOT
                                                    ? null
                                                    : register.accountAt(slot).decode())
                                    .isEqualTo(filed.get(key));
                        }
                    });
            assertThat(register.size()).isEqualTo(filed.size());
            for (RecordKey key : filed.keySet()) {
                // A leaf that named a later key would cover its successor too, and so prove it absent.
                assertThat(register.prove(key).leaves().getFirst().next())
                        .isEqualTo(Objects.requireNonNullElse(filed.higherKey(key), filed.firstKey()));
            }
            long[] numbers = random.longs(64).toArray();
            register.prefetch(numbers, numbers.length);
        }
        var others = new ArrayList<RegisterRecord>();
        register.forEachButAccounts(others::add);
        assertThat(others)
                .isEqualTo(filed.values().stream()
                        .filter(record -> !(record instanceof Account))
                        .toList());
    }

    @Test
    void patchesRebuildItFromGenesisOrFromOneSweepWithNothingUnderIt() {
        LeafStore fromGenesis = OpeningLeaves.of(fixture.genesis, fixture.opening, Parallel.SERIAL);
        change(0, 0, 3000);
        fromGenesis.apply(changes.getLast().redo());
        var fromSweep = new LeafStore();
        for (int cursor = 0; cursor < register.size(); ) {
            change(300, random.nextInt(100), random.nextInt(100));
            fromGenesis.apply(changes.getLast().redo());
            fromSweep.apply(changes.getLast().redo());
            LeafPatches swept = register.copyFrom(cursor, 30_000);
            fromSweep.apply(swept);
            cursor += swept.count();
        }

        assertThat(new Register(fromGenesis, register.size(), new KeyedHash(2)).root())
                .isEqualTo(register.root());
        assertThat(new Register(fromSweep, register.size(), new KeyedHash(2)).root())
                .isEqualTo(register.root());
    }

    @Test
    void mergedPatchesRebuildItAsTheBlocksOwnDo() {
        LeafStore fromGenesis = OpeningLeaves.of(fixture.genesis, fixture.opening, Parallel.SERIAL);
        var fromSweep = new LeafStore();
        change(0, 0, 3000);
        for (int cursor = 0, done = 0; cursor < register.size(); done = changes.size()) {
            for (int block = 0; block < 16; block++) {
                change(1700, random.nextInt(200), random.nextInt(200));
            }
            List<LeafPatches> merged = PatchMerger.merge(
                    changes.stream().skip(done).map(RegisterChange::redo).toList(), register.size());
            merged.forEach(fromGenesis::apply);
            merged.forEach(fromSweep::apply);
            LeafPatches swept = register.copyFrom(cursor, 160_000);
            fromSweep.apply(swept);
            cursor += swept.count();
            assertThat(merged).hasSizeGreaterThan(1);
            assertThat(merged.stream().mapToInt(LeafPatches::count).sum()).isLessThan(5000);
        }
        assertThat(new Register(fromGenesis, register.size(), new KeyedHash(2)).root())
                .isEqualTo(register.root());
        assertThat(new Register(fromSweep, register.size(), new KeyedHash(2)).root())
                .isEqualTo(register.root());
    }

    private void change(int replacements, int removals, int additions) {
        earlier.add(plainLeaves());
        var untouched = new ArrayList<>(slots);
        Collections.shuffle(untouched, random);
        var removed = new TreeSet<RecordKey>();
        while (removed.size() < removals && untouched.size() > 1) {
            removed.add(untouched.removeLast());
        }
        var replaced = new ArrayList<Register.Replacement>();
        for (RecordKey key : untouched) {
            if (replaced.size() < replacements && key instanceof RecordKey.OfAccount(long number)) {
                int slot = register.slotCovering(key);
                filed.put(key, account(number));
                replaced.add(new Register.Replacement(
                        slot, new RegisterLeaf(register.leaf(slot).next(), filed.get(key))));
            }
        }
        var added = new TreeMap<RecordKey, RegisterRecord>();
        while (added.size() < additions) {
            RegisterRecord record = anyRecord();
            if (!filed.containsKey(record.key())) {
                added.put(record.key(), record);
            }
        }
        changes.add(register.update(
                new AccountTails(0),
                replaced,
                List.copyOf(removed.reversed()),
                List.copyOf(added.reversed().values())));
        for (RecordKey key : removed) {
            filed.remove(key);
            slots.set(slots.indexOf(key), slots.getLast());
            slots.removeLast();
        }
        filed.putAll(added);
        slots.addAll(added.keySet());
    }

    private void assertProvenAsItWas(int blocksBack) {
        for (int block = changes.size() - blocksBack; block <= changes.size(); block++) {
            List<RegisterLeaf> leaves = block == changes.size() ? plainLeaves() : earlier.get(block);
            for (int level : List.of(0, 3, LeafRange.MAX_LEVEL)) {
                for (int slot : List.of(random.nextInt(leaves.size()), leaves.size() - 1, leaves.size())) {
                    var range = new LeafRange(level, slot >> level);
                    assertThat(register.proveBefore(changes.subList(block, changes.size()), range))
                            .isEqualTo(plainProof(leaves, range));
                }
            }
        }
        assertThat(register.root()).isEqualTo(rootOf(plainLeaves()));
    }

    private List<RegisterLeaf> plainLeaves() {
        return slots.stream()
                .map(key -> new RegisterLeaf(
                        Objects.requireNonNullElse(filed.higherKey(key), filed.firstKey()), filed.get(key)))
                .toList();
    }

    private static ProvenRecords plainProof(List<RegisterLeaf> leaves, LeafRange range) {
        if (range.first() >= leaves.size()) {
            return new ProvenRecords(range, List.of(), MerklePath.EMPTY);
        }
        List<List<RegisterLeaf>> ranges = leaves.stream()
                .gather(java.util.stream.Gatherers.windowFixed(1 << range.level()))
                .toList();
        var above = new MerkleTree(ranges.stream().map(RegisterTest::rootOf).toList());
        return new ProvenRecords(range, ranges.get(range.index()), above.path(range.index()));
    }

    private static Hash rootOf(List<RegisterLeaf> leaves) {
        return new MerkleTree(leaves.stream().map(RegisterLeaf::hash).toList()).root();
    }

    /** Many of their keys begin alike, so that the index has to look at the whole key. */
    private RegisterRecord anyRecord() {
        return switch (random.nextInt(8)) {
            case 0, 1, 2 -> account(random.nextLong(20_000));
            case 3 -> account(random.nextLong());
            case 4 ->
                new Asset(new AssetId(random.nextInt(2), "A" + random.nextInt(9999)), Market.GOODS, 0, BigInteger.ONE);
            default -> {
                long origin = random.nextBoolean() ? random.nextInt(3) : Origins.ofMember(random.nextInt(2));
                var id = new HoldId(origin, fixture.idAt(random.nextInt(1000)), random.nextInt(3));
                yield new Hold(id, Hash.ZERO, new PlaceHold(0, 1, 1, 1, 1, 0), Hold.State.ACTIVE, 1, 0);
            }
        };
    }

    /** Mostly only its end differs from one time to the next, and now and then its length. */
    private Account account(long number) {
        Keyring keys = Market.keys(
                1,
                LongStream.range(0, random.nextInt(6) == 0 ? random.nextInt(1, 9) : 1)
                        .toArray());
        return new Account(
                number, 0, Fixture.UNIT, AccountStatus.OPEN, false, keys, random.nextInt(1000), 0, Hash.ZERO);
    }
}
