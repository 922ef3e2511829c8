package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * The right edge of an append-only {@link MerkleTree}, which commits to all its leaves and is enough to extend it. It
 * holds the roots of the largest complete subtrees, one for each bit that is set in the size, largest first.
 */
public record MerkleFrontier(long size, List<Hash> peaks) implements Encodable {
    public static final MerkleFrontier EMPTY = new MerkleFrontier(0, List.of());

    /** Names the complete subtree over the {@code 2^level} leaves just before index {@code end}. */
    public record Subtree(int level, long end) {}

    /** Hears of the subtrees that an append completes. */
    public interface Listener {
        Listener NONE = (_, _) -> {};

        void completed(Subtree subtree, Hash root);
    }

    public MerkleFrontier {
        peaks = List.copyOf(peaks);
        MalformedException.require(size >= 0 && peaks.size() == Long.bitCount(size), "a frontier has the wrong peaks");
    }

    public static MerkleFrontier read(LayoutReader in) {
        long size = in.i64();
        return new MerkleFrontier(size, in.each(Long.bitCount(size), Hash::read));
    }

    /** Returns the fewest complete subtrees that cover the leaves from one index up to another. From 0 they are the peaks. */
    public static List<Subtree> cover(long from, long end) {
        var subtrees = new ArrayList<Subtree>();
        for (long at = from; at < end; at = subtrees.getLast().end) {
            int level = Long.numberOfTrailingZeros(at | Long.highestOneBit(end - at));
            subtrees.add(new Subtree(level, at + (1L << level)));
        }
        return subtrees;
    }

    /**
     * Appends leaves whose hashes lie back to back.
     *
     * @param lowestLevel the listener hears only of subtrees of this level and above, which must be above 0
     */
    public MerkleFrontier withLeaves(byte[] hashes, int lowestLevel, Listener listener) {
        return with(0, hashes, lowestLevel, listener);
    }

    /** Appends a complete subtree that begins where this tree ends. */
    public MerkleFrontier withSubtree(Subtree subtree, Hash root) {
        if (subtree.end - (1L << subtree.level) != size || Long.numberOfTrailingZeros(size) < subtree.level) {
            throw new IllegalArgumentException(subtree + " does not follow " + size + " leaves");
        }
        return with(subtree.level, root.encode(), Long.SIZE, Listener.NONE);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(size).each(peaks);
    }

    /** Works a level at a time, so that each level's pairs are hashed together. */
    private MerkleFrontier with(int firstLevel, byte[] hashes, int lowestLevel, Listener listener) {
        int count = hashes.length / Hash.BYTES;
        long grownSize = size + ((long) count << firstLevel);
        var higher = new ArrayList<>(peaks);
        var lowerFirst = new ArrayList<Hash>();
        // A row keeps its first place free, for the peak that its first node may have to be paired with.
        var row = new byte[Hash.BYTES + hashes.length];
        System.arraycopy(hashes, 0, row, Hash.BYTES, hashes.length);
        for (int level = firstLevel; count > 0; level++) {
            long first = size >>> level;
            for (int node = 1; level >= lowestLevel && node <= count; node++) {
                listener.completed(new Subtree(level, (first + node) << level), Hash.at(row, node * Hash.BYTES));
            }
            int start = first % 2 == 1 ? 0 : 1;
            if (start == 0) {
                higher.removeLast().copyTo(row, 0);
            }
            int nodes = count + 1 - start;
            if (nodes % 2 == 1) {
                lowerFirst.add(Hash.at(row, count * Hash.BYTES));
            }
            count = nodes / 2;
            var above = new byte[(1 + count) * Hash.BYTES];
            HashDomain.INNER_NODE.hashEach(count, row, start * Hash.BYTES, 2 * Hash.BYTES, above, Hash.BYTES);
            row = above;
        }
        higher.addAll(lowerFirst.reversed());
        return new MerkleFrontier(grownSize, higher);
    }
}
