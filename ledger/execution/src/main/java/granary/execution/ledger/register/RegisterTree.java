package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleMultiPath;
import granary.protocol.crypto.MerklePath;
import granary.protocol.port.Parallel;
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
     * caches hold, and a loop that only reads lets the processor wait for many of them at once.
     */
    private static final int CHUNK = 128;

    /**
     * A level is kept in segments of this many nodes, so that growing copies little. Each use of an array reads its length,
     * so smaller segments would double the cache misses.
     */
    private static final int SEGMENT = 1 << 14;

    private static final int PAIR_BYTES = 2 * Hash.BYTES;

    private final List<byte[][]> levels = new ArrayList<>();

    private int leaves;

    /** This field is never read. It keeps the compiler from leaving out {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    Hash root() {
        return node(heightOf(leaves), 0);
    }

    /**
     * Stores the hashes of the changed leaves, and hashes each node above them once.
     *
     * @param ranges the changed leaves, in rising ranges that share no page. If the count changes, they include all new leaves, and
     *     the last. Their hashes are overwritten
     */
    ReplacedNodes update(int count, List<ChangedNodes> ranges, Parallel parallel) {
        grow(count);
        int aboveRoot = heightOf(count) + 1;
        int shared = Math.min(LeafRange.MAX_LEVEL, aboveRoot);
        var earlier = new ArrayList<ReplacedNodes.Part>();
        ranges.forEach(_ -> earlier.add(new ReplacedNodes.Part(0, new ArrayList<>())));
        earlier.add(new ReplacedNodes.Part(shared, new ArrayList<>()));
        var pageRoots = new ChangedNodes[ranges.size()];
        parallel.forEach(
                ranges.size(), range -> pageRoots[range] = raise(ranges.get(range), shared, earlier.get(range)));
        var _ = raise(ChangedNodes.join(List.of(pageRoots)), aboveRoot, earlier.getLast());
        return new ReplacedNodes(earlier);
    }

    /** Stores these nodes and those above them that lie below a level, and returns the new nodes of that level. */
    private ChangedNodes raise(ChangedNodes changed, int untilLevel, ReplacedNodes.Part earlier) {
        var pairs = new byte[CHUNK * PAIR_BYTES];
        int[] nodes = changed.indexes();
        byte[] hashes = changed.hashes();
        int touched = 0;
        for (int level = earlier.firstLevel(); level < untilLevel && nodes.length > 0; level++) {
            byte[][] segments = levels.get(level);
            int[] parents = parentsOf(nodes);
            var before = new byte[nodes.length * Hash.BYTES];
            for (int from = 0, stored = 0; from < parents.length; from += CHUNK) {
                int some = Math.min(CHUNK, parents.length - from);
                touched += prefetch(segments, parents, from, some);
                stored = store(segments, nodes, stored, 2 * parents[from + some - 1] + 1, hashes, before);
                gatherChildren(segments, parents, from, some, pairs);
                HashDomain.INNER_NODE.hashEach(some, pairs, 0, PAIR_BYTES, hashes, from * Hash.BYTES);
            }
            int last = nodes[nodes.length - 1];
            if (last % 2 == 0 && last == width(leaves, level) - 1) {
                // A lone node moves up unchanged. This overwrites what was hashed from it and whatever lay beside it.
                node(level, last).copyTo(hashes, (parents.length - 1) * Hash.BYTES);
            }
            earlier.levels().add(new ChangedNodes(nodes, before));
            nodes = parents;
        }
        prefetched = touched;
        return new ChangedNodes(nodes, hashes);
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

    /** Does the same for many leaves, whose slots must rise. */
    MerkleMultiPath pathBefore(List<ReplacedNodes> updates, int count, int[] slots) {
        return MerkleMultiPath.of(
                Arrays.stream(slots).asLongStream().toArray(),
                count,
                (level, index) -> nodeBefore(updates, level, (int) index));
    }

    /** Copies one level's hashes. Above the root, the root moves up unchanged like any lone node. */
    byte[] copyOfLevel(int level) {
        var copy = new byte[width(leaves, level) * Hash.BYTES];
        byte[][] segments = levels.get(Math.min(level, heightOf(leaves)));
        for (int done = 0; done < copy.length; done += SEGMENT * Hash.BYTES) {
            byte[] segment = segments[done / (SEGMENT * Hash.BYTES)];
            System.arraycopy(segment, 0, copy, done, Math.min(segment.length, copy.length - done));
        }
        return copy;
    }

    /** No memory is freed when the tree shrinks, since earlier heights may still be proven from it. */
    private void grow(int count) {
        leaves = count;
        for (int level = 0; level <= heightOf(count); level++) {
            if (level == levels.size()) {
                levels.add(new byte[][] {new byte[PAIR_BYTES]});
            }
            levels.set(level, withRoomFor(width(count, level), levels.get(level)));
        }
    }

    /** The first segment doubles until it has its full size, so that a small tree stays small. */
    private static byte[][] withRoomFor(int nodes, byte[][] segments) {
        while (segments[0].length < Math.min(nodes, SEGMENT) * Hash.BYTES) {
            segments[0] = Arrays.copyOf(segments[0], 2 * segments[0].length);
        }
        int needed = Math.ceilDiv(nodes, SEGMENT);
        if (needed <= segments.length) {
            return segments;
        }
        var more = new byte[needed][];
        Arrays.setAll(more, i -> i < segments.length ? segments[i] : new byte[SEGMENT * Hash.BYTES]);
        return more;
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

    private static int prefetch(byte[][] segments, int[] parents, int from, int count) {
        int sum = 0;
        for (int i = from; i < from + count; i++) {
            int left = 2 * parents[i];
            byte[] segment = segmentOf(segments, left);
            sum += segment[offsetOf(left)] + segment[offsetOf(left) + PAIR_BYTES - 1];
        }
        return sum;
    }

    /** Saves and replaces the changed nodes from one of them on, up to that index. Returns how many are done then. */
    private static int store(byte[][] segments, int[] nodes, int from, int lastIndex, byte[] hashes, byte[] before) {
        int i = from;
        for (; i < nodes.length && nodes[i] <= lastIndex; i++) {
            byte[] segment = segmentOf(segments, nodes[i]);
            HashCopier.copyHash(segment, offsetOf(nodes[i]), before, i * Hash.BYTES);
            HashCopier.copyHash(hashes, i * Hash.BYTES, segment, offsetOf(nodes[i]));
        }
        return i;
    }

    private static void gatherChildren(byte[][] segments, int[] parents, int from, int count, byte[] pairs) {
        for (int i = 0; i < count; i++) {
            int left = 2 * parents[from + i];
            System.arraycopy(segmentOf(segments, left), offsetOf(left), pairs, i * PAIR_BYTES, PAIR_BYTES);
        }
    }

    private static byte[] segmentOf(byte[][] segments, int index) {
        return segments[index / SEGMENT];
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
