package granary.execution.checkpoint;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.message.ChunkQuery;
import granary.protocol.register.RecordKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Keeps in memory the records, results and uses of keys that a checkpoint needs, for a replay that has no archive. */
public final class RecentHistory {
    /** A page of a key log, which may still be growing. */
    private record Page(MerkleFrontier before, long firstMillis, List<PackedUses> runs) {
        KeyLogPage joined() {
            var out = new LayoutWriter();
            runs.forEach(run -> out.raw(run.bytes().array()));
            return new KeyLogPage(before, new PackedUses(Bytes.wrap(out.toArray())), List.of());
        }
    }

    private final Timing timing;
    private final NavigableMap<Long, CheckpointPart.Records> records = new TreeMap<>();
    private final NavigableMap<Long, PackedResults> results = new TreeMap<>();
    private final Map<Integer, NavigableMap<Long, Page>> pagesByLog = new TreeMap<>();

    public RecentHistory(Timing timing) {
        this.timing = timing;
    }

    /** Takes a part of the checkpoint from which the replay starts. */
    public void add(CheckpointPart part) {
        switch (part) {
            case CheckpointPart.Records(var before, var stretch) ->
                records.put(before.size() + 1, new CheckpointPart.Records(before, new ArrayList<>(stretch)));
            case CheckpointPart.Results(var blocks) -> blocks.forEach(block -> results.put(block.height(), block));
            case CheckpointPart.Uses(var log, var page) -> beginPage(log, page.before(), page.uses());
            case CheckpointPart.Leaves _ -> {}
        }
    }

    /** Takes the next block, and the history before it. */
    public void add(HistoryFrontier before, ExecutedBlock block) {
        long nowMillis = block.head().timeMillis();
        if (before.size() % CheckpointWalk.RECORDS_PER_PART == 0) {
            long earliestMillis = IdWindow.earliestBlockMillis(timing, nowMillis);
            dropBeforeLastOld(records, stretch -> stretch.records().getFirst().timeMillis() < earliestMillis);
            add(new CheckpointPart.Records(before, List.of()));
            results.headMap(records.firstKey()).clear();
        }
        records.lastEntry().getValue().records().add(block.record());
        results.put(block.height(), block.results());
        block.keyLogs().forEach(growth -> add(growth, nowMillis - timing.idWindowMillis()));
    }

    /** Writes every part of the checkpoint of a ledger whose last block is the last that was added. */
    public void writeTo(CheckpointWriter writer, Ledger ledger) {
        for (var walk = new CheckpointWalk(timing, ledger.head()); !walk.isDone(); ) {
            CheckpointWalk.Checked part =
                    walk.next().check().apply(answer(walk.next().query(), ledger));
            writer.add(part);
            walk.advance(part);
        }
    }

    private byte[] answer(ChunkQuery query, Ledger ledger) {
        var out = new LayoutWriter();
        switch (query) {
            case ChunkQuery.Page page -> out.put(ledger.register().prove(page.range()));
            case ChunkQuery.Records wanted -> {
                CheckpointPart.Records stretch = requireNonNull(records.get(wanted.first()));
                out.put(stretch.before()).each(stretch.records());
            }
            case ChunkQuery.Results(long first, long last) ->
                results.subMap(first, true, last, true)
                        .values()
                        .forEach(block -> out.raw(block.bytes().array()));
            case ChunkQuery.Uses uses ->
                out.put(requireNonNull(pagesOf(uses.log()).get(uses.from())).joined());
            default -> throw new IllegalArgumentException("a checkpoint has no " + query);
        }
        return out.toArray();
    }

    private void add(KeyLogGrowth growth, long afterMillis) {
        RecordKey.OfKeyLog log = growth.head().key();
        MerkleFrontier before = growth.before();
        while (before.size() < growth.head().size()) {
            long end = KeyLogPage.endOf(before.size(), growth.head().size());
            var run = new PackedUses(Bytes.wrap(
                    growth.uses().copyOfRange((int) (before.size() - growth.first()), (int) (end - growth.first()))));
            if (before.size() % KeyLogPage.ENTRIES == 0) {
                beginPage(log, before, run);
                dropBeforeLastOld(pagesOf(log), page -> page.firstMillis <= afterMillis);
            } else {
                pagesOf(log).lastEntry().getValue().runs.add(run);
            }
            before = end == growth.head().size() ? growth.head().frontier() : run.appendTo(before);
        }
    }

    private void beginPage(RecordKey.OfKeyLog log, MerkleFrontier before, PackedUses uses) {
        pagesOf(log).put(before.size(), new Page(before, uses.get(0).timeMillis(), new ArrayList<>(List.of(uses))));
    }

    private NavigableMap<Long, Page> pagesOf(RecordKey.OfKeyLog log) {
        return pagesByLog.computeIfAbsent(log.number(), _ -> new TreeMap<>());
    }

    /** A checkpoint reaches back to the last part that begins before its window. */
    private static <T> void dropBeforeLastOld(NavigableMap<Long, T> parts, Predicate<T> isOld) {
        while (parts.size() > 1
                && isOld.test(parts.higherEntry(parts.firstKey()).getValue())) {
            parts.pollFirstEntry();
        }
    }
}
