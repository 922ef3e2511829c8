package granary.ordering;

import granary.protocol.chain.Block;
import granary.protocol.chain.Segment;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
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
 * Serves final blocks to followers, and to orderers that are refilling. It keeps one request for each peer, and answers
 * in turn when the blocks exist and the peer's budget allows. The disk is read only in the background, so learners cannot
 * slow the voting.
 */
final class ChainServer {
    private static final int MAX_READS_AT_ONCE = 2;

    private final Host host;
    private final Chain chain;
    private final Budget budget;
    private final Alarm alarm;
    private final Map<Peer, Request> parked = new LinkedHashMap<>();
    private final Set<Peer> reading = new HashSet<>();

    /** @param history whether the highest blocks come first, and not the lowest */
    private record Request(long fromHeight, long throughHeight, boolean history) {}

    ChainServer(Host host, Chain chain) {
        this.host = host;
        this.chain = chain;
        budget = new Budget(host.clock());
        alarm = new Alarm(host.clock(), this::serveParked);
    }

    void onBlocksRequest(Peer peer, BlocksRequest request) {
        park(peer, new Request(Math.max(1, request.fromHeight()), Long.MAX_VALUE, false));
    }

    void onHistoryRequest(NodeId peer, HistoryRequest request) {
        long fromHeight = Math.max(1, request.fromHeight());
        long throughHeight = Math.min(request.throughHeight(), chain.writtenHeight());
        if (fromHeight <= throughHeight) {
            park(peer, new Request(fromHeight, throughHeight, true));
        }
    }

    void onTipRequest(Peer peer, TipRequest request) {
        host.network().send(peer, new Tip(request.nonce(), chain.head(), chain.headFinalization()));
    }

    void forget(Peer peer) {
        parked.remove(peer);
    }

    void serveParked() {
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
                || reading.contains(peer)
                || !host.network().hasRoom(peer)
                || !alarm.hasCome(budget.allowedFromMillis(peer))) {
            return;
        }
        if (!request.history() && chain.recent().reachesBackTo(request.fromHeight())) {
            parked.remove(peer);
            answer(peer, request, chain.recent().segmentFrom(request.fromHeight()));
        } else if (reading.size() < MAX_READS_AT_ONCE && request.fromHeight() <= chain.writtenHeight()) {
            parked.remove(peer);
            readFromDisk(peer, request);
        }
    }

    private void readFromDisk(Peer peer, Request request) {
        FinalBlocks disk = chain.onDisk();
        reading.add(peer);
        host.workers()
                .runInBackground(
                        () -> request.history()
                                ? disk.segmentThrough(request.fromHeight(), request.throughHeight())
                                : disk.segmentFrom(request.fromHeight()),
                        segment -> {
                            reading.remove(peer);
                            answer(peer, request, segment);
                            serveParked();
                        });
    }

    /** Blocks in one of this node's own gaps get no answer, and the peer turns to another orderer. */
    private void answer(Peer peer, Request request, Optional<Segment> found) {
        long bytes = 0;
        if (found.isPresent()) {
            Segment segment = found.get();
            bytes = segment.blocks().stream().mapToLong(Block::bytes).sum()
                    + 128L * segment.bridge().size();
            host.network().send(peer, request.history() ? new History(segment) : new Blocks(segment));
        }
        budget.charge(peer, bytes);
    }
}
