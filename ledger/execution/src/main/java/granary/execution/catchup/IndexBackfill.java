package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.StoredBlocks;
import granary.execution.index.EntryIndex;
import granary.execution.index.store.BlockAccounts;
import granary.execution.index.store.EntrySlice;
import granary.execution.index.store.StoredSlice;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.message.ChunkQuery;
import granary.protocol.state.BlockRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Fills the index's holes from other indexers, newest first, a stretch of blocks at a time. The archive has every
 * block's record by now, and each record authenticates its block's entries. An indexer sends as much of a request as it
 * holds, so two whose holes differ can fill each other's; what is still missing is asked for again.
 */
final class IndexBackfill {
    /** The old blocks whose entries are fetched together. */
    private static final int BLOCKS_PER_STRETCH = 256;

    private final Archive archive;
    private final EntryIndex index;
    private final ChunkFetcher fetcher;

    private final Consumer<List<BlockRecord>> stretchFilled;

    /** The blocks of which only some slices are stored, by height. Each has a download running, so there are few. */
    private final Map<Long, BlockAccounts> begun = new TreeMap<>();

    /** The callback is given the records of each completed stretch. */
    IndexBackfill(Archive archive, EntryIndex index, ChunkFetcher fetcher, Consumer<List<BlockRecord>> stretchFilled) {
        this.stretchFilled = stretchFilled;
        this.archive = archive;
        this.index = index;
        this.fetcher = fetcher;
    }

    /** Calls back once nothing is missing at or below this height, which the ledger has reached. */
    void fillThrough(long height, Runnable done) {
        long last = index.held().highestMissing(height);
        if (last == 0) {
            done.run();
            return;
        }
        long first = Math.max(1, last - BLOCKS_PER_STRETCH + 1);
        StoredBlocks blocks = archive.blocks();
        var records = new ArrayList<BlockRecord>();
        Runnable fill = fetcher.unlessReset(() -> DownloadQueue.run(plan(records), () -> {
            if (index.held().highestMissing(last) < first) {
                stretchFilled.accept(records);
            }
            fillThrough(height, done);
        }));
        archive.query(() -> blocks.records(first, last), read -> {
            records.addAll(read);
            index.hold(
                    read.stream()
                            .filter(record -> record.entries() == 0)
                            .map(BlockAccounts::new)
                            .toList(),
                    fill);
        });
    }

    /** Small blocks are asked for in runs of about a slice in all, and large ones a slice at a time. */
    private List<DownloadQueue.Download> plan(List<BlockRecord> records) {
        begun.clear();
        var runs = new ArrayList<List<BlockRecord>>();
        long room = -1;
        for (BlockRecord record : records) {
            if (!index.held().has(record.height())) {
                if (record.entries() > room) {
                    runs.add(new ArrayList<>());
                    room = EntrySlice.MAX_ENTRIES;
                }
                runs.getLast().add(record);
                room -= record.entries();
            } else if (record.entries() > 0) {
                room = -1;
            }
        }
        return runs.stream()
                .flatMap(run ->
                        IntStream.range(0, EntrySlice.countIn(run.getFirst())).mapToObj(slice -> download(run, slice)))
                .toList();
    }

    private DownloadQueue.Download download(List<BlockRecord> run, int slice) {
        var wanted =
                new ChunkQuery.Entries(run.getFirst().height(), run.getLast().height(), slice);
        return stored -> fetcher.fetch(
                wanted,
                answer -> check(answer, run, slice),
                slices -> index.store(
                        slices,
                        fetcher.unlessReset(() -> index.hold(completedBy(slices, run), fetcher.unlessReset(stored)))));
    }

    private List<BlockAccounts> completedBy(List<StoredSlice> slices, List<BlockRecord> run) {
        var completed = new ArrayList<BlockAccounts>();
        Iterator<BlockRecord> records = run.iterator();
        for (StoredSlice slice : slices) {
            BlockRecord record = skipTo(slice.height(), records);
            BlockAccounts block = begun.computeIfAbsent(slice.height(), _ -> new BlockAccounts(record));
            block.add(slice);
            if (block.isComplete()) {
                completed.add(block);
                begun.remove(slice.height());
            }
        }
        return completed;
    }

    private static List<StoredSlice> check(byte[] answer, List<BlockRecord> run, int number) {
        var slices = new ArrayList<StoredSlice>();
        var in = new LayoutReader(answer);
        Iterator<BlockRecord> records = run.iterator();
        do {
            EntrySlice slice = EntrySlice.read(in);
            MalformedException.require(slice.number() == number, "another slice was asked for");
            slices.add(slice.checkedAgainst(skipTo(slice.height(), records)));
        } while (in.remaining() > 0);
        return slices;
    }

    private static BlockRecord skipTo(long height, Iterator<BlockRecord> records) {
        while (records.hasNext()) {
            BlockRecord record = records.next();
            if (record.height() == height) {
                return record;
            }
        }
        throw new MalformedException("other blocks were asked for");
    }
}
