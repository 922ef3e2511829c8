package granary.execution.ledger.register;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RegisterLeaf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A compact binary diff of the state tree's leaves, with one patch for each changed leaf, in rising order of slot. Each
 * keeps the first bytes of its leaf and replaces the rest. A payment changes only the end of an account, so its patch
 * is half as long as the leaf. Patches serve to undo a block, and to store a checkpoint.
 *
 * <p>The layout is a count, then for each the slot, the bytes kept and where its new bytes end, and then all those bytes.
 */
public record LeafPatches(Bytes packed) {
    public static final LeafPatches NONE = new Builder(0).build();

    private static final int ITEM_BYTES = Integer.BYTES + Short.BYTES + Integer.BYTES;
    private static final int END_OFFSET = ITEM_BYTES - Integer.BYTES;

    interface Visitor {
        void patch(int slot, int kept, byte[] tail, int offset, int length);
    }

    /** Takes the patches in rising order of slot. */
    static final class Builder {
        private ByteBuffer items;
        private byte[] tails = new byte[0];
        private int tailBytes;

        Builder(int most) {
            items = ByteBuffer.allocate(most * ITEM_BYTES);
        }

        void add(int slot, int kept, byte[] leaf) {
            add(slot, kept, leaf, kept, leaf.length - kept);
        }

        void add(int slot, int kept, byte[] tail, int offset, int length) {
            if (tailBytes + length > tails.length) {
                tails = Arrays.copyOf(tails, 2 * (tailBytes + length));
            }
            if (!items.hasRemaining()) {
                items = ByteBuffer.allocate(2 * items.capacity() + ITEM_BYTES).put(items.flip());
            }
            System.arraycopy(tail, offset, tails, tailBytes, length);
            tailBytes += length;
            items.putInt(slot).putChar((char) kept).putInt(tailBytes);
        }

        /** Leaves the builder empty, to be used again. */
        LeafPatches build() {
            return join(List.of(this));
        }

        /** Builds one list from builders whose slots rise from each to the next, and leaves them empty. */
        static LeafPatches join(List<Builder> parts) {
            int itemBytes = 0;
            int allTailBytes = 0;
            for (Builder part : parts) {
                itemBytes += part.items.position();
                allTailBytes += part.tailBytes;
            }
            var out = ByteBuffer.allocate(Integer.BYTES + itemBytes + allTailBytes)
                    .putInt(itemBytes / ITEM_BYTES);
            int tailsBefore = 0;
            for (Builder part : parts) {
                int firstEnd = out.position() + ITEM_BYTES - Integer.BYTES;
                out.put(part.items.flip()).put(Integer.BYTES + itemBytes + tailsBefore, part.tails, 0, part.tailBytes);
                for (int end = firstEnd; tailsBefore > 0 && end < out.position(); end += ITEM_BYTES) {
                    out.putInt(end, out.getInt(end) + tailsBefore);
                }
                tailsBefore += part.tailBytes;
                part.items.clear();
                part.tailBytes = 0;
            }
            return new LeafPatches(Bytes.wrap(out.array()));
        }
    }

    /** Returns patches that write these leaves whole. */
    public static LeafPatches of(ProvenRecords proven) {
        var patches = new Builder(proven.leaves().size());
        int slot = proven.range().first();
        for (RegisterLeaf leaf : proven.leaves()) {
            patches.add(slot++, 0, leaf.encode());
        }
        return patches.build();
    }

    public int count() {
        return new LayoutReader(packed.array()).i32();
    }

    public int bytes() {
        return packed.length();
    }

    /** Returns how many patches each page has that has any. */
    SortedMap<Integer, Integer> countsByPage() {
        var counts = new TreeMap<Integer, Integer>();
        forEach(0, Integer.MAX_VALUE, (slot, _, _, _, _) -> counts.merge(slot / LeafRange.PAGE_SIZE, 1, Integer::sum));
        return counts;
    }

    /** Patches copies of the leaves from that slot on, and returns how many bytes it wrote. */
    int layOver(int first, byte[][] leaves) {
        var written = new int[1];
        forEach(first, first + leaves.length, (slot, kept, tail, offset, length) -> {
            byte[] leaf = Arrays.copyOf(leaves[slot - first], kept + length);
            System.arraycopy(tail, offset, leaf, kept, length);
            leaves[slot - first] = leaf;
            written[0] += leaf.length;
        });
        return written[0];
    }

    void forEach(int fromSlot, int untilSlot, Visitor visitor) {
        int count = count();
        byte[] bytes = packed.array();
        MalformedException.require(count >= 0 && count <= bytes.length / ITEM_BYTES, "the patches are cut short");
        int tails = Integer.BYTES + count * ITEM_BYTES;
        int item = firstFrom(fromSlot, count);
        int start = item == 0 ? 0 : number(item - 1, END_OFFSET);
        for (; item < count; item++) {
            int at = Integer.BYTES + item * ITEM_BYTES;
            int slot = intAt(bytes, at);
            if (slot >= untilSlot) {
                return;
            }
            int end = intAt(bytes, at + END_OFFSET);
            MalformedException.require(
                    slot >= fromSlot && start >= 0 && start <= end && end <= bytes.length - tails,
                    "a patch is out of bounds");
            visitor.patch(slot, intAt(bytes, at + Integer.BYTES) >>> Short.SIZE, bytes, tails + start, end - start);
            start = end;
        }
    }

    private int firstFrom(int slot, int count) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (number(middle, 0) < slot) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int number(int item, int offset) {
        return intAt(packed.array(), Integer.BYTES + item * ITEM_BYTES + offset);
    }

    /** A start reads millions of these before the compiler has inlined anything, so this calls nothing. */
    private static int intAt(byte[] bytes, int at) {
        return bytes[at] << 24 | (bytes[at + 1] & 0xff) << 16 | (bytes[at + 2] & 0xff) << 8 | (bytes[at + 3] & 0xff);
    }
}
