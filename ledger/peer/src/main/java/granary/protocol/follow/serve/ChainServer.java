package granary.protocol.follow.serve;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.MeteredDisk;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Serves final blocks to the chain's followers, and to nodes that fill in their history. It keeps one pending request for
 * each peer, and one for ancestors beside it, and answers when the blocks exist and the peer's rate limit allows. The disk is read only in the background,
 * and only for a link on which nothing waits. The limits bound what the main thread spends on sending. Members have a separate limit, so they cannot slow the
 * nodes.
 */
public final class ChainServer {
    /** The disk reads that may be under way for followers and peers. */
    private static final int MAX_READS_AT_ONCE = 2;
    /** The rate at which all members together are sent final blocks. */
    private static final long MEMBERS_BYTES_PER_SECOND = 16 << 20;
    /** The rate at which all nodes together are sent final blocks. */
    private static final long NODES_BYTES_PER_SECOND = 64 << 20;
    /** The burst that the members' rate allows, and so does the nodes'. */
    private static final long BURST_BYTES = FinalBlocks.MAX_SEGMENT_BYTES;
    /** What each header in an answer is charged. */
    private static final long HEADER_BYTES = 128;

    /** A request costs this much beyond its answer, which bounds the rate of requests too. */
    private static final long REQUEST_COST_BYTES = 8 << 10;

    private final Host host;
    private final Disk disk;
    private final ServedChain chain;
    private final SharedRate members;
    private final SharedRate nodes;
    private final Map<Slot, Request> parked = new LinkedHashMap<>();

    /** The payers for whom the disk is being read. Each has one read at a time, since it is charged only afterwards. */
    private final Set<Peer> reading = new HashSet<>();

    private Clock.Timer timer = Clock.Timer.NONE;
    private long wakeMillis = Long.MAX_VALUE;

    private enum Kind {
        /** Blocks, from the lowest up. */
        BLOCKS,
        /** Blocks, from the highest down. */
        ANCESTORS,
        /** The same, for an orderer that syncs. */
        HISTORY,
        /** Headers, from the highest down. */
        HEADERS
    }

    /** A pending request for a range of heights. */
    private record Request(long fromHeight, long throughHeight, Kind kind) {}

    /** A node that fills in its history goes on following the chain, so neither request may replace the other. */
    private record Slot(Peer peer, boolean forAncestors) {}

    private record Answer(Message message, long bytes) {}

    public ChainServer(Host host, Disk disk, ServedChain chain) {
        this.host = host;
        this.disk = disk;
        this.chain = chain;
        members = new SharedRate(host.clock(), MEMBERS_BYTES_PER_SECOND, BURST_BYTES);
        nodes = new SharedRate(host.clock(), NODES_BYTES_PER_SECOND, BURST_BYTES);
    }

    public void onBlocksRequest(Peer peer, BlocksRequest request) {
        park(peer, new Request(Math.max(1, request.fromHeight()), Long.MAX_VALUE, Kind.BLOCKS));
    }

    /** Sends a follower the next blocks that become final, unless it has asked for some. */
    public void offerNextBlocks(Peer peer) {
        parked.putIfAbsent(new Slot(peer, false), new Request(chain.head().height() + 1, Long.MAX_VALUE, Kind.BLOCKS));
    }

    public void onHistoryRequest(Peer peer, HistoryRequest request) {
        parkIfWritten(
                peer, request.fromHeight(), Math.min(request.throughHeight(), chain.writtenHeight()), Kind.HISTORY);
    }

    public void onAncestorsRequest(Peer peer, AncestorsRequest request) {
        parkIfWritten(peer, request.fromHeight(), request.throughHeight(), Kind.ANCESTORS);
    }

    public void onHeadersRequest(Peer peer, HeadersRequest request) {
        parkIfWritten(peer, request.fromHeight(), request.throughHeight(), Kind.HEADERS);
    }

    public void forget(Peer peer) {
        parked.remove(new Slot(peer, false));
        parked.remove(new Slot(peer, true));
    }

    public void serveParked() {
        List.copyOf(parked.keySet()).forEach(this::serve);
    }

