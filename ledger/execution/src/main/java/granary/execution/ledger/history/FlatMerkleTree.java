package granary.execution.ledger.history;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerklePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A Merkle tree of {@link MerkleTree}'s shape with each level in one array, for one block's results or entries. */
public final class FlatMerkleTree {
    private static final int PAIR_BYTES = 2 * Hash.BYTES;

    private final int leaves;
    private final byte[][] levels;

    /** Takes the leaves a few at a time, and hashes each node as soon as it has both its children. */
    public static final class Builder {
        private byte[][] levels = {};
        private int room;
        private int leaves;

        public Builder(int expectedLeaves) {
            resize(expectedLeaves);
        }

        /** Adds values of one length that lie back to back. */
        public Builder addValues(byte[] values, int valueBytes) {
            int count = values.length / valueBytes;
            HashDomain.LEAF.hashEach(count, values, 0, valueBytes, leavesUntil(leaves + count), leaves * Hash.BYTES);
            return raise(leaves + count);
        }

        /** Adds leaves until it has so many. The array has the hashes of all of them, back to back. */
        public Builder addHashesUntil(int end, byte[] hashes) {
            int start = leaves * Hash.BYTES;
            System.arraycopy(hashes, start, leavesUntil(end), start, end * Hash.BYTES - start);
            return raise(end);
        }

        public FlatMerkleTree build() {
            // A tree is kept for a while, and its memory is counted by its leaves.
            if (room > leaves + leaves / 8) {
                resize(leaves);
            }
            int height = heightOf(leaves);
            for (int level = 1; level <= height; level++) {
                int last = leaves >> level;
                if (2 * last + 1 < width(leaves, level - 1)) {
                    hashNodes(level, last, last + 1);
                } else if (last < width(leaves, level)) {
                    // A lone node moves up unchanged.
                    System.arraycopy(
                            levels[level - 1], last * PAIR_BYTES, levels[level], last * Hash.BYTES, Hash.BYTES);
                }
            }
            return new FlatMerkleTree(leaves, Arrays.copyOf(levels, height + 1));
        }

        private byte[] leavesUntil(int end) {
            if (end > room) {
                resize(end + leaves / 4);
            }
            return levels[0];
        }

        private Builder raise(int end) {
            for (int level = 1; end >> level > leaves >> level; level++) {
                hashNodes(level, leaves >> level, end >> level);
            }
            leaves = end;
            return this;
        }

        private void hashNodes(int level, int first, int end) {
            HashDomain.INNER_NODE.hashEach(
                    end - first, levels[level - 1], first * PAIR_BYTES, PAIR_BYTES, levels[level], first * Hash.BYTES);
        }

        private void resize(int mostLeaves) {
            byte[][] before = levels;
            room = mostLeaves;
            levels = new byte[heightOf(room) + 1][];
            for (int level = 0; level < levels.length; level++) {
                int bytes = width(room, level) * Hash.BYTES;
                levels[level] = level < before.length ? Arrays.copyOf(before[level], bytes) : new byte[bytes];
            }
        }
    }

    private FlatMerkleTree(int leaves, byte[][] levels) {
        this.leaves = leaves;
        this.levels = levels;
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

    private int width(int level) {
        return width(leaves, level);
    }

    private static int width(int leaves, int level) {
        return ((leaves - 1) >> level) + 1;
    }

    private static int heightOf(int leaves) {
        return leaves <= 1 ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
    }
}
