package granary.execution.ledger;

import granary.execution.ledger.TrieNode.Fork;
import granary.execution.ledger.TrieNode.Leaf;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.register.Branch;
import granary.protocol.register.Filed;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every record that is not a row of the table, as the trie that {@link granary.protocol.register} describes.
 *
 * <p>A register never changes. A change makes another, which shares all but one path with it, so keeping an earlier state
 * costs only what has been replaced since. Hashes are computed when first needed, and so once a block however often a
 * node was replaced within it. Call {@link #root} before handing a register to a task; from then on any thread may use it.
 */
public final class Register {
    public static final Register EMPTY = new Register(null, 0, 0);

    private static final int FORK_HEAP_BYTES = 56;

    /** With its array's header and padding, but not the record itself. */
    private static final int LEAF_HEAP_BYTES = 68;

    /** Is told how one register differs from another, from left to right. */
    public interface Differences {
        void filed(Slot slot, Bytes layout);

        void removed(Slot slot);
    }

    private final @Nullable TrieNode top;
    private final long size;
    private final long heapBytes;

    private Register(@Nullable TrieNode top, long size, long heapBytes) {
        this.top = top;
        this.size = size;
        this.heapBytes = heapBytes;
    }

    public long size() {
        return size;
    }

    /** Roughly what it takes of the heap. */
    public long heapBytes() {
        return heapBytes;
    }

    public Hash root() {
        return TrieNode.hashOf(top);
    }

    public @Nullable Filed get(RecordKey key) {
        Leaf leaf = leafAt(key.slot());
        return leaf == null ? null : leaf.record();
    }

    /** In place of whatever was filed under its key. */
    public Register with(Filed record) {
        Slot slot = record.key().slot();
        var leaf = new Leaf(slot, record.encode());
        Leaf old = leafAt(slot);
        return new Register(
                inserted(top, 0, slot, leaf),
                old == null ? size + 1 : size,
                heapBytes + leaf.recordBytes() + (old == null ? bytesToMakeRoom(top, slot) : -old.recordBytes()));
    }

    public Register without(RecordKey key) {
        Slot slot = key.slot();
        Leaf old = leafAt(slot);
        if (old == null) {
            return this;
        }
        TrieNode rest = removed(top, 0, slot);
        return new Register(rest, size - 1, heapBytes - old.recordBytes() - bytesToMakeRoom(rest, slot));
    }

    /** From left to right. */
    public void forEach(Consumer<Filed> action) {
        eachLeaf(top, leaf -> action.accept(leaf.record()));
    }

    /** From left to right. */
    public Stream<Filed> records() {
        return Stream.of(this).mapMulti(Register::forEach);
    }

    /** The record under this key, or that there is none. */
    public ProvenRecords prove(RecordKey key) {
        return prove(Branch.of(key));
    }

    /** As much of the branch as one answer holds. */
    public ProvenRecords prove(Branch branch) {
        var siblings = new ArrayList<@Nullable TrieNode>();
        var records = new ArrayList<Filed>();
        eachLeaf(descend(branch, siblings), leaf -> records.add(leaf.record()));
        return new ProvenRecords(
                records,
                new MerklePath(
                        siblings.reversed().stream().map(TrieNode::hashOf).toList()));
    }

    /** How many bytes of records {@link #prove} would give, at far less than its cost. */
    public int provenBytes(Branch branch) {
        return TrieNode.recordBytesOf(descend(branch, new ArrayList<>()));
    }

    /** It passes over all that the two share, so its cost follows the changes. */
    public void differencesFrom(Register earlier, Differences told) {
        compare(earlier.top, top, 0, told);
    }

    /** Roughly what it costs to keep this register as well as a later one. */
    public long heapBytesNotIn(Register later) {
        return unshared(top, later.top, 0);
    }

    private @Nullable Leaf leafAt(Slot slot) {
        TrieNode node = top;
        for (int depth = 0; node instanceof Fork fork; depth++) {
            node = fork.half(slot.goesRightAt(depth));
        }
        return node instanceof Leaf leaf && leaf.slot().equals(slot) ? leaf : null;
    }

    /** A new leaf, and the forks that part it from its neighbour. Keys can be chosen to need dozens. */
    private static long bytesToMakeRoom(@Nullable TrieNode top, Slot slot) {
        TrieNode node = top;
        int depth = 0;
        while (node instanceof Fork fork) {
            node = fork.half(slot.goesRightAt(depth++));
        }
        long forks = node instanceof Leaf neighbour ? neighbour.slot().sharedDepth(slot) - depth + 1 : 0;
        return LEAF_HEAP_BYTES + forks * FORK_HEAP_BYTES;
    }

    /** Finds the subtree that answers for a branch, and notes the siblings on the way, highest first. */
    private @Nullable TrieNode descend(Branch branch, List<@Nullable TrieNode> siblings) {
        TrieNode node = top;
        while (node instanceof Fork fork
                && (siblings.size() < branch.depth() || fork.recordBytes() > Branch.MAX_BYTES)) {
            boolean right = siblings.size() < branch.depth()
                    ? branch.slot().goesRightAt(siblings.size())
                    : TrieNode.recordBytesOf(fork.right) > TrieNode.recordBytesOf(fork.left);
            siblings.add(fork.half(!right));
            node = fork.half(right);
        }
        return node;
    }

    private static TrieNode inserted(@Nullable TrieNode node, int depth, Slot slot, Leaf leaf) {
        if (node == null || (node instanceof Leaf old && old.slot().equals(slot))) {
            return leaf;
        }
        boolean right = slot.goesRightAt(depth);
        TrieNode half = inserted(halfOf(node, depth, right), depth + 1, slot, leaf);
        TrieNode other = halfOf(node, depth, !right);
        return right ? new Fork(other, half) : new Fork(half, other);
    }

    /** A record that is left alone in a subtree rises to its top. */
    private static @Nullable TrieNode removed(@Nullable TrieNode node, int depth, Slot slot) {
        if (!(node instanceof Fork fork)) {
            return null;
        }
        boolean right = slot.goesRightAt(depth);
        TrieNode half = removed(fork.half(right), depth + 1, slot);
        TrieNode other = fork.half(!right);
        if (half == null && other instanceof Leaf) {
            return other;
        }
        return other == null && half instanceof Leaf ? half : fork.withHalf(right, half);
    }

    /** A leaf counts as lying in the half that its slot leads to. */
    private static @Nullable TrieNode halfOf(@Nullable TrieNode node, int depth, boolean right) {
        return switch (node) {
            case null -> null;
            case Fork fork -> fork.half(right);
            case Leaf leaf -> leaf.slot().goesRightAt(depth) == right ? leaf : null;
        };
    }

    private static void eachLeaf(@Nullable TrieNode node, Consumer<Leaf> action) {
        if (node instanceof Fork fork) {
            eachLeaf(fork.left, action);
            eachLeaf(fork.right, action);
        } else if (node instanceof Leaf leaf) {
            action.accept(leaf);
        }
    }

    private static void compare(@Nullable TrieNode before, @Nullable TrieNode after, int depth, Differences told) {
        if (Objects.equals(before, after)) {
            return;
        }
        if (after == null) {
            eachLeaf(before, leaf -> told.removed(leaf.slot()));
        } else if (before == null
                || (before instanceof Leaf old
                        && after instanceof Leaf leaf
                        && old.slot().equals(leaf.slot()))) {
            eachLeaf(after, filed -> told.filed(filed.slot(), filed.layout()));
        } else {
            compare(halfOf(before, depth, false), halfOf(after, depth, false), depth + 1, told);
            compare(halfOf(before, depth, true), halfOf(after, depth, true), depth + 1, told);
        }
    }

    private static long unshared(@Nullable TrieNode before, @Nullable TrieNode after, int depth) {
        if (before == null || Objects.equals(before, after)) {
            return 0;
        }
        return switch (before) {
            case Leaf leaf ->
                after instanceof Fork fork
                        ? unshared(leaf, fork.half(leaf.slot().goesRightAt(depth)), depth + 1)
                        : LEAF_HEAP_BYTES + leaf.recordBytes();
            case Fork fork ->
                FORK_HEAP_BYTES
                        + unshared(fork.left, halfOf(after, depth, false), depth + 1)
                        + unshared(fork.right, halfOf(after, depth, true), depth + 1);
        };
    }
}
