package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.StoredBlocks;
import granary.execution.index.EntryIndex;
import granary.execution.index.Slice;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.message.Wanted;
import granary.protocol.port.Writes;
import granary.protocol.state.BlockRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Fills the index's holes from other keepers, newest first, a stretch of blocks at a time. The archive has every block's
 * record by now, and each record vouches for its block's entries. A keeper sends as much of a request as it holds, so two
 * whose holes differ can fill each other's; what is still missing is asked for again.
 */
final class IndexBackfill {
    private static final int BLOCKS_PER_STRETCH = 256;

    private record Checked(List<Long> heights, Writes writes) {}

    private final Archive archive;
    private final EntryIndex index;
    private final ChunkFetcher fetcher;

    /** By height, how many slices of the stretch are not stored yet. */
    private final Map<Long, Integer> unstored = new TreeMap<>();

    IndexBackfill(Archive archive, EntryIndex index, ChunkFetcher fetcher) {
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
        Runnable fill = fetcher.unlessReset(() -> Downloads.run(plan(records), () -> fillThrough(height, done)));
        archive.consult(() -> blocks.records(first, last), read -> {
            records.addAll(read);
            fill.run();
        });
    }

    /** Small blocks are asked for in runs of about a slice in all, and large ones a slice at a time. */
    private List<Downloads.Download> plan(List<BlockRecord> records) {
        index.hold(records.stream()
                .filter(record -> record.entries() == 0)
                .map(BlockRecord::height)
                .toList());
        unstored.clear();
        var runs = new ArrayList<List<BlockRecord>>();
        long room = -1;
        for (BlockRecord record : records) {
            if (!index.held().has(record.height())) {
                if (record.entries() > room) {
                    runs.add(new ArrayList<>());
                    room = Slice.MAX_ENTRIES;
                }
                runs.getLast().add(record);
                room -= record.entries();
                unstored.put(record.height(), Slice.countIn(record));
            } else if (record.entries() > 0) {
                room = -1;
            }
        }
        return runs.stream()
                .flatMap(run ->
                        IntStream.range(0, Slice.countIn(run.getFirst())).mapToObj(slice -> download(run, slice)))
                .toList();
    }

    private Downloads.Download download(List<BlockRecord> run, int slice) {
        var wanted = new Wanted.Entries(run.getFirst().height(), run.getLast().height(), slice);
        return stored -> fetcher.fetch(
                wanted,
                answer -> check(answer, run, slice),
                checked -> index.store(checked.writes, fetcher.unlessReset(() -> {
                    index.hold(checked.heights.stream()
                            .filter(height -> unstored.merge(height, -1, Integer::sum) == 0)
                            .toList());
                    stored.run();
                })));
    }

    private static Checked check(byte[] answer, List<BlockRecord> run, int number) {
        var checked = new Checked(new ArrayList<>(), new Writes());
        var in = new Reader(answer);
        Iterator<BlockRecord> records = run.iterator();
        do {
            Slice slice = Slice.read(in);
            MalformedException.require(slice.number() == number, "another slice was asked for");
            checked.writes.append(slice.writesIfPartOf(skipTo(slice.height(), records)));
            checked.heights.add(slice.height());
        } while (in.remaining() > 0);
        return checked;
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
