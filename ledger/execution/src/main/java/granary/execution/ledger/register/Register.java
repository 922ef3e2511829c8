package granary.execution.ledger.register;

import granary.execution.ledger.dedup.KeyedHash;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.Epoch;
import granary.protocol.list.ListQuery;
import granary.protocol.port.Parallel;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.LeafRange;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated state: every record of the ledger, in the Merkle tree that {@link granary.protocol.register}
 * describes. It consists of the leaves' bytes, indexes of their keys, and the hashes over them. It changes only when a
 * block ends, so it can be proven, copied and stored while one runs. It is not thread-safe.
 */
public final class Register {
    /** What {@link #slotOfAccount} returns for an account that does not exist. */
    public static final int NO_SLOT = AccountSlots.ABSENT;

    /** Leaves are hashed this many at a time when a register is loaded. */
    private static final int LOADED_AT_ONCE = 1 << 17;

    /** The new content of a leaf whose key stays the same. */
    public record Replacement(int slot, RegisterLeaf leaf) {}

    private final LeafStore leaves;
    private final KeyIndex index = new KeyIndex(this::keyAt);
    private final RegisterTree tree = new RegisterTree();
    private final AccountSlots accountSlots;
    private final KeyedHash keyedHash;

    private final SplitWrites writes;
    private int size;

    /** This field is never read. It keeps the compiler from leaving out {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    /**
     * Builds a register from the first {@code size} leaves. The caller checks the root.
     *
     * @param keyedHash decides where accounts are looked up in memory, and nothing else
     */
    public Register(LeafStore leaves, int size, KeyedHash keyedHash, Parallel parallel) {
        MalformedException.require(size > 0 && leaves.length(size - 1) > 0, "the register is cut short");
        this.leaves = leaves;
        this.size = size;
        this.keyedHash = keyedHash;
        accountSlots = new AccountSlots(leaves, keyedHash);
        writes = new SplitWrites(leaves);
        parallel.all(this::indexKeys, () -> accountSlots.addAll(size), () -> hashLeaves(parallel));
    }

    public Register(LeafStore leaves, int size, KeyedHash keyedHash) {
        this(leaves, size, keyedHash, Parallel.SERIAL);
    }

    public static Register open(Epoch epoch, OpeningAccounts opening, KeyedHash keyedHash, Parallel parallel) {
        LeafStore leaves = OpeningLeaves.of(epoch, opening, parallel);
        int size = 0;
        while (leaves.length(size) > 0) {
            size++;
        }
        return new Register(leaves, size, keyedHash, parallel);
    }

    private void indexKeys() {
        for (int slot = 0; slot < size; slot++) {
            index.add(keyAt(slot), slot);
        }
    }

    private void hashLeaves(Parallel parallel) {
        for (int next = 0; next < size; next += LOADED_AT_ONCE) {
            int first = next;
            int end = Math.min(size, first + LOADED_AT_ONCE);
            List<ChangedNodes> pages = parallel.map(Math.ceilDiv(end - first, LeafRange.PAGE_SIZE), page -> {
                int from = first + page * LeafRange.PAGE_SIZE;
                int[] slots = IntStream.range(from, Math.min(end, from + LeafRange.PAGE_SIZE))
                        .toArray();
                return new ChangedNodes(slots, leaves.hashes(from, slots.length));
            });
            tree.update(end, pages, parallel);
        }
    }

    /** How many records it has. */
    public int size() {
        return size;
    }

    public long leafBytes() {
        return leaves.heapBytes();
    }

    public Hash root() {
        return tree.root();
    }

    public @Nullable RegisterRecord get(RecordKey key) {
        RegisterRecord found = leaf(slotCovering(key)).record();
        return found.key().equals(key) ? found : null;
    }

    public KeyedHash keyedHash() {
        return keyedHash;
    }

    public int slotOfAccount(long number) {
        return accountSlots.find(number);
    }

    /** The slot must hold an account. */
    public EncodedAccount accountAt(int slot) {
        return Objects.requireNonNull(leaves.account(slot));
    }

    /** Streams the records in the order of their slots. */
    public Stream<RegisterRecord> records() {
        return IntStream.range(0, size).mapToObj(slot -> leaf(slot).record());
    }

