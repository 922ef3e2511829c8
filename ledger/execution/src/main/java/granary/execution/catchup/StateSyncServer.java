package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.ArchiveGap;
import granary.execution.archive.ArchiveReader;
import granary.execution.archive.StoredBlocks;
import granary.execution.archive.StoredKeyLogs;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.SealedHead;
import granary.execution.ledger.register.PageCopy;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkBusy;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.port.Host;
import granary.protocol.request.Priority;
import granary.protocol.request.Responder;
import granary.protocol.request.Responder.Asked;
import granary.protocol.request.Responder.Reply;
import granary.protocol.rows.LostRowsException;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Result;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The server side of state sync, which serves snapshots, old results and entries to executors that are catching up.
 * A {@link Responder} schedules the work, so they slow neither block execution nor each other.
 */
public final class StateSyncServer {
    /** The requests that one peer may have waiting. */
    private static final int QUEUED_PER_PEER = 3;
    /** The rate at which all peers together are served. */
    private static final long BYTES_PER_SECOND = 48 << 20;
    /** The burst that {@link #BYTES_PER_SECOND} allows. */
    private static final long BURST_BYTES = 4 << 20;
    /** State sync is served more slowly if more final blocks than this are waiting when one has run. */
    private static final int MOST_WAITING_BLOCKS = 2;
    /** For how long it is then served more slowly. */
    private static final long BEHIND_MILLIS = 250;

    /** The pin for this node's own checkpoint file is held under a name that no requester can have. */
    private static final Peer OWN_PIN = NodeId.ordering(0);

    private final Host host;
    private final Archive archive;
    private final EntryIndex index;
    private final Ledger ledger;
    private final LongSupplier finalHeight;
    private final PinnedHeights pins;
    private final Responder<ChunkRequest> responder;
    private @Nullable SealedHead sealed;
    private long behindUntilMillis = Long.MIN_VALUE;

    public StateSyncServer(Host host, Archive archive, EntryIndex index, Ledger ledger, LongSupplier finalHeight) {
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.ledger = ledger;
        this.finalHeight = finalHeight;
        pins = new PinnedHeights(host, archive.pinnedUndos(), ledger.head().height());
        var rate = new SharedRate(host.clock(), BYTES_PER_SECOND, BURST_BYTES);
        responder = new Responder<>(
                host,
                new Responder.Limits(Priority.CATCHING_UP, rate, QUEUED_PER_PEER, 1),
                this::isBehind,
                new Chunks());
    }

    public void receive(Peer requester, ChunkRequest request) {
        responder.submit(requester, request);
    }

    public void cancel(Peer requester, long request) {
        responder.cancel(
                requester,
                asked -> asked.request() == request,
                part -> part instanceof Chunk chunk && chunk.request() == request);
    }

    /** Answers this node itself, and checks the answer in the same task. A missing answer is empty. */
    <T> void answerOwn(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done) {
        Function<ArchiveReader, byte[]> task = taskFor(OWN_PIN, wanted);
        archive.queryMetered(
                reader -> check.apply(task == null ? new byte[0] : task.apply(reader)),
                (checked, _) -> done.accept(checked));
    }

    void releaseOwn() {
        pins.release(OWN_PIN);
    }

    public void ran(ExecutedBlock block) {
        pins.ran(block.undo());
        if (finalHeight.getAsLong() - block.height() > MOST_WAITING_BLOCKS) {
            behindUntilMillis = host.clock().steadyMillis() + BEHIND_MILLIS;
        }
    }

    public void sealed(SealedHead latest) {
        sealed = latest;
    }

    /** Nobody takes a snapshot under a seal of an ended epoch. */
    public void forgetSeal() {
        sealed = null;
    }

    public void close() {
        responder.close();
        pins.releaseAll();
    }

    /** An executor that runs no blocks is waiting for others, perhaps for the very one that asks, and has time to serve. */
    private boolean isBehind() {
        return host.clock().steadyMillis() < behindUntilMillis;
    }

