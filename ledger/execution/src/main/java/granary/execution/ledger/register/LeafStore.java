package granary.execution.ledger.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.HashDomain;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stores the bytes of the register's leaves in memory, by slot. Neighbours share one array, in the very layout that is
 * hashed, so that millions of them cost the garbage collector almost nothing. A slot that was never written is empty.
 */
public final class LeafStore {
    /** A group is small enough that shifting its later leaves, when one changes its length, is cheap. */
    private static final int GROUP_SIZE = 64;

    /** A group begins with the offset of each of its leaves, and of the end of the last. */
    private static final int HEADER_BYTES = (GROUP_SIZE + 1) * Integer.BYTES;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private final List<byte[]> groups = new ArrayList<>();

    /**
     * Applies patches to the leaves. A patch that keeps more bytes than its leaf has is skipped, because a later delta
     * will write that leaf whole.
     */
    public void apply(LeafPatches patches) {
        patches.forEach(0, Integer.MAX_VALUE, (slot, kept, tail, offset, length) -> {
            if (kept <= length(slot)) {
                write(slot, kept, tail, offset, length);
            }
        });
    }

    int length(int slot) {
        if (slot / GROUP_SIZE >= groups.size()) {
            return 0;
        }
        byte[] group = groupOf(slot);
        return start(group, slot % GROUP_SIZE + 1) - start(group, slot % GROUP_SIZE);
    }

    LayoutReader reader(int slot) {
        byte[] group = groupOf(slot);
        return new LayoutReader(group, start(group, slot % GROUP_SIZE), length(slot));
    }

    byte[] copy(int slot) {
        int length = length(slot);
        return length == 0 ? new byte[0] : reader(slot).raw(length);
    }

    /** Hashes some leaves into one array. They are first copied together, so as to be hashed many at a time. */
    void hash(int[] slots, int from, int count, byte[] hashes) {
        var starts = new int[count + 1];
        for (int i = 0; i < count; i++) {
            starts[i + 1] = starts[i] + length(slots[from + i]);
        }
        var together = new byte[starts[count]];
        for (int i = 0; i < count; i++) {
            byte[] group = groupOf(slots[from + i]);
            System.arraycopy(
                    group, start(group, slots[from + i] % GROUP_SIZE), together, starts[i], starts[i + 1] - starts[i]);
        }
        HashDomain.LEAF.hashEach(together, starts, 0, count, hashes);
    }

    /** Prefetches a leaf by reading from each cache line that a usual one lies in. */
    int touch(int slot) {
        byte[] group = groupOf(slot);
        int start = start(group, slot % GROUP_SIZE);
        int end = start(group, slot % GROUP_SIZE + 1);
        return group[start] + group[(start + end) / 2] + group[end - 1];
    }

    void write(int slot, byte[] leaf) {
        write(slot, 0, leaf, 0, leaf.length);
    }

    /** Keeps the first bytes of a leaf, and replaces the rest. */
    private void write(int slot, int kept, byte[] tail, int offset, int length) {
        while (slot / GROUP_SIZE >= groups.size()) {
            groups.add(emptyGroup());
        }
        int growth = kept + length - length(slot);
        byte[] group = growth == 0 ? groupOf(slot) : resize(slot, growth);
        System.arraycopy(tail, offset, group, start(group, slot % GROUP_SIZE) + kept, length);
    }

    /** A full group has little room to spare. A group that is still filling up gets twice the room that it needs. */
    private byte[] resize(int slot, int growth) {
        byte[] before = groupOf(slot);
        int item = slot % GROUP_SIZE;
        int end = start(before, item + 1);
        int used = start(before, GROUP_SIZE);
        boolean last = end == used && item < GROUP_SIZE - 1;
        int needed = used + growth;
        int roomy = last ? 2 * needed : needed + needed / 8;
        byte[] group = needed <= before.length && before.length <= roomy
                ? before
                : Arrays.copyOf(before, last ? roomy : needed);
        System.arraycopy(before, end, group, end + growth, used - end);
        for (int later = item + 1; later <= GROUP_SIZE; later++) {
            INTS.set(group, later * Integer.BYTES, start(group, later) + growth);
        }
        groups.set(slot / GROUP_SIZE, group);
        return group;
    }

    private byte[] groupOf(int slot) {
        return groups.get(slot / GROUP_SIZE);
    }

    private static int start(byte[] group, int item) {
        return (int) INTS.get(group, item * Integer.BYTES);
    }

    private static byte[] emptyGroup() {
        var group = new byte[HEADER_BYTES];
        for (int item = 0; item <= GROUP_SIZE; item++) {
            INTS.set(group, item * Integer.BYTES, HEADER_BYTES);
        }
        return group;
    }
}
