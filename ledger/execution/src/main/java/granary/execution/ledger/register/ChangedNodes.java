package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some nodes of one level of the register's tree. The indexes rise, and the hashes begin back to back in the same order. */
@SuppressWarnings("ArrayRecordComponent")
record ChangedNodes(int[] indexes, byte[] hashes) {
    /** Joins parts whose indexes rise from each to the next. */
    static ChangedNodes join(List<ChangedNodes> parts) {
        int count = parts.stream().mapToInt(part -> part.indexes.length).sum();
        var all = new ChangedNodes(new int[count], new byte[count * Hash.BYTES]);
        int done = 0;
        for (ChangedNodes part : parts) {
            System.arraycopy(part.indexes, 0, all.indexes, done, part.indexes.length);
            System.arraycopy(part.hashes, 0, all.hashes, done * Hash.BYTES, part.indexes.length * Hash.BYTES);
            done += part.indexes.length;
        }
        return all;
    }

    /** Returns the hash of the node with that index, or null if it is not among these. */
    @Nullable
    Hash find(int index) {
        if (indexes.length == 0 || index < indexes[0] || index > indexes[indexes.length - 1]) {
            return null;
        }
        int item = Arrays.binarySearch(indexes, index);
        return item < 0 ? null : Hash.at(hashes, item * Hash.BYTES);
    }
}
