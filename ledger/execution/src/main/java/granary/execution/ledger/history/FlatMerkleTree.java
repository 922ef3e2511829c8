package granary.execution.ledger.history;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerklePath;
import granary.protocol.port.Parallel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A Merkle tree of {@link MerkleTree}'s shape with each level in one array, for one block's results or entries. */
final class FlatMerkleTree {

    private static final int PAIR_BYTES = 2 * Hash.BYTES;

    /** Each subtree of this level is hashed as one part, while it is in one core's cache. */
    private static final int PART_LEVEL = 11;

    private final int leaves;
    private final byte[][] levels;

    /** Writes the hashes of the leaves in a range to their places among all the leaves' hashes. */
    private interface LeafHasher {
        void hash(int first, int end, byte[] hashes);
    }

    private FlatMerkleTree(int leaves, LeafHasher hasher, Parallel parallel) {
        this.leaves = leaves;
        int height = leaves <= 1 ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
        levels = new byte[height + 1][];
        // Each level has room for whole pairs. What is hashed from a lone node and its blank is then overwritten.
        Arrays.setAll(levels, level -> new byte[Math.ceilDiv(width(level), 2) * PAIR_BYTES]);
        parallel.forLeaves(leaves).forEach(width(PART_LEVEL), part -> {
            int first = part << PART_LEVEL;
            int end = Math.min(leaves, first + (1 << PART_LEVEL));
            hasher.hash(first, end, levels[0]);
            for (int level = 1; level <= Math.min(PART_LEVEL, height); level++) {
                hashNodes(level, first >> level, ((end - 1) >> level) + 1);
            }
        });
        for (int level = PART_LEVEL + 1; level <= height; level++) {
            hashNodes(level, 0, width(level));
        }
    }

    /** Builds the tree over values of one length that lie back to back. */
    static FlatMerkleTree ofValues(byte[] values, int valueBytes, Parallel parallel) {
        return new FlatMerkleTree(
                values.length / valueBytes,
                (first, end, hashes) -> HashDomain.LEAF.hashEach(
                        end - first, values, first * valueBytes, valueBytes, hashes, first * Hash.BYTES),
                parallel);
    }

    /** Builds the tree over leaves whose hashes lie back to back. They are copied. */
    static FlatMerkleTree ofHashes(byte[] given, Parallel parallel) {
        return new FlatMerkleTree(
                given.length / Hash.BYTES,
                (first, end, hashes) -> System.arraycopy(
                        given, first * Hash.BYTES, hashes, first * Hash.BYTES, (end - first) * Hash.BYTES),
                parallel);
    }

    Hash leaf(int index) {
        return Hash.at(levels[0], index * Hash.BYTES);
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

    /** Returns the paths from several leaves. Neighbours' paths share their hashes, which are most of a path's memory. */
    List<MerklePath> paths(List<Integer> fromLeaves) {
        var paths = new ArrayList<MerklePath>(fromLeaves.size());
        var latest = new Hash[levels.length];
        var siblings = new Hash[levels.length];
        int before = -1;
        for (int leaf : fromLeaves) {
            int count = 0;
            for (int level = 0; level < levels.length; level++) {
                int sibling = (leaf >> level) ^ 1;
                if (sibling < width(level)) {
                    if (leaf >> level != before >> level) {
                        latest[level] = Hash.at(levels[level], sibling * Hash.BYTES);
                    }
                    siblings[count++] = latest[level];
                }
            }
            paths.add(new MerklePath(List.of(Arrays.copyOf(siblings, count))));
            before = leaf;
        }
        return paths;
    }

    /** Copies one level's hashes. Above the root, the root moves up unchanged like any lone node. */
    byte[] copyOfLevel(int level) {
        return Arrays.copyOf(levels[Math.min(level, levels.length - 1)], width(level) * Hash.BYTES);
    }

    private void hashNodes(int level, int first, int end) {
        int paired = Math.min(end, width(level - 1) / 2);
        HashDomain.INNER_NODE.hashEach(
                paired - first, levels[level - 1], first * PAIR_BYTES, PAIR_BYTES, levels[level], first * Hash.BYTES);
        if (paired < end) {
            // A lone node moves up unchanged.
            System.arraycopy(levels[level - 1], paired * PAIR_BYTES, levels[level], paired * Hash.BYTES, Hash.BYTES);
        }
    }

    private int width(int level) {
        return ((leaves - 1) >> level) + 1;
    }
}
