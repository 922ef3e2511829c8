package granary.protocol.request;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of the chain after another, where each page proves the next. A liar may answer quickly with a page
 * that is true but tiny, so speed earns no peer a place: they all take turns, and each wastes at most its own.
 */
public final class PageRequester {
    private final Host host;
    private final Requester requester;
    private final long mostWaitMillis;
    private final long turnMillis;
    /** Each of these may answer once, even after the next page has been asked for. */
    private final Set<Peer> asked = new HashSet<>();

    private List<? extends Peer> peers;
    private @Nullable Page page;
    private int turn;
    private long turnEndsMillis = Long.MIN_VALUE;
    private long tookMillis;

    /**
     * A peer gets twice as long as the last page took, within the two limits, before the next is asked too.
     *
     * @param turnMillis for how long a peer that answers in time is asked for further pages
     */
    public PageRequester(
            Host host, List<? extends Peer> peers, long leastWaitMillis, long mostWaitMillis, long turnMillis) {
        this.host = host;
        this.peers = peers;
        this.mostWaitMillis = mostWaitMillis;
        this.turnMillis = turnMillis;
        requester = new Requester(
                host,
                RequestPolicy.of(Priority.CATCHING_UP, leastWaitMillis, leastWaitMillis, leastWaitMillis),
                peers.size());
    }

    public void enterEpoch(List<? extends Peer> next) {
        peers = next;
        requester.enterEpoch(next.size());
    }

    /** Asks for this page in place of the last, until it is told to {@link #stop}. */
    public void ask(Message request) {
        stop();
        if (host.clock().steadyMillis() >= turnEndsMillis) {
            beginTurn(turn + 1);
        }
        page = new Page(request);
        page.open.start();
    }

    public void stop() {
        if (page != null) {
            page.open.cancel();
            page = null;
        }
    }

    /** Returns false if the peer had no request to answer, and its answer must then be dropped. */
    public boolean answered(Peer peer) {
        if (page != null && page.open.answered(peer)) {
            tookMillis = host.clock().steadyMillis() - page.sentMillis.getOrDefault(peer, 0L);
            page.open.unjudged(peer);
        }
        return asked.remove(peer);
    }

    private void beginTurn(int next) {
        turn = Math.floorMod(next, peers.size());
        turnEndsMillis = host.clock().steadyMillis() + turnMillis;
    }

    private final class Page implements Request {
        private final Message request;
        private final Map<Peer, Long> sentMillis = new HashMap<>();
        private final OpenRequest open = requester.open(this);
        private long hedgeMillis = Long.MIN_VALUE;

        Page(Message request) {
            this.request = request;
        }

        @Override
        public List<? extends Peer> candidates() {
            return Request.inTurn(peers, turn);
        }

        @Override
        public int width(int timeouts) {
            return host.clock().steadyMillis() < hedgeMillis ? 0 : 1;
        }

        /** One page at a time is within any budget. */
        @Override
        public long bytes() {
            return 0;
        }

        @Override
        public void sendTo(List<Peer> chosen) {
            long nowMillis = host.clock().steadyMillis();
            hedgeMillis = nowMillis + Math.min(2 * tookMillis, mostWaitMillis);
            if (peers.indexOf(chosen.getLast()) != turn) {
                beginTurn(peers.indexOf(chosen.getLast()));
            }
            chosen.forEach(peer -> sentMillis.put(peer, nowMillis));
            asked.addAll(chosen);
            host.network().sendToAll(chosen, request);
        }
    }
}
