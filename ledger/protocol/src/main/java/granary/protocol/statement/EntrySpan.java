package granary.protocol.statement;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleMultiPath;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.PackedEntries;
import granary.protocol.state.Seal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * All the ledger's entries from one place on, of every member and asset, with the records of their blocks. The records
 * are consecutive and count their entries, so none can be left out unnoticed.
 *
 * @param blocks the records from the height of {@code from} on, including those with no entries
 * @param path proves the records in the seal's history
 * @param slices those of the blocks in order, starting with the one in which {@code from} lies. Only the last block may lack some
 */
public record EntrySpan(EntryPlace from, List<BlockRecord> blocks, MerkleMultiPath path, List<Slice> slices, Seal seal)
        implements Encodable {
    /** The entries of a slice, unless it is its block's last. */
    public static final int SLICE_ENTRIES = 4096;

    /** A span ends with the slice that brings its entries to this size, which is about 8,000 of them. */
    public static final int FULL_BYTES = 3 << 19;

    /** A span also ends with this many blocks. */
    public static final int FULL_BLOCKS = 4096;

    /** The entries under one node of their block's tree, with the path from that node to the root. */
    public record Slice(PackedEntries entries, MerklePath path) implements Encodable {
        static Slice read(LayoutReader in) {
            return new Slice(new PackedEntries(Bytes.wrap(in.sized())), MerklePath.read(in));
        }

        @Override
        public void write(LayoutWriter out) {
            out.sized(entries.bytes().array()).put(path);
        }
    }

    /** A slice, with the block and the number that its turn in the span gives it. */
    record Placed(BlockRecord block, int number, Slice slice) {
        int firstIndex() {
            return number * SLICE_ENTRIES;
        }

        boolean isInBlock() {
            byte[] hashes = slice.entries.hashes();
            Hash root = new MerkleTree(new LayoutReader(hashes).each(slice.entries.count(), Hash::read)).root();
            return slice.entries.count() == Math.min(SLICE_ENTRIES, block.entries() - firstIndex())
                    && slice.path.proves(root, number, slicesIn(block), block.entriesRoot());
        }
    }

    public EntrySpan {
        blocks = List.copyOf(blocks);
        slices = List.copyOf(slices);
        MalformedException.require(
                blocks.size() <= FULL_BLOCKS && bytesOf(slices.subList(0, Math.max(0, slices.size() - 1))) < FULL_BYTES,
                "a span is too long");
    }

    public static EntrySpan read(LayoutReader in) {
        return new EntrySpan(
                EntryPlace.read(in),
                in.each(in.u16(), BlockRecord::read),
                MerkleMultiPath.read(in),
                in.each(in.u16(), Slice::read),
                Seal.read(in));
    }

    /** Returns the numbers of the block's slices that a span from that place must have, until it is full. */
    public static int[] slicesDue(EntryPlace from, BlockRecord block) {
        return IntStream.range(firstSlice(from, block), slicesIn(block)).toArray();
    }

    /** Whether the blocks are those from the first place on, and each slice is the one whose turn it is. */
    public boolean isInHistory() {
        long[] indexes = LongStream.range(0, blocks.size())
                .map(i -> from.height() - 1 + i)
                .toArray();
        List<Placed> placed = placed();
        return path.proves(
                        indexes,
                        blocks.stream().map(BlockRecord::leaf).toList(),
                        seal.height(),
                        seal.state().historyRoot())
                && placed.size() == slices.size()
                && placed.stream().allMatch(Placed::isInBlock);
    }

    /** Whether it is as long as it must be, so that an indexer cannot slow a reader with short ones. */
    public boolean isFull() {
        return bytesOf(slices) >= FULL_BYTES || next().height() - from.height() == FULL_BLOCKS || !hasMore();
    }

    /** Returns the first place that the span does not cover. */
    public EntryPlace next() {
        int left = slices.size();
        for (BlockRecord block : blocks) {
            int first = firstSlice(from, block);
            if (first + left < slicesIn(block)) {
                return new EntryPlace(block.height(), (first + left) * SLICE_ENTRIES);
            }
            left -= Math.max(0, slicesIn(block) - first);
        }
        return blocks.isEmpty() ? from : new EntryPlace(blocks.getLast().height() + 1, 0);
    }

    /** Whether the span stops before the end of the seal's block. */
    public boolean hasMore() {
        return next().height() <= seal.height();
    }

    /** Returns the accounts of all the slices' entries, each once and in rising order. */
    public List<Long> accounts() {
        return slices.stream()
                .map(Slice::entries)
                .flatMapToLong(entries -> IntStream.range(0, entries.count()).mapToLong(entries::account))
                .sorted()
                .distinct()
                .boxed()
                .toList();
    }

    public EntrySpan under(Seal same) {
        return new EntrySpan(from, blocks, path, slices, same);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(from).u16(blocks.size()).each(blocks).put(path);
        out.u16(slices.size()).each(slices).put(seal);
    }

    List<Placed> placed() {
        var placed = new ArrayList<Placed>();
        for (BlockRecord block : blocks) {
            for (int number = firstSlice(from, block);
                    number < slicesIn(block) && placed.size() < slices.size();
                    number++) {
                placed.add(new Placed(block, number, slices.get(placed.size())));
            }
        }
        return placed;
    }

    private static int firstSlice(EntryPlace from, BlockRecord block) {
        return block.height() == from.height() ? from.index() / SLICE_ENTRIES : 0;
    }

    private static int slicesIn(BlockRecord block) {
        return Math.ceilDiv(block.entries(), SLICE_ENTRIES);
    }

    private static long bytesOf(List<Slice> slices) {
        return slices.stream()
                .mapToLong(slice -> slice.entries.bytes().length())
                .sum();
    }
}
