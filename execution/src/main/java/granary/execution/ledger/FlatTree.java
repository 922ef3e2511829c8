package granary.execution.ledger;

import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import java.util.ArrayList;
import java.util.Arrays;

/** A tree of {@link MerkleTree}'s shape with each level in one array, which can be changed without being rebuilt. */
final class FlatTree {
    private final int leaves;
    private final byte[][] levels;

    FlatTree(int leaves) {
        this.leaves = leaves;
        int height = leaves <= 1 ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
        levels = new byte[height + 1][];
        Arrays.setAll(levels, level -> new byte[width(level) * Hash.BYTES]);
    }

    /** Leaves the nodes above it stale until they are rehashed. */
    void setLeaf(int index, byte[] source, int offset, int length) {
        Domain.LEAF.hashInto(source, offset, length, levels[0], index * Hash.BYTES);
    }

    void rehashAll() {
        for (int level = 1; level < levels.length; level++) {
            for (int index = 0; index < width(level); index++) {
                rehash(level, index);
            }
        }
    }

    /** Hashes each node above the changed leaves once. They come in rising order. */
    void rehashAbove(int[] changedLeaves) {
        int[] changed = changedLeaves.clone();
        int count = changed.length;
        for (int level = 1; level < levels.length; level++) {
            int parents = 0;
            for (int i = 0; i < count; i++) {
                int parent = changed[i] / 2;
                if (parents == 0 || changed[parents - 1] != parent) {
                    changed[parents++] = parent;
                    rehash(level, parent);
                }
            }
            count = parents;
        }
    }

    Hash root() {
        return leaves == 0 ? Hash.ZERO : Hash.at(levels[levels.length - 1], 0);
    }

    /** From one node up to the root. */
    MerklePath path(int fromLevel, int fromIndex) {
        var siblings = new ArrayList<Hash>(levels.length);
        for (int level = fromLevel, index = fromIndex; level < levels.length; level++, index /= 2) {
            if ((index ^ 1) < width(level)) {
                siblings.add(Hash.at(levels[level], (index ^ 1) * Hash.BYTES));
            }
        }
        return new MerklePath(siblings);
    }

    /** A copy of one level's hashes. Above the root, the root moves up unchanged like any lone node. */
    byte[] copyOfLevel(int level) {
        return levels[Math.min(level, levels.length - 1)].clone();
    }

    private void rehash(int level, int index) {
        int leftOffset = 2 * index * Hash.BYTES;
        if (2 * index + 1 < width(level - 1)) {
            Domain.INNER_NODE.hashInto(
                    levels[level - 1], leftOffset, 2 * Hash.BYTES, levels[level], index * Hash.BYTES);
        } else {
            System.arraycopy(levels[level - 1], leftOffset, levels[level], index * Hash.BYTES, Hash.BYTES);
        }
    }

    private int width(int level) {
        return ((leaves - 1) >> level) + 1;
    }
}
