package granary.protocol.request;

import granary.protocol.genesis.Peer;
import granary.protocol.port.Host;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.ToLongFunction;

/**
 * Asks a group of untrusted peers for one kind of data. It holds what its {@link OpenRequest}s share: a record of each
 * peer, the timeout, and the budget of the node's link.
 *
 * <p>The timeout is three times the median peer's answer time. When most peers answer late, or have not answered yet,
 * it is this node's own link that is full, and asking more of them would only fill it further.
 */
public final class Requester {
    /** After this long without a request, the peers' quickest answers are forgotten, since routes may have changed. */
    private static final long FORGET_MILLIS = 10_000;

    final Host host;
    final RequestPolicy policy;
    private final LinkBudget budget = new LinkBudget();
    private final Map<Peer, PeerRecord> peers = new LinkedHashMap<>();
    private final SequencedSet<OpenRequest> unbegun = new LinkedHashSet<>();
    private final SequencedSet<OpenRequest> begun = new LinkedHashSet<>();
    private int groupSize;
    private long usedMillis;
    private long answeredMillis = Long.MIN_VALUE;

    /** @param groupSize how many peers the median is taken of. One that has not been asked counts as quick */
    public Requester(Host host, RequestPolicy policy, int groupSize) {
        this.host = host;
        this.policy = policy;
        this.groupSize = groupSize;
        usedMillis = host.clock().steadyMillis();
    }

    /** Nothing is sent until {@link OpenRequest#start}. The caller bounds how many requests it has open. */
    public OpenRequest open(Request request) {
        return new OpenRequest(this, request);
    }

    /** Seats may have changed hands, so no peer's past is held against it. Open requests go on. */
    public void enterEpoch(int nextGroupSize) {
        groupSize = nextGroupSize;
        peers.values().forEach(peer -> peer.restUntilMillis = Long.MIN_VALUE);
        begun.forEach(OpenRequest::enterEpoch);
        begun.forEach(OpenRequest::askMore);
    }

    /** Repeats the requests that were lost with the peer's link, or because it was in another epoch. */
    public void connected(Peer peer) {
        PeerRecord known = peers.get(peer);
        if (known != null) {
            known.forgetQuickest();
            begun.forEach(request -> request.repeatTo(known));
        }
        begun.forEach(OpenRequest::askMore);
    }

    /** How long the median peer's latest answer took. */
    public long usualMillis() {
        return median(PeerRecord::answerMillis);
    }

    boolean knows(Peer peer) {
        return peers.containsKey(peer);
    }

    PeerRecord recordOf(Peer peer) {
        return peers.computeIfAbsent(peer, PeerRecord::new);
    }

    void onAnswer() {
        answeredMillis = host.clock().steadyMillis();
    }

    /** Returns how long a request that began to wait at that time should do so in all. */
    long timeoutMillis(long sinceMillis, long atLeastMillis) {
        long nowMillis = host.clock().steadyMillis();
        long untilSilenceMillis = Math.max(sinceMillis, answeredMillis) - sinceMillis + policy.mostSilentMillis();
        long mostMillis = Math.min(policy.mostTimeoutMillis(), untilSilenceMillis);
        return Math.max(atLeastMillis, Math.min(3 * median(peer -> peer.slownessMillis(nowMillis)), mostMillis));
    }

    void enqueue(OpenRequest request) {
        long nowMillis = host.clock().steadyMillis();
        if (begun.isEmpty() && nowMillis - usedMillis > FORGET_MILLIS) {
            peers.values().forEach(PeerRecord::forgetQuickest);
        }
        usedMillis = nowMillis;
        unbegun.add(request);
        askMore();
    }

    void onDelivered(long bytes, long queuedMillis) {
        if (policy.priority() == Priority.CATCHING_UP) {
            budget.onDelivered(bytes, queuedMillis, median(PeerRecord::queuedMillis));
        }
    }

    void giveBack(long bytes) {
        budget.giveBack(bytes);
    }

    void remove(OpenRequest request) {
        unbegun.remove(request);
        begun.remove(request);
    }

    /** Uses whatever room has come free at the peers and in the budget. The oldest requests go first. */
    void askMore() {
        if (policy.openPerPeer() < Integer.MAX_VALUE) {
            begun.forEach(OpenRequest::askMore);
        }
        while (!unbegun.isEmpty() && (policy.priority() == Priority.LIVE || budget.hasRoom())) {
            OpenRequest next = unbegun.removeFirst();
            begun.add(next);
            next.begin(budget);
        }
    }

    /** Cancels every request. Those that wait for the budget go first, so that none begins only to be cancelled. */
    public void cancelAll() {
        List.copyOf(unbegun).reversed().forEach(OpenRequest::cancel);
        var cancelled = List.copyOf(begun);
        begun.clear();
        cancelled.forEach(OpenRequest::cancel);
    }

    private long median(ToLongFunction<PeerRecord> measure) {
        var sorted = new long[Math.max(1, Math.max(groupSize, peers.size()))];
        int count = 0;
        for (PeerRecord peer : peers.values()) {
            sorted[count++] = measure.applyAsLong(peer);
        }
        Arrays.sort(sorted);
        return sorted[sorted.length - Math.max(1, Math.ceilDiv(groupSize, 2))];
    }
}
