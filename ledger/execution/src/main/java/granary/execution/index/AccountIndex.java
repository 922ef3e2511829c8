package granary.execution.index;

import granary.execution.index.store.AccountSegments;
import granary.execution.index.store.BlockAccounts;
import granary.execution.index.store.IndexTable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The index from an account to its entries, made of segments on disk and a buffer in memory for the blocks that no
 * segment covers yet. That buffer needs no log of its own, because a restart reads it back from the blocks' pages.
 */
final class AccountIndex {
    /** A segment is due after its number of blocks, or sooner once it has this many entries for each of that number. */
    private static final int ENTRIES_PER_BLOCK = 256;

    /** An immutable view for a task to search. The buffered blocks are in rising order, and all have entries. */
    record View(AccountSegments segments, List<BlockAccounts> buffered) {}

    /** The segments of some buffered blocks, and the heights that segments cover once these are written. */
    record Flush(Writes writes, HeightRanges segmented) {}

    private final AccountSegments segments;
    private final int segmentBlocks;
    private final NavigableMap<Long, BlockAccounts> buffered = new TreeMap<>();
    private HeightRanges segmented;
    private long bufferedEntries;

    /** The cached view, which is null once the buffer has changed. Readers ask far more often than blocks come. */
    private @Nullable View view;

    AccountIndex(Disk disk, int segmentBlocks, RandomGenerator random) {
        this.segmentBlocks = segmentBlocks;
        segmented = HeightRanges.storedAt(disk, IndexTable.SEGMENTED);
        byte[] stored = disk.get(IndexTable.SEED.key());
        if (stored == null && segmented.top() > 0) {
            throw new UnreadableDataException("the seed of the index of entries is missing");
        }
        long seed =
                stored == null ? random.nextLong() : UnreadableDataException.decodeStored(stored, LayoutReader::i64);
        if (stored == null) {
            disk.write(
                    new Writes()
                            .put(
                                    IndexTable.SEED.key(),
                                    new LayoutWriter().i64(seed).toArray()),
                    () -> {});
        }
        segments = new AccountSegments(seed);
    }

    /** The held heights that the buffer should have. */
    LongStream unsegmented(HeightRanges held) {
        return held.without(segmented);
    }

    /** A block that has been fetched again after damage may be in a segment already. */
    void add(BlockAccounts block) {
        if (segmented.has(block.height())) {
            return;
        }
        buffered.put(block.height(), block);
        bufferedEntries += block.entries();
        view = null;
    }

    long bufferedEntries() {
        return bufferedEntries;
    }

    boolean isFull() {
        return buffered.size() >= segmentBlocks || bufferedEntries >= (long) segmentBlocks * ENTRIES_PER_BLOCK;
    }

    View view() {
        if (view == null) {
            view = new View(
                    segments,
                    buffered.values().stream()
                            .filter(block -> block.entries() > 0)
                            .toList());
        }
        return view;
    }

    /**
     * Returns a task that makes a segment of each unbroken range of buffered heights. Segments then never overlap, in
     * whatever order holes are filled. Nothing may be added until {@link #flushed}.
     */
    Supplier<Flush> flush() {
        List<BlockAccounts> blocks = List.copyOf(buffered.values());
        HeightRanges before = segmented;
        return () -> {
            var writes = new Writes();
            var range = new ArrayList<BlockAccounts>();
            HeightRanges after = before;
            for (int at = 0; at < blocks.size(); at++) {
                BlockAccounts block = blocks.get(at);
                after = after.with(block.height());
                if (block.entries() > 0) {
                    range.add(block);
                }
                boolean endsRange =
                        at + 1 == blocks.size() || blocks.get(at + 1).height() > block.height() + 1;
                if (endsRange && !range.isEmpty()) {
                    segments.put(writes, range);
                    range.clear();
                }
            }
            return new Flush(writes.put(IndexTable.SEGMENTED.key(), after.encode()), after);
        };
    }

    /** Empties the buffer, now that tasks can find the flushed segments on disk. */
    void flushed(Flush flush) {
        segmented = flush.segmented;
        buffered.clear();
        bufferedEntries = 0;
        view = null;
    }
}
