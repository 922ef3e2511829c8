package granary.ordering.sync;

import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.FinalBlocks;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.view.DeadlineTimer;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.MeteredDisk;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.port.Host;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Serves final blocks to the chain's followers, and to orderers that are syncing. It keeps one pending request for each
 * peer, and answers when the blocks exist and the peer's rate limit allows. The disk is read only in the background,
 * and the limits bound what the voting thread spends on sending. Members have a separate limit, so they cannot slow the
 * nodes.
 */
public final class ChainServer {
    private static final int MAX_READS_AT_ONCE = 2;
    private static final long MEMBERS_BYTES_PER_SECOND = 16 << 20;
    private static final long NODES_BYTES_PER_SECOND = 64 << 20;
    private static final long BURST_BYTES = FinalBlocks.MAX_SEGMENT_BYTES;
    private static final long HEADER_BYTES = 128;

    /** A request costs this much beyond its answer, which bounds the rate of requests too. */
    private static final long REQUEST_COST_BYTES = 8 << 10;

    private final Host host;
    private final FinalizedChain chain;
    private final SharedRate members;
    private final SharedRate nodes;
    private final DeadlineTimer timer;
    private final Map<Peer, Request> parked = new LinkedHashMap<>();

    /** The payers for whom the disk is being read. Each has one read at a time, since it is charged only afterwards. */
    private final Set<Peer> reading = new HashSet<>();

    private enum Kind {
        /** Blocks, from the lowest up. */
        BLOCKS,
        /** Blocks, from the highest down. */
        HISTORY,
        /** Headers, from the highest down. */
        HEADERS
    }

    /** A pending request for a range of heights. */
    private record Request(long fromHeight, long throughHeight, Kind kind) {}

    private record Answer(Message message, long bytes) {}

    public ChainServer(Host host, FinalizedChain chain) {
        this.host = host;
        this.chain = chain;
        members = new SharedRate(host.clock(), MEMBERS_BYTES_PER_SECOND, BURST_BYTES);
        nodes = new SharedRate(host.clock(), NODES_BYTES_PER_SECOND, BURST_BYTES);
        timer = new DeadlineTimer(host.clock(), this::serveParked);
    }

    public void onBlocksRequest(Peer peer, BlocksRequest request) {
        park(peer, new Request(Math.max(1, request.fromHeight()), Long.MAX_VALUE, Kind.BLOCKS));
    }

    public void onHistoryRequest(NodeId peer, HistoryRequest request) {
        long fromHeight = Math.max(1, request.fromHeight());
        long throughHeight = Math.min(request.throughHeight(), chain.writtenHeight());
        if (fromHeight <= throughHeight) {
            park(peer, new Request(fromHeight, throughHeight, Kind.HISTORY));
        }
    }

    public void onHeadersRequest(Peer peer, HeadersRequest request) {
        long fromHeight = Math.max(1, request.fromHeight());
        if (fromHeight <= request.throughHeight() && request.throughHeight() <= chain.writtenHeight()) {
            park(peer, new Request(fromHeight, request.throughHeight(), Kind.HEADERS));
        }
    }

    public void onTipRequest(Peer peer, TipRequest request, CertificateStore certificates) {
        BlockHeader head = chain.head();
        host.network()
                .send(
                        peer,
                        new Tip(
                                request.nonce(),
                                head,
                                chain.headFinalization(),
                                certificates.latestAbove(head.view())));
    }

    public void forget(Peer peer) {
        parked.remove(peer);
    }

    public void serveParked() {
        for (Peer peer : List.copyOf(parked.keySet())) {
            serve(peer);
        }
    }

    private void park(Peer peer, Request request) {
        parked.remove(peer);
        parked.put(peer, request);
        serve(peer);
    }

    private void serve(Peer peer) {
        Request request = parked.get(peer);
        if (request == null
                || request.fromHeight() > chain.head().height()
                || reading.contains(SharedRate.payerOf(peer))
                || !host.network().hasRoom(peer)
                || !isAffordable(peer)) {
            return;
        }
        if (request.kind() == Kind.BLOCKS && chain.recent().reachesBackTo(request.fromHeight())) {
            parked.remove(peer);
            answer(peer, read(chain.recent(), request), 0);
        } else if (reading.size() < MAX_READS_AT_ONCE && request.fromHeight() <= chain.writtenHeight()) {
            parked.remove(peer);
            readFromDisk(peer, request);
        }
    }

    private void readFromDisk(Peer peer, Request request) {
        var metered = new MeteredDisk(chain.onDisk().disk());
        var disk = new FinalBlocks.OnDisk(metered);
        reading.add(SharedRate.payerOf(peer));
        host.workers().runInBackground(() -> read(disk, request), found -> {
            reading.remove(SharedRate.payerOf(peer));
            answer(peer, found, metered.costBytes());
            serveParked();
        });
    }

    private static Optional<Answer> read(FinalBlocks blocks, Request request) {
        return switch (request.kind()) {
            case BLOCKS ->
                blocks.segmentFrom(request.fromHeight())
                        .map(segment -> new Answer(new Blocks(segment), bytesOf(segment)));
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

    /** Blocks in one of this node's own gaps get no answer, and the peer turns to another orderer. */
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
        if (waitMillis > 0) {
            timer.wakeBy(timer.nowMillis() + waitMillis);
        }
        return waitMillis == 0;
    }

    private SharedRate rateOf(Peer peer) {
        return peer instanceof NodeId ? nodes : members;
    }
}
