package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerklePath;
import granary.protocol.register.LeafRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The Merkle tree of hashes over the register's leaves, in {@link MerkleTree}'s shape. It is changed in place, along
 * the changed paths only, and grows and shrinks at its right edge.
 */
final class RegisterTree {
    /**
     * Changed nodes are gathered this many at a time, and then hashed. They are scattered over far more memory than the
     * caches hold, and a loop that only copies lets the processor wait for many of them at once.
     */
    private static final int CHUNK = 128;

    /** A level is kept in segments of this many nodes, so that growing copies nothing. */
    private static final int SEGMENT = 512;

    private static final int PAIR_BYTES = 2 * Hash.BYTES;

    private final List<List<byte[]>> levels = new ArrayList<>();
    private int leaves;

    Hash root() {
        return node(heightOf(leaves), 0);
    }

    /**
     * Hashes the changed leaves, and each node above them once.
     *
     * @param changed the changed slots, in rising order. If the count changes, they include all new leaves, and the
     *     last
     */
    ReplacedNodes update(int count, int[] changed, LeafStore store) {
        grow(count);
        var earlier = new ArrayList<ReplacedNodes.Level>();
        var pairs = new byte[CHUNK * PAIR_BYTES];
        var hashes = new byte[CHUNK * Hash.BYTES];
        int[] nodes = changed;
        for (int level = 0; level <= heightOf(count); level++, nodes = parentsOf(nodes)) {
            var before = new byte[nodes.length * Hash.BYTES];
            for (int from = 0; from < nodes.length; from += CHUNK) {
                int some = Math.min(CHUNK, nodes.length - from);
                gather(level, nodes, from, some, before);
                if (level == 0) {
                    store.hash(nodes, from, some, hashes);
                } else {
                    gatherChildren(level, nodes, from, some, pairs);
                    HashDomain.INNER_NODE.hashEach(some, pairs, 0, PAIR_BYTES, hashes, 0);
                }
                scatter(level, nodes, from, some, hashes);
            }
            raiseLoneNode(level);
            earlier.add(new ReplacedNodes.Level(nodes, before));
        }
        return new ReplacedNodes(earlier);
    }

    /**
     * Returns the Merkle path from one node to the root as it was before these updates, when the tree had {@code count}
     * leaves. The updates are given earliest first.
     */
    MerklePath pathBefore(List<ReplacedNodes> updates, int count, LeafRange range) {
        var siblings = new ArrayList<Hash>();
        for (int level = range.level(), index = range.index(); level < heightOf(count); level++, index /= 2) {
            if ((index ^ 1) < width(count, level)) {
                siblings.add(nodeBefore(updates, level, index ^ 1));
            }
        }
        return new MerklePath(siblings);
    }

    /** Copies one level's hashes. Above the root, the root moves up unchanged like any lone node. */
    byte[] copyOfLevel(int level) {
        var copy = new byte[width(leaves, level) * Hash.BYTES];
        List<byte[]> segments = levels.get(Math.min(level, heightOf(leaves)));
        for (int done = 0; done < copy.length; done += SEGMENT * Hash.BYTES) {
            byte[] segment = segments.get(done / (SEGMENT * Hash.BYTES));
            System.arraycopy(segment, 0, copy, done, Math.min(segment.length, copy.length - done));
        }
        return copy;
    }

    /** No memory is freed when the tree shrinks, since earlier heights may still be proven from it. */
    private void grow(int count) {
        leaves = count;
        for (int level = 0; level <= heightOf(count); level++) {
            if (level == levels.size()) {
                levels.add(new ArrayList<>());
            }
            List<byte[]> segments = levels.get(level);
            while (segments.size() * SEGMENT < width(count, level)) {
                segments.add(new byte[SEGMENT * Hash.BYTES]);
            }
        }
    }

    private Hash nodeBefore(List<ReplacedNodes> updates, int level, int index) {
        for (ReplacedNodes update : updates) {
            Hash earlier = update.find(level, index);
            if (earlier != null) {
                return earlier;
            }
        }
        return node(level, index);
    }

    private Hash node(int level, int index) {
        return Hash.at(segmentOf(levels.get(level), index), offsetOf(index));
    }

    /** This overwrites what was hashed from a lone node and whatever lay beside it. */
    private void raiseLoneNode(int level) {
        if (level > 0 && width(leaves, level - 1) % 2 == 1) {
            int last = width(leaves, level) - 1;
            node(level - 1, 2 * last).copyTo(segmentOf(levels.get(level), last), offsetOf(last));
        }
    }

    private void gather(int level, int[] nodes, int from, int count, byte[] out) {
        List<byte[]> segments = levels.get(level);
        for (int i = from; i < from + count; i++) {
            HashCopier.copyHash(segmentOf(segments, nodes[i]), offsetOf(nodes[i]), out, i * Hash.BYTES);
        }
    }

    private void gatherChildren(int level, int[] nodes, int from, int count, byte[] out) {
        List<byte[]> segments = levels.get(level - 1);
        for (int i = 0; i < count; i++) {
            int left = 2 * nodes[from + i];
            byte[] segment = segmentOf(segments, left);
            HashCopier.copyHash(segment, offsetOf(left), out, i * PAIR_BYTES);
            HashCopier.copyHash(segment, offsetOf(left) + Hash.BYTES, out, i * PAIR_BYTES + Hash.BYTES);
        }
    }

    private void scatter(int level, int[] nodes, int from, int count, byte[] hashes) {
        List<byte[]> segments = levels.get(level);
        for (int i = 0; i < count; i++) {
            int node = nodes[from + i];
            HashCopier.copyHash(hashes, i * Hash.BYTES, segmentOf(segments, node), offsetOf(node));
        }
    }

    private static byte[] segmentOf(List<byte[]> segments, int index) {
        return segments.get(index / SEGMENT);
    }

    private static int offsetOf(int index) {
        return index % SEGMENT * Hash.BYTES;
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

    private static int heightOf(int leaves) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
    }

    private static int width(int leaves, int level) {
        return ((leaves - 1) >> level) + 1;
    }
}