    /** Returns the slot of the leaf that proves this key's record, or its absence. */
    public int slotCovering(RecordKey key) {
        return index.floor(key);
    }

    /** How many bytes of leaves {@link #prove(LeafRange)} would give, at far less than its cost. */
    public int provenBytes(LeafRange range) {
        return IntStream.range(0, range.size(size))
                .map(item -> leaves.length(range.first() + item))
                .sum();
    }

    /** Proves the record under this key, or that there is none. */
    public ProvenRecords prove(RecordKey key) {
        return prove(LeafRange.of(slotCovering(key)));
    }

    public ProvenRecords prove(LeafRange range) {
        return proveBefore(List.of(), range);
    }

    /** Proves the range as it was before the latest changes, which are given earliest first. */
    public ProvenRecords proveBefore(List<RegisterChange> latest, LeafRange range) {
        int records = latest.isEmpty() ? size : latest.getFirst().undo().records();
        int count = range.size(records);
        if (count == 0) {
            return new ProvenRecords(range, List.of(), MerklePath.EMPTY);
        }
        byte[][] copies = copies(range.first(), count);
        latest.reversed().forEach(change -> change.undo().patches().layOver(range.first(), copies));
        List<ReplacedNodes> updates = latest.stream().map(RegisterChange::nodes).toList();
        return new ProvenRecords(range, decode(copies, count), tree.pathBefore(updates, records, range));
    }

    /** Proves the slots that cover these keys now, as they were before the latest changes. They may not have covered the keys then. */
    public ProvenLeaves proveBefore(List<RegisterChange> latest, List<RecordKey> keys) {
        int records = latest.isEmpty() ? size : latest.getFirst().undo().records();
        int[] slots = keys.stream()
                .mapToInt(this::slotCovering)
                .filter(slot -> slot < records)
                .sorted()
                .distinct()
                .toArray();
        var proven = new ArrayList<ProvenLeaves.InSlot>(slots.length);
        for (int slot : slots) {
            byte[][] copy = copies(slot, 1);
            latest.reversed().forEach(change -> change.undo().patches().layOver(slot, copy));
            proven.add(new ProvenLeaves.InSlot(slot, LayoutReader.decode(copy[0], RegisterLeaf::read)));
        }
        List<ReplacedNodes> updates = latest.stream().map(RegisterChange::nodes).toList();
        return new ProvenLeaves(proven, tree.pathBefore(updates, records, slots));
    }

    /** Searches one stretch of the register for the keys of a list. */
    public RegisterSearch search(ListQuery query) {
        return new RegisterSearch(leaves, query).run(index, accountSlots);
    }

    public PageCopy copyOfPage(LeafRange page) {
        return new PageCopy(
                page, copies(page.first(), LeafRange.PAGE_SIZE), tree.copyOfLevel(LeafRange.MAX_LEVEL), size);
    }

    /** Copies whole leaves from that slot on, until they take so many bytes or there are no more. */
    public LeafPatches copyFrom(int first, int bytes) {
        int end = first;
        for (int taken = 0; end < size && taken < bytes; end++) {
            taken += leaves.length(end);
        }
        var patches = new LeafPatches.Builder(end - first);
        IntStream.range(first, end).forEach(slot -> patches.add(slot, 0, leaves.copy(slot)));
        return patches.build();
    }

    public RegisterLeaf leaf(int slot) {
        return RegisterLeaf.read(leaves.reader(slot));
    }

    /** Visits every record that is not an account, in the order of their keys. */
    public void forEachButAccounts(Consumer<RegisterRecord> action) {
        index.forEachAbove(
                new RecordKey.OfAccount(-1), slot -> action.accept(leaf(slot).record()));
    }

    /** Returns the heads of the key logs that have entries. Their keys follow the catalogues'. */
    public List<KeyLogHead> keyLogHeads() {
        var heads = new ArrayList<KeyLogHead>();
        index.forEachAbove(new RecordKey.OfCatalogue(0xffff), slot -> {
            if (keyAt(slot) instanceof RecordKey.OfKeyLog) {
                heads.add((KeyLogHead) leaf(slot).record());
            }
        });
        return heads;
    }

