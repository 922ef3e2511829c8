package granary.protocol.follow;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.port.Host;
import granary.protocol.request.PageRequester;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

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
    private final PageRequester pages;
    private final Runnable arrived;
    private final SequencedMap<NodeId, Headers> unchecked = new LinkedHashMap<>();
    /** The anchor below which a page is being asked for. It is null unless the walk is under way. */
    private @Nullable BlockHeader askedBelow;

    private boolean checking;

    HeaderWalk(
            Verifier verifier,
            Host host,
            FinalAnchors anchors,
            long leastWaitMillis,
            List<NodeId> orderers,
            Runnable arrived) {
        this.verifier = verifier;
        this.host = host;
        this.anchors = anchors;
        long pageMillis = Math.max(PAGE_MILLIS, leastWaitMillis);
        pages = new PageRequester(host, orderers, pageMillis, pageMillis, 0);
        this.arrived = arrived;
    }

    void changeTo(List<NodeId> orderers) {
        unchecked.clear();
        pages.enterEpoch(orderers);
    }

    void start() {
        if (askedBelow == null || !anchors.walkFrom().equals(Optional.of(askedBelow))) {
            askNext();
        }
    }

    /** The anchors stay, so a later walk goes on from where this one stopped. */
    void stop() {
        askedBelow = null;
        pages.stop();
    }

    void receive(NodeId orderer, Headers page) {
        if (!newsIn(page).isEmpty() && pages.answered(orderer)) {
            unchecked.put(orderer, page);
            checkNext();
        }
    }

    private List<BlockHeader> newsIn(Headers page) {
        return anchors.walkFrom().map(page::below).orElse(List.of());
    }

    private void askNext() {
        askedBelow = anchors.walkFrom().orElse(null);
        if (askedBelow == null) {
            pages.stop();
            arrived.run();
        } else {
            pages.ask(anchors.requestBelow(askedBelow));
        }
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
            if (askedBelow != null) {
                askNext();
            }
            checkNext();
        });
    }
}