    private void parkIfWritten(Peer peer, long fromHeight, long throughHeight, Kind kind) {
        if (Math.max(1, fromHeight) <= throughHeight && throughHeight <= chain.writtenHeight()) {
            park(peer, new Request(Math.max(1, fromHeight), throughHeight, kind));
        }
    }

    private void park(Peer peer, Request request) {
        var slot = new Slot(peer, request.kind() == Kind.ANCESTORS);
        parked.remove(slot);
        parked.put(slot, request);
        serve(slot);
    }

    private void serve(Slot slot) {
        Peer peer = slot.peer();
        Request request = parked.get(slot);
        if (request == null
                || request.fromHeight() > chain.head().height()
                || reading.contains(SharedRate.payerOf(peer))
                || !host.network().hasRoom(peer)
                || !isAffordable(peer)) {
            return;
        }
        if (request.kind() == Kind.BLOCKS && chain.recent().reachesBackTo(request.fromHeight())) {
            parked.remove(slot);
            answer(peer, read(chain.recent(), request), 0);
        } else if (reading.size() < MAX_READS_AT_ONCE
                && host.network().isDrained(peer)
                && request.fromHeight() <= chain.writtenHeight()) {
            parked.remove(slot);
            readFromDisk(peer, request);
        }
    }

    private void readFromDisk(Peer peer, Request request) {
        var metered = new MeteredDisk(disk);
        FinalBlocks stored = chain.storedOn(metered);
        long epoch = host.membership().epoch().number();
        reading.add(SharedRate.payerOf(peer));
        host.workers().runInBackground(() -> read(stored, request), found -> {
            reading.remove(SharedRate.payerOf(peer));
            // A handover since may have ruled out what was read.
            answer(peer, found.filter(_ -> host.membership().epoch().number() == epoch), metered.costBytes());
            serveParked();
        });
    }

    private static Optional<Answer> read(FinalBlocks blocks, Request request) {
        return switch (request.kind()) {
            case BLOCKS ->
                blocks.segmentFrom(request.fromHeight())
                        .map(segment -> new Answer(new Blocks(segment), bytesOf(segment)));
            case ANCESTORS ->
                blocks.segmentThrough(request.fromHeight(), request.throughHeight())
                        .map(segment -> new Answer(new Ancestors(segment), bytesOf(segment)));
            case HISTORY ->
                blocks.segmentThrough(request.fromHeight(), request.throughHeight())
                        .map(segment -> new Answer(new History(segment), bytesOf(segment)));
            case HEADERS ->
                Optional.of(blocks.headersThrough(request.fromHeight(), request.throughHeight()))
                        .filter(page -> !page.isEmpty())
                        .map(page -> new Answer(new Headers(page), HEADER_BYTES * page.size()));
        };
    }

    private static long bytesOf(ChainSegment segment) {
        return segment.blocks().stream().mapToLong(Block::bytes).sum()
                + HEADER_BYTES * segment.bridge().size();
    }

    /** Blocks in one of this node's own gaps get no answer, and the peer turns to another node. */
    private void answer(Peer peer, Optional<Answer> found, long bytesRead) {
        found.ifPresent(answer -> host.network().send(peer, answer.message()));
        // Whole blocks are read even where only their headers are sent.
        rateOf(peer)
                .charge(
                        peer,
                        REQUEST_COST_BYTES + Math.max(found.map(Answer::bytes).orElse(0L), bytesRead));
    }

    /** If the peer must wait, the timer is set for the end of the wait. */
    private boolean isAffordable(Peer peer) {
        long waitMillis = rateOf(peer).waitMillis(peer);
        long endMillis = host.clock().steadyMillis() + waitMillis;
        if (waitMillis > 0 && endMillis < wakeMillis) {
            timer.cancel();
            wakeMillis = endMillis;
            timer = host.clock().after(waitMillis, () -> {
                wakeMillis = Long.MAX_VALUE;
                serveParked();
            });
        }
        return waitMillis == 0;
    }

    private SharedRate rateOf(Peer peer) {
        return peer instanceof ClientId ? members : nodes;
    }
}
