package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import java.util.Arrays;

/** Writes a block's changes to one range of the leaves, and remembers what it overwrote. Its buffers serve block after block. */
final class LeafWrites {

    private static final int FETCHED_AT_ONCE = 64;

    private final LeafStore leaves;
    private final LeafCopies before = new LeafCopies();
    private final LeafCopies after = new LeafCopies();
    private final LeafPatches.Builder redo = new LeafPatches.Builder(0);
    private final LeafPatches.Builder undo = new LeafPatches.Builder(0);

    /** Each write's slot and then its number, so that sorting keeps the writes to one slot in their order. */
    private long[] order = {};

    /** This field is never read. It keeps the compiler from leaving out the prefetching. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    LeafWrites(LeafStore leaves) {
        this.leaves = leaves;
    }

    void write(int slot, byte[] leaf) {
        write(slot, 0, leaf, 0, leaf.length);
    }

    /** A block's leaves do not all fit in the processor's cache, so they are prefetched again, some at a time. */
    void writeTails(AccountTails tails, int from, int until) {
        for (int first = from; first < until; first += FETCHED_AT_ONCE) {
            int end = Math.min(until, first + FETCHED_AT_ONCE);
            int sum = 0;
            for (int i = first; i < end; i++) {
                sum += leaves.length(tails.slot(i));
            }
            for (int i = first; i < end; i++) {
                sum += leaves.touch(tails.slot(i));
            }
            prefetched += sum;
            for (int i = first; i < end; i++) {
                tails.write(i, this);
            }
        }
    }

    /** Overwrites the last bytes of a leaf. */
    void writeEnd(int slot, byte[] source, int offset, int length) {
        write(slot, leaves.length(slot) - length, source, offset, length);
    }

    /** Ends the block, adds its patches to {@link #redo} and {@link #undo}, and hashes the changed leaves among the first so many. */
    ChangedNodes summarise(int size) {
        int count = after.count();
        Arrays.sort(order, 0, count);
        byte[] byWrite = after.hashes();
        var hashes = new byte[byWrite.length];
        var slots = new int[count];
        int distinct = 0;
        for (int first = 0, last = 0; first < count; first = ++last) {
            while (last + 1 < count && slotOf(last + 1) == slotOf(first)) {
                last++;
            }
            addPatches(slotOf(first), (int) order[first], (int) order[last]);
            if (slotOf(first) < size) {
                HashCopier.copyHash(byWrite, (int) order[last] * Hash.BYTES, hashes, distinct * Hash.BYTES);
                slots[distinct++] = slotOf(first);
            }
        }
        before.clear();
        after.clear();
        return new ChangedNodes(Arrays.copyOf(slots, distinct), hashes);
    }

    LeafPatches.Builder redo() {
        return redo;
    }

    LeafPatches.Builder undo() {
        return undo;
    }

    /** The memory that the copies of the leaves have grown to. The other buffers grow with them. */
    int bufferBytes() {
        return before.bytes().length + after.bytes().length;
    }

    private void write(int slot, int kept, byte[] source, int offset, int length) {
        int number = after.count();
        if (number == order.length) {
            order = Arrays.copyOf(order, 2 * number + 1);
        }
        order[number] = (long) slot << Integer.SIZE | number;
        before.add(leaves, slot);
        leaves.write(slot, kept, source, offset, length);
        after.add(leaves, slot);
    }

    private int slotOf(int place) {
        return (int) (order[place] >>> Integer.SIZE);
    }

    private void addPatches(int slot, int firstWrite, int lastWrite) {
        int oldStart = before.start(firstWrite);
        int oldEnd = before.end(firstWrite);
        int start = after.start(lastWrite);
        int end = after.end(lastWrite);
        int differing = Arrays.mismatch(before.bytes(), oldStart, oldEnd, after.bytes(), start, end);
        int kept = differing < 0 ? end - start : differing;
        redo.add(slot, kept, after.bytes(), start + kept, end - start - kept);
        int keptByUndo = UndoFilter.keptOf(kept);
        undo.add(slot, keptByUndo, before.bytes(), oldStart + keptByUndo, oldEnd - oldStart - keptByUndo);
    }
}
