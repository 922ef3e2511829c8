package granary.ordering.sync;

import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewDeadline;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Requests missing certificates and blocks from other orderers, with retries. Certificates are not relayed to all, so a
 * node that could not form one from the votes fetches it here. The rules state what they want again at every step, so a
 * request ends as soon as anything has made it needless.
 */
public final class BackfillClient {
    /** The most peers that are asked at once when a request for a certificate or a block is repeated. */
    private static final int MAX_ASKED_AT_ONCE = 8;

    /**
     * A block is first requested from this many peers. Nearly half of its voters may be Byzantine and withhold it, and
     * the next view needs it.
     */
    private static final int FIRST_ASKED_FOR_BLOCK = 4;

    /**
     * The most peers that are asked at once for final blocks. History comes a megabyte at a time, so few peers are
     * asked and they get longer to answer.
     */
    private static final int MAX_ASKED_FOR_HISTORY = 2;

    /** How many message delays a request for final blocks is given before it is repeated. */
    private static final int HISTORY_DELAYS = 8;

    private final Host host;
    private final DeadlineTimer timer;
    private final ViewDeadline deadline;
    private final List<NodeId> peers;
    private final int faults;
    private final BitSet owesHistory = new BitSet();
    private Map<OrderingMessage, Attempts> requested = new LinkedHashMap<>();
    private Map<OrderingMessage, Attempts> wanted = new LinkedHashMap<>();

    private static final class Attempts {
        int made;
        int explained;
        boolean askedOfAll;
        long nextMillis;

        Attempts(long firstMillis) {
            nextMillis = firstMillis;
        }
    }

    public BackfillClient(NodeIdentity identity, Host host, DeadlineTimer timer, ViewDeadline deadline) {
        this.host = host;
        this.timer = timer;
        this.deadline = deadline;
        peers = identity.others(Layer.ORDERING);
        faults = identity.epoch().ordering().faults();
    }

    /** Sends the request after a short wait, because what is missing is usually on its way. */
    public void want(OrderingMessage request, Collection<NodeId> likelyHolders) {
        request(request, likelyHolders, deadline.delayMillis() / 2);
    }

    void wantNow(OrderingMessage request, Collection<NodeId> likelyHolders) {
        request(request, likelyHolders, 0);
    }

    /**
     * Asks more than f likely holders at once, so that one round trip is enough. With f orderers abstaining every
     * honest vote is needed, and the next view lasts as long as the slowest voter's fetch.
     */
    public void wantFromAll(OrderingMessage request, Collection<NodeId> holders) {
        Attempts attempts = attemptsAt(request, deadline.delayMillis() / 2);
        if (!attempts.askedOfAll && holders.size() > faults) {
            attempts.askedOfAll = true;
            attempts.nextMillis = timer.nowMillis() + 2 * deadline.delayMillis();
            host.network().sendToAll(holders, request);
            host.monitor().count("backfill.requests", holders.size());
        }
        want(request, holders);
    }

    /** Sends every peer the certificates on which a wanted request rests, each time that it had to be repeated. */
    void showIfUnanswered(HistoryRequest request, Supplier<List<VoteCertificate>> grounds) {
        Attempts attempts = attemptsAt(request, 0);
        if (attempts.made > attempts.explained + 1) {
            attempts.explained = attempts.made - 1;
            grounds.get().forEach(certificate -> host.network().sendToAll(peers, new Certified(certificate)));
        }
    }

    /** Drops every request that was not wanted since the last call. */
    public void forgetTheRest() {
        requested = wanted;
        wanted = new LinkedHashMap<>();
    }

    public boolean isRequesting(OrderingMessage request) {
        return requested.containsKey(request);
    }

    /** Each request for history may be answered once, which bounds what a peer can make this node hold and check. */
    boolean acceptsHistoryFrom(NodeId peer) {
        boolean asked = owesHistory.get(peer.index());
        owesHistory.clear(peer.index());
        return asked;
    }

    private Attempts attemptsAt(OrderingMessage request, long delayMillis) {
        return wanted.computeIfAbsent(
                request, _ -> requested.getOrDefault(request, new Attempts(timer.nowMillis() + delayMillis)));
    }

    private void request(OrderingMessage request, Collection<NodeId> likelyHolders, long delayMillis) {
        Attempts attempts = attemptsAt(request, delayMillis);
        if (!timer.hasCome(attempts.nextMillis)) {
            return;
        }
        // The likely holders may be Byzantine, so every other attempt goes to any peer. Each asks twice as many.
        boolean history = request instanceof HistoryRequest;
        boolean toAnybody = likelyHolders.isEmpty() || attempts.made % 2 == 1;
        int first = request instanceof BlockRequest ? FIRST_ASKED_FOR_BLOCK : 1;
        int count = Math.min(first << Math.min(attempts.made, 8), history ? MAX_ASKED_FOR_HISTORY : MAX_ASKED_AT_ONCE);
        List<NodeId> asked = draw(toAnybody ? peers : likelyHolders, count);
        if (history) {
            asked.forEach(peer -> owesHistory.set(peer.index()));
        }
        host.network().sendToAll(asked, request);
        host.monitor().count("backfill.requests", asked.size());
        attempts.made++;
        attempts.nextMillis = timer.nowMillis() + (history ? HISTORY_DELAYS : 2) * deadline.delayMillis();
        timer.wakeBy(attempts.nextMillis);
    }

    private List<NodeId> draw(Collection<NodeId> candidates, int count) {
        var linked = new ArrayList<>(
                candidates.stream().filter(host.network()::isConnected).toList());
        Collections.shuffle(linked, host.random());
        return linked.subList(0, Math.min(count, linked.size()));
    }
}
