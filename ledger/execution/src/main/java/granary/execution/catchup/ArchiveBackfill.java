package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.ArchiveGap;
import granary.execution.archive.ArchiveGaps;
import granary.execution.archive.IdIndex;
import granary.execution.archive.StoredBlocks;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultTree;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.message.ChunkQuery;
import granary.protocol.port.Writes;
import granary.protocol.register.KeyLogHead;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Backfills the block records, results and uses of payment keys that a snapshot skipped, newest first, a stretch of blocks at a time.
 *
 * <p>It always has one trusted frontier of the history tree. A peer offers an earlier frontier and the records between,
 * and they are accepted if appending the records to that frontier gives the trusted one. The earlier frontier is then
 * trusted in turn, and each record's root authenticates its block's results. It must agree with the blocks that
 * the node has run, since a node that lags compares no root with its peers.
 */
final class ArchiveBackfill {
    /** The old blocks whose results are fetched and verified together. */
    private static final int BLOCKS_PER_STRETCH = 256;
    /** The results that are asked for in one request. */
    private static final int RESULTS_PER_CHUNK = (1 << 20) / Result.BYTES;

    /** The gap that is left after a stretch, and the records of the stretch. */
    record Progress(ArchiveGap gap, HistoryFrontier trusted, List<BlockRecord> records) {
        long heldFromMillis() {
            return records.getFirst().timeMillis();
        }
    }

    private record Stretch(HistoryFrontier before, List<BlockRecord> records, Writes writes, boolean refutesOwn) {}

    private final Archive archive;
    private final ChunkFetcher fetcher;
    private final KeyLogBackfill keyLogs;
    private final Runnable refuted;

    /**
     * @param heads the key logs' heads at a height at or above the gap
     * @param refuted runs in place of a stretch's callback if the node's own blocks are wrong. Nothing is then stored
     */
    ArchiveBackfill(Archive archive, ChunkFetcher fetcher, List<KeyLogHead> heads, Runnable refuted) {
        this.refuted = refuted;
        keyLogs = new KeyLogBackfill(archive, fetcher, heads);
        this.archive = archive;
        this.fetcher = fetcher;
    }

    /** The trusted frontier is that of the gap's last block. Calls back once the stretch is on disk. */
    void fillStretch(ArchiveGap gap, HistoryFrontier trusted, Consumer<Progress> done) {
        long last = gap.heldFrom() - 1;
        long first = Math.max(gap.heldThrough() + 1, last - BLOCKS_PER_STRETCH + 1);
        ArchiveGaps gaps = archive.gaps();
        LongPredicate isHeld = height -> height <= gap.heldThrough() && !gaps.touches(height, height);
        var wanted = new ChunkQuery.Records(first, last);
        fetcher.fetch(wanted, answer -> checkRecords(answer, first, trusted, isHeld), stretch -> {
            if (stretch.refutesOwn) {
                refuted.run();
                return;
            }
            var progress = new Progress(new ArchiveGap(gap.heldThrough(), first), stretch.before, stretch.records);
            var downloads = new ArrayList<>(keyLogs.downloads(first, last));
            chunksOf(stretch.records).forEach(chunk -> downloads.add(download(chunk)));
            archive.store(
                    stretch.writes,
                    fetcher.unlessReset(() -> DownloadQueue.run(downloads, () -> done.accept(progress))));
        });
    }

    private DownloadQueue.Download download(List<BlockRecord> records) {
        var wanted = new ChunkQuery.Results(
                records.getFirst().height(), records.getLast().height());
        IdIndex index = archive.index();
        return stored -> fetcher.fetch(
                wanted,
                answer -> checkResults(answer, records, index),
                writes -> archive.store(writes, fetcher.unlessReset(stored)));
    }

    /** Splits the blocks into runs of about one chunk, each of which starts with a block that has results. */
    static List<List<BlockRecord>> chunksOf(List<BlockRecord> records) {
        var chunks = new ArrayList<List<BlockRecord>>();
        long room = -1;
        for (BlockRecord record : records) {
            if (record.results() > 0 && record.results() > room) {
                chunks.add(new ArrayList<>());
                room = RESULTS_PER_CHUNK;
            }
            if (!chunks.isEmpty()) {
                chunks.getLast().add(record);
                room -= record.results();
            }
        }
        return chunks;
    }

    private Stretch checkRecords(byte[] answer, long first, HistoryFrontier trusted, LongPredicate isHeld) {
        return LayoutReader.decode(answer, in -> {
            HistoryFrontier before = HistoryFrontier.read(in);
            MalformedException.require(before.size() == first - 1, "the frontier is of another height");
            List<BlockRecord> records = in.each((int) (trusted.size() - before.size()), BlockRecord::read);
            var writes = new Writes();
            StoredBlocks.putPeaks(writes, before);
            HistoryFrontier frontier = before;
            for (BlockRecord record : records) {
                HistoryFrontier.Grown grown = frontier.append(record);
                StoredBlocks.putRecord(writes, record, grown.completed());
                frontier = grown.frontier();
            }
            MalformedException.require(frontier.equals(trusted), "the records are not those of history");
            StoredBlocks own = archive.blocks();
            boolean refutesOwn = own.contradicts(before, isHeld)
                    || !records.stream()
                            .allMatch(record ->
                                    own.earlierOf(record).orElse(record).equals(record));
            return new Stretch(before, records, writes, refutesOwn);
        });
    }

    private static Writes checkResults(byte[] answer, List<BlockRecord> records, IdIndex index) {
        List<PackedResults> blocks = checkedResults(answer, records);
        var writes = new Writes();
        blocks.forEach(results -> StoredBlocks.putResults(writes, results));
        index.put(writes, blocks);
        return writes;
    }

    static List<PackedResults> checkedResults(byte[] answer, List<BlockRecord> records) {
        return LayoutReader.decode(
                answer,
                in -> records.stream()
                        .map(record -> checked(record, in.raw(record.results() * Result.BYTES)))
                        .toList());
    }

    private static PackedResults checked(BlockRecord record, byte[] bytes) {
        var results = new PackedResults(record.height(), Bytes.wrap(bytes));
        MalformedException.require(
                new ResultTree(results).root().equals(record.resultsRoot()), "the results are not those of the block");
        return results;
    }
}
