package granary.execution.ledger.history;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleMultiPath;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.state.BlockRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The frontier of the append-only Merkle tree over all block records, which is all that is needed to extend it. It
 * holds the roots of the largest complete subtrees, one for each bit that is set in the size, largest first, and stays
 * under a kilobyte however long history grows.
 */
public record HistoryFrontier(long size, List<Hash> peaks) implements Encodable {
    public static final HistoryFrontier EMPTY = new HistoryFrontier(0, List.of());

    /** Names the complete subtree over {@code 2^level} records that ends with the record of {@code lastHeight}. */
    public record Subtree(int level, long lastHeight) {}

    /** A longer history, and the subtrees that its last record completed, by level. */
    public record Grown(HistoryFrontier frontier, List<Hash> completed) {}

    public HistoryFrontier {
        peaks = List.copyOf(peaks);
        MalformedException.require(size >= 0 && peaks.size() == Long.bitCount(size), "a frontier has the wrong peaks");
    }

    public static HistoryFrontier read(LayoutReader in) {
        long size = in.i64();
        return new HistoryFrontier(size, in.each(Long.bitCount(size), Hash::read));
    }

    /** The subtrees that are the peaks of a history of this size. */
    public static List<Subtree> peaksOf(long size) {
        var subtrees = new ArrayList<Subtree>();
        for (long end = size; end > 0; end &= end - 1) {
            subtrees.add(new Subtree(Long.numberOfTrailingZeros(end), end));
        }
        return subtrees.reversed();
    }

    public Grown append(BlockRecord record) {
        var grown = new ArrayList<>(peaks);
        var completed = new ArrayList<>(List.of(record.leaf()));
        for (long carry = size; carry % 2 == 1; carry /= 2) {
            completed.add(MerkleTree.join(grown.removeLast(), completed.getLast()));
        }
        grown.add(completed.getLast());
        return new Grown(new HistoryFrontier(size + 1, grown), List.copyOf(completed));
    }

    public Hash root() {
        return size == 0 ? Hash.ZERO : rootOfLast(peaks.size());
    }

    /** The peak at a level whose bit is set in the size. */
    public Hash peak(int level) {
        return peaks.get(Long.bitCount(size >>> level) - 1);
    }

    /** Whether the two have different hashes for a peak that they share. At equal sizes, that is any difference. */
    public boolean contradicts(HistoryFrontier other) {
        List<Subtree> theirs = peaksOf(other.size);
        return peaksOf(size).stream()
                .filter(theirs::contains)
                .anyMatch(shared -> !peak(shared.level()).equals(other.peak(shared.level())));
    }

    /** Returns the Merkle path from the record of that height to this frontier's root. */
    public MerklePath path(long height, Function<Subtree, Hash> completeSubtrees) {
        var siblings = new ArrayList<Hash>();
        for (int level = 0; 1L << level < size; level++) {
            long sibling = ((height - 1) >> level) ^ 1;
            if (sibling << level < size) {
                siblings.add(node(level, sibling, completeSubtrees));
            }
        }
        return new MerklePath(siblings);
    }

    /** Returns one Merkle proof for so many records, from that height on. */
    public MerkleMultiPath pathOfRun(long firstHeight, int records, Function<Subtree, Hash> completeSubtrees) {
        long[] indexes =
                LongStream.range(0, records).map(i -> firstHeight - 1 + i).toArray();
        return MerkleMultiPath.of(indexes, size, (level, index) -> node(level, index, completeSubtrees));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(size).each(peaks);
    }

    private Hash node(int level, long index, Function<Subtree, Hash> completeSubtrees) {
        long lastHeight = (index + 1) << level;
        return lastHeight <= size
                ? completeSubtrees.apply(new Subtree(level, lastHeight))
                : rootOfLast(Long.bitCount(size - (index << level)));
    }

    private Hash rootOfLast(int count) {
        Hash root = peaks.getLast();
        for (int i = peaks.size() - 2; i >= peaks.size() - count; i--) {
            root = MerkleTree.join(peaks.get(i), root);
        }
        return root;
    }
}
