package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.ArchiveReader;
import granary.execution.archive.StoredBlocks;
import granary.execution.archive.StoredKeyLogs;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.SealedHead;
import granary.execution.ledger.register.PageCopy;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Peer;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.limit.FairScheduler;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.port.Host;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Result;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The server side of state sync, which serves snapshots, old results and entries to executors that are catching up.
 * They share a separate rate limit evenly, so they slow neither block execution nor each other.
 */
public final class StateSyncServer {
    /** The requests that one peer may have waiting. */
    private static final int QUEUED_PER_PEER = 3;
    /** The requests that are worked on at once. */
    private static final int MAX_TASKS = 2;
    /** The rate at which all peers together are served. */
    private static final long BYTES_PER_SECOND = 48 << 20;
    /** The burst that {@link #BYTES_PER_SECOND} allows. */
    private static final long BURST_BYTES = 4 << 20;
    /** The largest answer. */
    private static final int MAX_ANSWER_BYTES = Chunk.MAX_PARTS * Chunk.MAX_PART_BYTES;

    private record Queued(Peer requester, ChunkRequest request) {}

    private final Host host;
    private final Archive archive;
    private final EntryIndex index;
    private final Ledger ledger;
    private final PinnedHeights pins;
    private final Map<Peer, Integer> queued = new HashMap<>();
    private final FairScheduler scheduler;

    /** Requests whose turn came while earlier answers to their requester were still unsent. */
    private final Deque<Queued> backedUp = new ArrayDeque<>();

    private final ChunkPartSender sender;
    private @Nullable SealedHead sealed;
    private boolean closed;

    public StateSyncServer(Host host, Archive archive, EntryIndex index, Ledger ledger) {
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.ledger = ledger;
        pins = new PinnedHeights(host, archive.pinnedUndos(), ledger.head().height());
        sender = new ChunkPartSender(host, this::resubmitBackedUp);
        scheduler = new FairScheduler(host.clock(), BYTES_PER_SECOND, BURST_BYTES, MAX_TASKS);
    }

    public void receive(Peer requester, ChunkRequest request) {
        if (queued.getOrDefault(requester, 0) < QUEUED_PER_PEER) {
            queued.merge(requester, 1, Integer::sum);
            submit(new Queued(requester, request));
        }
    }

    public void ran(ExecutedBlock block) {
        pins.ran(block.undo());
    }

    public void sealed(SealedHead latest) {
        sealed = latest;
    }

    /** Nobody takes a snapshot under a seal of an ended epoch. */
    public void forgetSeal() {
        sealed = null;
    }

    public void close() {
        closed = true;
        sender.close();
        pins.releaseAll();
    }

    private void resubmitBackedUp() {
        for (int left = backedUp.size(); left > 0; left--) {
            submit(backedUp.remove());
        }
    }

    private void submit(Queued next) {
        scheduler.submit(next.requester, finished -> {
            if (closed || sender.isBackedUp(next.requester)) {
                backedUp.add(next);
                finished.accept(0);
            } else {
                queued.merge(next.requester, -1, Integer::sum);
                start(next.requester, next.request, finished);
            }
        });
    }

    /** An answer costs what was read for it or what is sent, whichever is more. */
    private void start(Peer requester, ChunkRequest request, LongConsumer finished) {
        Function<ArchiveReader, byte[]> task = taskFor(requester, request.wanted());
        if (task == null) {
            sender.send(requester, List.of(Chunk.refusal(request.request())));
            finished.accept(0);
            return;
        }
        archive.queryMetered(reader -> split(request.request(), task.apply(reader)), (parts, costBytes) -> {
            long bytes = parts.stream().mapToLong(part -> part.bytes().length()).sum();
            host.monitor().count("snapshot.served_bytes", bytes);
            sender.send(requester, parts);
            finished.accept(Math.max(costBytes, bytes));
        });
    }

    /** Returns a task that makes the answer, or null if this node does not hold what is wanted. */
    private @Nullable Function<ArchiveReader, byte[]> taskFor(Peer requester, ChunkQuery wanted) {
        SealedHead latest = sealed;
        return switch (wanted) {
            case ChunkQuery.Head() -> latest == null ? null : _ -> latest.encode();
            case ChunkQuery.Page page -> windBack(requester, page);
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
            case ChunkQuery.Results(long first, long last) ->
                holds(first, last) ? reader -> results(reader.blocks(), first, last) : null;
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
    private static byte[] results(StoredBlocks blocks, long first, long last) {
        List<BlockRecord> records = blocks.records(first, last);
        long bytes = records.stream().mapToLong(BlockRecord::results).sum() * Result.BYTES;
        if (bytes > MAX_ANSWER_BYTES) {
            return new byte[0];
        }
        var out = ByteBuffer.allocate((int) bytes);
        records.forEach(record -> out.put(blocks.results(record).bytes().array()));
        return out.array();
    }

    private static List<Chunk> split(long request, byte[] answer) {
        int parts = Math.ceilDiv(answer.length, Chunk.MAX_PART_BYTES);
        if (parts == 0) {
            return List.of(Chunk.refusal(request));
        }
        return IntStream.range(0, parts)
                .mapToObj(part -> {
                    int from = part * Chunk.MAX_PART_BYTES;
                    int to = Math.min(answer.length, from + Chunk.MAX_PART_BYTES);
                    return new Chunk(request, part, parts, Bytes.wrap(Arrays.copyOfRange(answer, from, to)));
                })
                .toList();
    }
}
