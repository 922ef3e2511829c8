package granary.execution.ledger.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.port.Parallel;
import granary.protocol.register.OpeningRecords;
import granary.protocol.register.RecordKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores the bytes of the register's leaves in memory, by slot. Neighbours share one array, in the very layout that is
 * hashed, so that millions of them cost the garbage collector almost nothing. A slot that was never written is empty.
 */
public final class LeafStore {
    /** A group is small enough that shifting its later leaves, when one changes its length, is cheap. */
    private static final int GROUP_SIZE = 64;

    /** A group begins with the offset of each of its leaves, and of the end of the last. */
    private static final int HEADER_BYTES = (GROUP_SIZE + 1) * Integer.BYTES;

    /** The slots that one core patches at a time. They are whole groups, so no two cores write the same array. */
    private static final int SLOTS_PER_PART = 256 * GROUP_SIZE;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private static final byte[] EMPTY_GROUP = emptyGroup();

    /** The groups that were never written share {@link #EMPTY_GROUP}. */
    private byte[][] groups = {};

    private long heapBytes;

    /**
     * Applies patches to the leaves. A patch that keeps more bytes than its leaf has is skipped, because a later delta
     * will write that leaf whole.
     */
    public void apply(LeafPatches patches) {
        heapBytes += apply(patches, 0, Integer.MAX_VALUE);
    }

    /** Applies the lists in order, but only to the first so many slots, and to any that are in use. Each core takes its own slots. */
    public void apply(List<LeafPatches> inOrder, int slots, Parallel parallel) {
        reserve(slots);
        int end = groups.length * GROUP_SIZE;
        List<Long> growths = parallel.map(
                Math.ceilDiv(end, SLOTS_PER_PART),
                part -> inOrder.stream()
                        .mapToLong(patches ->
                                apply(patches, part * SLOTS_PER_PART, Math.min(end, (part + 1) * SLOTS_PER_PART)))
                        .sum());
        growths.forEach(growth -> heapBytes += growth);
    }

    /** Writes the leaves of height 0 into an empty store. */
    void fill(OpeningRecords records, Parallel parallel) {
        int count = records.size();
        reserve(count);
        int perPart = 32 * GROUP_SIZE;
        parallel.forEach(Math.ceilDiv(count, perPart), part -> {
            for (int from = part * perPart; from < Math.min(count, (part + 1) * perPart); from += GROUP_SIZE) {
                groups[from / GROUP_SIZE] = encodeGroup(records, from);
            }
        });
        for (int from = 0; from < count; from += GROUP_SIZE) {
            heapBytes += groupOf(from).length;
        }
    }

    /** Returns the hashes of so many leaves, back to back, from the start of a group on. */
    byte[] hashes(int first, int count) {
        var hashes = new byte[count * Hash.BYTES];
        var ofGroup = new byte[GROUP_SIZE * Hash.BYTES];
        var starts = new int[GROUP_SIZE + 1];
        for (int done = 0; done < count; done += GROUP_SIZE) {
            byte[] group = groupOf(first + done);
            int some = Math.min(GROUP_SIZE, count - done);
            Arrays.setAll(starts, item -> start(group, item));
            HashDomain.LEAF.hashEach(group, starts, 0, some, ofGroup);
            System.arraycopy(ofGroup, 0, hashes, done * Hash.BYTES, some * Hash.BYTES);
        }
        return hashes;
    }

    long heapBytes() {
        return heapBytes;
    }

    int length(int slot) {
        if (slot / GROUP_SIZE >= groups.length) {
            return 0;
        }
        byte[] group = groupOf(slot);
        return start(group, slot % GROUP_SIZE + 1) - start(group, slot % GROUP_SIZE);
    }

    LayoutReader reader(int slot) {
        byte[] group = groupOf(slot);
        return new LayoutReader(group, start(group, slot % GROUP_SIZE), length(slot));
    }

    /** A leaf begins with the next key, and its own follows. */
    RecordKey key(int slot) {
        EncodedAccount account = account(slot);
        if (account != null) {
            return new RecordKey.OfAccount(account.number());
        }
        LayoutReader in = reader(slot);
        RecordKey.read(in);
        return RecordKey.read(in);
    }