    private final class Chunks implements Responder.Source<ChunkRequest> {
        /** An answer costs what was read for it or what is sent, whichever is more. */
        @Override
        public void answer(List<Asked<ChunkRequest>> requests, Consumer<List<Reply>> done) {
            ChunkRequest request = requests.getFirst().request();
            Function<ArchiveReader, byte[]> task = taskFor(requests.getFirst().peer(), request.wanted());
            if (task == null) {
                done.accept(List.of(new Reply(List.of(Chunk.refusal(request.request())), 0)));
                return;
            }
            archive.queryMetered(reader -> Chunk.split(request.request(), task.apply(reader)), (parts, costBytes) -> {
                long bytes =
                        parts.stream().mapToLong(part -> part.bytes().length()).sum();
                host.monitor().count("snapshot.served_bytes", bytes);
                done.accept(List.of(new Reply(parts, Math.max(costBytes, bytes))));
            });
        }

        @Override
        public ChunkBusy busy(ChunkRequest request, int waitMillis) {
            return new ChunkBusy(request.request(), waitMillis);
        }
    }

    /** Returns a task that makes the answer, or null if this node does not hold what is wanted. */
    private @Nullable Function<ArchiveReader, byte[]> taskFor(Peer requester, ChunkQuery wanted) {
        Function<ArchiveReader, byte[]> read = readFor(requester, wanted);
        return read == null
                ? null
                : reader ->
                        LostRowsException.unlessLost(() -> read.apply(reader)).orElse(new byte[0]);
    }

    private @Nullable Function<ArchiveReader, byte[]> readFor(Peer requester, ChunkQuery wanted) {
        SealedHead latest = sealed;
        return switch (wanted) {
            case ChunkQuery.Head() -> latest == null ? null : _ -> latest.encode();
            case ChunkQuery.Page page -> windBack(requester, page);
            case ChunkQuery.FilePart part -> archive.checkpointPart(part);
            case ChunkQuery.Period period -> {
                ArchiveGap gap = archive.gap();
                yield holds(gap.heldFrom(), period.size()) && period.size() >= gap.heldFrom()
                        ? reader -> PeriodPages.answer(reader.blocks(), gap, period)
                        : null;
            }
            case ChunkQuery.Entries entries -> index.isKept() ? index.slicesFor(entries) : null;
            case ChunkQuery.Uses uses ->
                uses.size() <= archive.sizeOf(uses.log())
                        ? reader -> uses(new StoredKeyLogs(reader.disk()), uses)
                        : null;
            case ChunkQuery.Records(long first, long last) ->
                holds(first, last)
                        ? reader -> new LayoutWriter()
                                .put(reader.blocks().frontier(first - 1))
                                .each(reader.blocks().records(first, last))
                                .toArray()
                        : null;
            case ChunkQuery.Results(long first, long last) -> {
                int mostBytes = (Chunk.maxParts(host.membership().epoch()) - 1) * Chunk.MAX_PART_BYTES;
                yield holds(first, last) ? reader -> results(reader.blocks(), first, last, mostBytes) : null;
            }
        };
    }

    private @Nullable Function<ArchiveReader, byte[]> windBack(Peer requester, ChunkQuery.Page page) {
        PinnedHeights.WayBack wayBack = pins.wayBack(requester, page.height(), page.index());
        if (wayBack == null) {
            return null;
        }
        PageCopy copy = ledger.register().copyOfPage(page.range());
        return reader -> wayBack.apply(reader)
                .map(undos -> {
                    undos.forEach(undo -> reader.charge(copy.undo(undo)));
                    return copy.prove().encode();
                })
                .orElse(new byte[0]);
    }

    private boolean holds(long first, long last) {
        return last <= ledger.head().height() && !archive.gaps().touches(first, last);
    }

    private static byte[] uses(StoredKeyLogs logs, ChunkQuery.Uses wanted) {
        return logs.entries(wanted.log(), wanted.from(), wanted.size())
                .flatMap(uses -> logs.frontier(wanted.log(), wanted.from())
                        .map(before -> new KeyLogPage(before, uses, List.of()).encode()))
                .orElse(new byte[0]);
    }

    /** Any one block's results fit in an answer. A requester that asks for more than fit gets none. */
    private static byte[] results(StoredBlocks blocks, long first, long last, int mostBytes) {
        List<BlockRecord> records = blocks.records(first, last);
        long bytes = records.stream().mapToLong(BlockRecord::results).sum() * Result.BYTES;
        if (bytes > mostBytes) {
            return new byte[0];
        }
        var out = ByteBuffer.allocate((int) bytes);
        records.forEach(record -> out.put(blocks.results(record).bytes().array()));
        return out.array();
    }
}
