package granary.protocol.follow;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Fetches pages of headers, from the lowest of the {@link FinalAnchors} down to the wanted block. Every page is asked of
 * the next orderer in turn. So one that is silent, slow, brief or false costs at most one timeout in each lap, and cannot
 * undo what the others have proven.
 */
final class HeaderWalk {
    /**
     * How long a follower waits for a page of headers before it asks the next orderer too. A later answer still counts,
     * so a slow network only causes more requests.
     */
    private static final long PAGE_MILLIS = 500;

    private final Verifier verifier;
    private final Host host;
    private final FinalAnchors anchors;
    private final long pageMillis;
    private final Supplier<NodeId> nextOrderer;
    private final Runnable arrived;

    /** The orderers that have an open request from us. Each may answer once, which bounds what we queue and check. */
    private final BitSet asked = new BitSet();

    private final SequencedMap<NodeId, Headers> unchecked = new LinkedHashMap<>();
    private Clock.Timer timeout = Clock.Timer.NONE;
    private boolean walking;
    private boolean checking;

    HeaderWalk(
            Verifier verifier,
            Host host,
            FinalAnchors anchors,
            long leastWaitMillis,
            Supplier<NodeId> nextOrderer,
            Runnable arrived) {
        this.verifier = verifier;
        this.host = host;
        this.anchors = anchors;
        pageMillis = Math.max(PAGE_MILLIS, leastWaitMillis);
        this.nextOrderer = nextOrderer;
        this.arrived = arrived;
    }

    void start() {
        if (!walking) {
            walking = true;
            askNext();
        }
    }

    /** The anchors stay, so a later walk goes on from where this one stopped. */
    void stop() {
        walking = false;
        timeout.cancel();
    }

    void receive(NodeId orderer, Headers page) {
        if (asked.get(orderer.index()) && !newsIn(page).isEmpty()) {
            asked.clear(orderer.index());
            unchecked.put(orderer, page);
            checkNext();
        }
    }

    private List<BlockHeader> newsIn(Headers page) {
        return anchors.walkFrom().map(page::below).orElse(List.of());
    }

    private void askNext() {
        timeout.cancel();
        Optional<BlockHeader> from = anchors.walkFrom();
        if (from.isEmpty()) {
            walking = false;
            arrived.run();
            return;
        }
        NodeId orderer = nextOrderer.get();
        asked.set(orderer.index());
        host.network().send(orderer, anchors.requestBelow(from.get()));
        timeout = host.clock().after(pageMillis, this::askNext);
    }

    private void checkNext() {
        while (!checking && !unchecked.isEmpty()) {
            var answer = unchecked.pollFirstEntry();
            List<BlockHeader> news = newsIn(answer.getValue());
            if (!news.isEmpty()) {
                check(answer.getKey(), news, anchors.walkFrom().orElseThrow());
            }
        }
    }

    private void check(NodeId orderer, List<BlockHeader> news, BlockHeader above) {
        checking = true;
        int restarts = anchors.restarts();
        host.workers().run(() -> verifier.ordering().ancestors(news, above), verdict -> {
            checking = false;
            switch (verdict) {
                case Rejected<List<BlockHeader>>(Fault fault) -> host.monitor().blame(orderer, fault);
                case Verified<List<BlockHeader>> verified -> {
                    if (restarts == anchors.restarts()) {
                        anchors.addAncestors(verified);
                    }
                }
            }
            if (walking) {
                askNext();
            }
            checkNext();
        });
    }
}