    byte[] copy(int slot) {
        int length = length(slot);
        return length == 0 ? new byte[0] : reader(slot).raw(length);
    }

    /** Returns the account in that slot, or null if the slot has anything else. */
    @Nullable
    EncodedAccount account(int slot) {
        byte[] group = groupOf(slot);
        int start = start(group, slot % GROUP_SIZE);
        int end = start(group, slot % GROUP_SIZE + 1);
        if (start == end) {
            return null;
        }
        int record = group[start] == RecordKey.OfAccount.TAG ? start + RecordKey.OfAccount.BYTES : recordStart(slot);
        return group[record] == RecordKey.OfAccount.TAG ? new EncodedAccount(group, record, end) : null;
    }

    /** Copies a leaf into an array that has room for it, and returns where it ends there. */
    int copyTo(int slot, byte[] target, int offset) {
        int length = length(slot);
        if (length > 0) {
            byte[] group = groupOf(slot);
            System.arraycopy(group, start(group, slot % GROUP_SIZE), target, offset, length);
        }
        return offset + length;
    }

    /** Prefetches a leaf by reading from each cache line that a usual one lies in. */
    int touch(int slot) {
        byte[] group = groupOf(slot);
        int start = start(group, slot % GROUP_SIZE);
        int end = start(group, slot % GROUP_SIZE + 1);
        return start == end ? 0 : group[start] + group[(start + end) / 2] + group[end - 1];
    }

    void write(int slot, byte[] leaf) {
        write(slot, 0, leaf, 0, leaf.length);
    }

    /** Keeps the first bytes of a leaf, and replaces the rest. */
    void write(int slot, int kept, byte[] tail, int offset, int length) {
        int growth = writeUncounted(slot, kept, tail, offset, length);
        if (growth != 0) {
            heapBytes += growth;
        }
    }

    /** Returns by how much the heap grew, which is for the caller to count, since several cores may be at work. */
    private long apply(LeafPatches patches, int fromSlot, int untilSlot) {
        var growth = new long[1];
        patches.forEach(fromSlot, untilSlot, (slot, kept, tail, offset, length) -> {
            if (kept <= length(slot)) {
                growth[0] += writeUncounted(slot, kept, tail, offset, length);
            }
        });
        return growth[0];
    }

    @SuppressWarnings("ReferenceEquality")
    private int writeUncounted(int slot, int kept, byte[] tail, int offset, int length) {
        if (slot / GROUP_SIZE >= groups.length) {
            reserve(2 * slot + 1);
        }
        byte[] before = groupOf(slot);
        int growth = kept + length - length(slot);
        byte[] group = growth == 0 ? before : resize(slot, growth);
        System.arraycopy(tail, offset, group, start(group, slot % GROUP_SIZE) + kept, length);
        return growth == 0 ? 0 : group.length - (before == EMPTY_GROUP ? 0 : before.length);
    }

    private void reserve(int slots) {
        int before = groups.length;
        if (Math.ceilDiv(slots, GROUP_SIZE) > before) {
            groups = Arrays.copyOf(groups, Math.ceilDiv(slots, GROUP_SIZE));
            Arrays.fill(groups, before, groups.length, EMPTY_GROUP);
        }
    }

    private static byte[] encodeGroup(OpeningRecords records, int from) {
        var ends = new int[GROUP_SIZE];
        int count = Math.min(GROUP_SIZE, records.size() - from);
        byte[] group = records.leaves(from, from + count, HEADER_BYTES, ends);
        INTS.set(group, 0, HEADER_BYTES);
        for (int item = 0; item < GROUP_SIZE; item++) {
            INTS.set(group, (item + 1) * Integer.BYTES, ends[Math.min(item, count - 1)]);
        }
        return group;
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
        groups[slot / GROUP_SIZE] = group;
        return group;
    }

    /** A leaf begins with the next key, whose length depends on its kind. */
    private int recordStart(int slot) {
        LayoutReader in = reader(slot);
        RecordKey.read(in);
        return in.position();
    }

    private byte[] groupOf(int slot) {
        return groups[slot / GROUP_SIZE];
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