    /**
     * Brings the first so many of these accounts into the processor's cache together, where the rules would wait for each in
     * turn. Each step needs what the one before has fetched. The array is overwritten.
     */
    public void prefetch(long[] accounts, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += accountSlots.touch(accounts[i]);
        }
        for (int i = 0; i < count; i++) {
            accounts[i] = Math.max(0, accountSlots.guess(accounts[i]));
        }
        for (int i = 0; i < count; i++) {
            sum += leaves.length((int) accounts[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += leaves.touch((int) accounts[i]);
        }
        prefetched += sum;
    }

    /**
     * Ends a block. The removals come first and then the additions, each in the order of their keys. The last leaf takes
     * the slot of one that is removed, and a new one comes last.
     */
    public RegisterChange update(
            AccountTails tails, List<Replacement> replaced, List<RecordKey> removed, List<RegisterRecord> added) {
        return write(tails, replaced, removed, added, Parallel.SERIAL).get();
    }

    /**
     * Writes the leaves as {@link #update} does, on several cores if they are many, and returns the step that hashes them. Nothing may be
     * proven until that step has been taken. It touches no leaf, so the next block may run beside it.
     */
    public Supplier<RegisterChange> write(
            AccountTails tails,
            List<Replacement> replaced,
            List<RecordKey> removed,
            List<RegisterRecord> added,
            Parallel parallel) {
        int before = size;
        if (tails.count() == 0 && replaced.isEmpty() && removed.isEmpty() && added.isEmpty()) {
            return () -> new RegisterChange(
                    LeafPatches.NONE, new BlockUndo(before, LeafPatches.NONE, Bytes.EMPTY), ReplacedNodes.NONE);
        }
        Bytes pageRoots = Bytes.wrap(tree.copyOfLevel(LeafRange.MAX_LEVEL));
        writes.begin(tails, parallel);
        replaced.forEach(replacement -> writes.write(replacement.slot, replacement.leaf.encode()));
        removed.stream().sorted().forEach(this::remove);
        added.stream().sorted(Comparator.comparing(RegisterRecord::key)).forEach(this::add);
        if (size < before) {
            // The nodes over the last leaf have lost neighbours.
            writes.write(size - 1, leaves.copy(size - 1));
        }
        return () -> {
            SplitWrites.Summary summary = writes.end(size, parallel);
            return new RegisterChange(
                    summary.redo(),
                    new BlockUndo(before, summary.undo(), pageRoots),
                    tree.update(size, summary.ranges(), parallel));
        };
    }

    static List<RegisterLeaf> decode(byte[][] leaves, int count) {
        return Stream.of(leaves)
                .limit(count)
                .map(leaf -> LayoutReader.decode(leaf, RegisterLeaf::read))
                .toList();
    }

    private void add(RegisterRecord record) {
        int previous = index.floor(record.key());
        RegisterLeaf neighbour = leaf(previous);
        writes.write(previous, new RegisterLeaf(record.key(), neighbour.record()).encode());
        writes.write(size, new RegisterLeaf(neighbour.next(), record).encode());
        index.add(record.key(), size);
        if (record.key() instanceof RecordKey.OfAccount(long number)) {
            accountSlots.add(number, size);
        }
        size++;
    }

    private void remove(RecordKey key) {
        int slot = index.floor(key);
        int previous = index.previous(key);
        writes.write(
                previous, new RegisterLeaf(leaf(slot).next(), leaf(previous).record()).encode());
        index.remove(key);
        if (slot != --size) {
            RecordKey last = keyAt(size);
            index.move(last, slot);
            if (last instanceof RecordKey.OfAccount(long number)) {
                accountSlots.move(number, size, slot);
            }
            writes.write(slot, leaves.copy(size));
        }
        writes.write(size, new byte[0]);
    }

    public RecordKey keyAt(int slot) {
        return leaves.key(slot);
    }

    private byte[][] copies(int first, int count) {
        var copies = new byte[count][];
        Arrays.setAll(copies, item -> leaves.copy(first + item));
        return copies;
    }
}
