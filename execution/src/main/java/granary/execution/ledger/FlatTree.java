package granary.execution.ledger;

import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A tree of {@link MerkleTree}'s shape with each level in one array, which can be changed without being rebuilt. */
final class FlatTree {
    /**
     * Changed nodes are gathered this many at a time, and then hashed. They are scattered over far more memory than the
     * caches hold, and a loop that only copies lets the processor wait for many of them at once.
     */
    private static final int CHUNK = 128;

    private static final int PAIR_BYTES = 2 * Hash.BYTES;

    /** Copies the bytes of one leaf. */
    interface Leaves {
        void copy(int index, byte[] target, int targetOffset);
    }

    private final int leaves;
    private final byte[][] levels;

    FlatTree(int leaves) {
        this.leaves = leaves;
        int height = leaves <= 1 ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
        levels = new byte[height + 1][];
        // Each level has room for whole pairs. What is hashed from a lone node and its blank is then overwritten.
        Arrays.setAll(levels, level -> new byte[Math.ceilDiv(width(level), 2) * PAIR_BYTES]);
    }

    /** Sets neighbouring leaves from bytes that lie back to back. The nodes above are stale until {@link #rehashAll}. */
    void setLeaves(int first, byte[] source, int leafBytes) {
        Domain.LEAF.hashEach(source.length / leafBytes, source, 0, leafBytes, levels[0], first * Hash.BYTES);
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
            Domain.INNER_NODE.hashEach(width(level - 1) / 2, levels[level - 1], 0, PAIR_BYTES, levels[level], 0);
            raiseLoneNode(level);
        }
    }

    /** Hashes the changed leaves, which come in rising order, and each node above them once. */
    EarlierNodes update(int[] changedLeaves, Leaves source, int leafBytes) {
        var earlier = new ArrayList<EarlierNodes.Level>(levels.length);
        var inputs = new byte[CHUNK * Math.max(leafBytes, PAIR_BYTES)];
        var hashes = new byte[CHUNK * Hash.BYTES];
        int[] changed = changedLeaves;
        for (int level = 0; level < levels.length; level++, changed = parentsOf(changed)) {
            var before = new byte[changed.length * Hash.BYTES];
            for (int from = 0; from < changed.length; from += CHUNK) {
                int count = Math.min(CHUNK, changed.length - from);
                gather(levels[level], Hash.BYTES, changed, from, count, before, from * Hash.BYTES);
                if (level == 0) {
                    for (int i = 0; i < count; i++) {
                        source.copy(changed[from + i], inputs, i * leafBytes);
                    }
                    Domain.LEAF.hashEach(count, inputs, 0, leafBytes, hashes, 0);
                } else {
                    gather(levels[level - 1], PAIR_BYTES, changed, from, count, inputs, 0);
                    Domain.INNER_NODE.hashEach(count, inputs, 0, PAIR_BYTES, hashes, 0);
                }
                scatter(hashes, changed, from, count, levels[level]);
            }
            raiseLoneNode(level);
            earlier.add(new EarlierNodes.Level(changed, before));
        }
        return new EarlierNodes(earlier);
    }

    Hash root() {
        return leaves == 0 ? Hash.ZERO : Hash.at(levels[levels.length - 1], 0);
    }

    /** From one node up to the root. */
    MerklePath path(int fromLevel, int fromIndex) {
        return pathBefore(List.of(), fromLevel, fromIndex);
    }

    /** The path as it was before the latest updates, of which the earliest comes first. */
    MerklePath pathBefore(List<EarlierNodes> updates, int fromLevel, int fromIndex) {
        var siblings = new ArrayList<Hash>(levels.length);
        for (int level = fromLevel, index = fromIndex; level < levels.length; level++, index /= 2) {
            if ((index ^ 1) < width(level)) {
                siblings.add(nodeBefore(updates, level, index ^ 1));
            }
        }
        return new MerklePath(siblings);
    }

    /** A copy of one level's hashes. Above the root, the root moves up unchanged like any lone node. */
    byte[] copyOfLevel(int level) {
        return Arrays.copyOf(levels[Math.min(level, levels.length - 1)], width(level) * Hash.BYTES);
    }

    private Hash nodeBefore(List<EarlierNodes> updates, int level, int index) {
        for (EarlierNodes update : updates) {
            Hash earlier = update.find(level, index);
            if (earlier != null) {
                return earlier;
            }
        }
        return Hash.at(levels[level], index * Hash.BYTES);
    }

    private void raiseLoneNode(int level) {
        if (level > 0 && width(level - 1) % 2 == 1) {
            int last = width(level) - 1;
            System.arraycopy(levels[level - 1], last * PAIR_BYTES, levels[level], last * Hash.BYTES, Hash.BYTES);
        }
    }

    private static void gather(
            byte[] level, int itemBytes, int[] indexes, int from, int count, byte[] out, int offset) {
        for (int i = 0; i < count; i++) {
            Words.copyHash(level, indexes[from + i] * itemBytes, out, offset + i * itemBytes);
            if (itemBytes == PAIR_BYTES) {
                Words.copyHash(
                        level, indexes[from + i] * itemBytes + Hash.BYTES, out, offset + i * itemBytes + Hash.BYTES);
            }
        }
    }

    private static void scatter(byte[] hashes, int[] indexes, int from, int count, byte[] level) {
        for (int i = 0; i < count; i++) {
            Words.copyHash(hashes, i * Hash.BYTES, level, indexes[from + i] * Hash.BYTES);
        }
    }

    private static int[] parentsOf(int[] nodes) {
        var parents = new int[nodes.length];
        int count = 0;
        int previous = -1;
        for (int node : nodes) {
            parents[count] = node / 2;
            count += node / 2 == previous ? 0 : 1;
            previous = node / 2;
        }
        return Arrays.copyOf(parents, count);
    }

    private int width(int level) {
        return ((leaves - 1) >> level) + 1;
    }
}
