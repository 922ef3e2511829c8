package granary.execution.checkpoint;

import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultTree;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Result;
import granary.protocol.state.StateSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Lists the parts of a checkpoint file in their order, each with its check. The order and the sizes are part of the format. */
public final class CheckpointWalk {
    /** A checkpoint's records come in parts that begin just above a multiple of this height. */
    static final int RECORDS_PER_PART = 256;

    /** A part of a checkpoint takes no further block once it has this many results. */
    private static final int RESULTS_PER_PART = 4096;

    /**
     * The next part.
     *
     * @param check may run in any task, and throws {@link MalformedException} unless the bytes are that part
     */
    public record Wanted(ChunkQuery query, Function<byte[], Checked> check) {}

    /** A part that has passed its check, and the later parts that it authenticates. */
    public record Checked(Bytes bytes, CheckpointPart part, List<Wanted> leadsTo) {}

    private final StateSummary state;
    private final long earliestResultMillis;
    private final long keysAfterMillis;
    private final Deque<Wanted> wanted = new ArrayDeque<>();
    private int number = 1;

    public CheckpointWalk(Timing timing, LedgerHead head) {
        state = head.state();
        earliestResultMillis = IdWindow.earliestBlockMillis(timing, head.timeMillis());
        keysAfterMillis = head.timeMillis() - timing.idWindowMillis();
        IntStream.range(0, LeafRange.page(0).rangesAtLevel(state.records()))
                .forEach(page -> wanted.add(leaves(new ChunkQuery.Page(head.height(), page))));
        wanted.add(records(head.history()));
    }

    public boolean isDone() {
        return wanted.isEmpty();
    }

    public Wanted next() {
        return wanted.element();
    }

    /** The number of the next part. The head is part 0. */
    public int number() {
        return number;
    }

    public void advance(Checked next) {
        wanted.remove();
        wanted.addAll(next.leadsTo);
        number++;
    }

    private Wanted leaves(ChunkQuery.Page query) {
        return new Wanted(query, bytes -> {
            ProvenRecords page = LayoutReader.decode(bytes, ProvenRecords::read);
            MalformedException.require(
                    page.range().equals(query.range()) && page.areIn(state), "a page is not the register's");
            List<Wanted> keyLogs = page.records().stream()
                    .filter(KeyLogHead.class::isInstance)
                    .map(KeyLogHead.class::cast)
                    .map(log -> uses(log.key(), log.frontier()))
                    .toList();
            return new Checked(Bytes.wrap(bytes), new CheckpointPart.Leaves(page), keyLogs);
        });
    }

    private Wanted records(HistoryFrontier trusted) {
        long below = (trusted.size() - 1) / RECORDS_PER_PART * RECORDS_PER_PART;
        return new Wanted(new ChunkQuery.Records(below + 1, trusted.size()), bytes -> {
            CheckpointPart.Records part = LayoutReader.decode(
                    bytes,
                    in -> new CheckpointPart.Records(
                            HistoryFrontier.read(in), in.each((int) (trusted.size() - below), BlockRecord::read)));
            HistoryFrontier frontier = part.before();
            MalformedException.require(frontier.size() == below, "the frontier is of another height");
            for (BlockRecord record : part.records()) {
                frontier = frontier.append(record).frontier();
            }
            MalformedException.require(frontier.equals(trusted), "the records are not those of history");
            List<Wanted> leadsTo = resultsOf(part.records());
            if (below > 0 && part.records().getFirst().timeMillis() >= earliestResultMillis) {
                leadsTo.add(records(part.before()));
            }
            return new Checked(Bytes.wrap(bytes), part, leadsTo);
        });
    }

    private List<Wanted> resultsOf(List<BlockRecord> records) {
        var parts = new ArrayList<Wanted>();
        var run = new ArrayList<BlockRecord>();
        long count = 0;
        for (BlockRecord record : records) {
            if (record.timeMillis() >= earliestResultMillis) {
                run.add(record);
                count += record.results();
            }
            if (count >= RESULTS_PER_PART
                    || (count > 0 && record.height() == records.getLast().height())) {
                parts.add(results(List.copyOf(run)));
                run.clear();
                count = 0;
            }
        }
        return parts;
    }

    private static Wanted results(List<BlockRecord> run) {
        return new Wanted(
                new ChunkQuery.Results(run.getFirst().height(), run.getLast().height()), bytes -> {
                    List<PackedResults> blocks = LayoutReader.decode(
                            bytes,
                            in -> run.stream()
                                    .map(record -> readResults(in, record))
                                    .toList());
                    return new Checked(Bytes.wrap(bytes), new CheckpointPart.Results(blocks), List.of());
                });
    }

    private static PackedResults readResults(LayoutReader in, BlockRecord record) {
        var results = new PackedResults(record.height(), Bytes.wrap(in.raw(record.results() * Result.BYTES)));
        MalformedException.require(
                new ResultTree(results).root().equals(record.resultsRoot()), "the results are not those of the block");
        return results;
    }

    private Wanted uses(RecordKey.OfKeyLog log, MerkleFrontier trusted) {
        var query = new ChunkQuery.Uses(log, trusted.size());
        return new Wanted(query, bytes -> {
            KeyLogPage page = LayoutReader.decode(bytes, KeyLogPage::read);
            MalformedException.require(
                    page.isPageOf(trusted, query.from()), "the entries are not those of the key log");
            boolean isLast = query.from() == 0 || page.uses().get(0).timeMillis() <= keysAfterMillis;
            return new Checked(
                    Bytes.wrap(bytes),
                    new CheckpointPart.Uses(log, page),
                    isLast ? List.of() : List.of(uses(log, page.before())));
        });
    }
}
