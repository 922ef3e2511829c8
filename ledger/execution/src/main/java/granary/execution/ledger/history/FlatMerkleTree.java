package granary.execution.ledger.history;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerklePath;
import java.util.ArrayList;
import java.util.Arrays;

/** A Merkle tree of {@link MerkleTree}'s shape with each level in one array, for one block's results or entries. */
final class FlatMerkleTree {

    private static final int PAIR_BYTES = 2 * Hash.BYTES;

    private final int leaves;
    private final byte[][] levels;

    FlatMerkleTree(int leaves) {
        this.leaves = leaves;
        int height = leaves <= 1 ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
        levels = new byte[height + 1][];
        // Each level has room for whole pairs. What is hashed from a lone node and its blank is then overwritten.
        Arrays.setAll(levels, level -> new byte[Math.ceilDiv(width(level), 2) * PAIR_BYTES]);
    }

    /** Sets neighbouring leaves from bytes that lie back to back. The nodes above are stale until {@link #rehashAll}. */
    void setLeaves(int first, byte[] source, int leafBytes) {
        HashDomain.LEAF.hashEach(source.length / leafBytes, source, 0, leafBytes, levels[0], first * Hash.BYTES);
    }

    /** Sets every leaf from hashes that lie back to back. */
    void setLeafHashes(byte[] hashes) {
        System.arraycopy(hashes, 0, levels[0], 0, leaves * Hash.BYTES);
    }

    Hash leaf(int index) {
        return Hash.at(levels[0], index * Hash.BYTES);
    }

    void rehashAll() {
        for (int level = 1; level < levels.length; level++) {
            HashDomain.INNER_NODE.hashEach(width(level - 1) / 2, levels[level - 1], 0, PAIR_BYTES, levels[level], 0);
            raiseLoneNode(level);
        }
    }

    Hash root() {
        return leaves == 0 ? Hash.ZERO : Hash.at(levels[levels.length - 1], 0);
    }

    /** Returns the Merkle path from one node up to the root. */
    MerklePath path(int fromLevel, int fromIndex) {
        var siblings = new ArrayList<Hash>(levels.length);
        for (int level = fromLevel, index = fromIndex; level < levels.length; level++, index /= 2) {
            if ((index ^ 1) < width(level)) {
                siblings.add(Hash.at(levels[level], (index ^ 1) * Hash.BYTES));
            }
        }
        return new MerklePath(siblings);
    }

    /** Copies one level's hashes. Above the root, the root moves up unchanged like any lone node. */
    byte[] copyOfLevel(int level) {
        return Arrays.copyOf(levels[Math.min(level, levels.length - 1)], width(level) * Hash.BYTES);
    }

    private void raiseLoneNode(int level) {
        if (level > 0 && width(level - 1) % 2 == 1) {
            int last = width(level) - 1;
            System.arraycopy(levels[level - 1], last * PAIR_BYTES, levels[level], last * Hash.BYTES, Hash.BYTES);
        }
    }

    private int width(int level) {
        return ((leaves - 1) >> level) + 1;
    }
}
