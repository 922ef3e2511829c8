package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.Arrays;

/** Copies of leaves that lie back to back, so that they can be hashed many at a time, and read without cache misses. */
final class LeafCopies {
    private byte[] bytes = {};

    /** Where each copy starts, and then where the next will. */
    private int[] starts = {0};

    private int count;

    void add(LeafStore leaves, int slot) {
        if (count + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        int needed = starts[count] + leaves.length(slot);
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(bytes, needed + needed / 4);
        }
        starts[count + 1] = leaves.copyTo(slot, bytes, starts[count]);
        count++;
    }

    int count() {
        return count;
    }

    byte[] bytes() {
        return bytes;
    }

    int start(int index) {
        return starts[index];
    }

    int end(int index) {
        return starts[index + 1];
    }

    /** Returns the leaves' hashes, back to back. */
    byte[] hashes() {
        var hashes = new byte[count * Hash.BYTES];
        HashDomain.LEAF.hashEach(bytes, starts, 0, count, hashes);
        return hashes;
    }

    /** Forgets the copies, and keeps their memory for the next ones. */
    void clear() {
        count = 0;
    }
}
