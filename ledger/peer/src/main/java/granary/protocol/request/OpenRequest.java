package granary.protocol.request;

import granary.protocol.genesis.Peer;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.request.PeerRecord.Owed;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A {@link Request} that is asked of one peer after another until its owner finishes or cancels it.
 *
 * <p>The owner reports each answer with {@link #answered}, checks it, and then gives one verdict: {@link #served},
 * {@link #refused}, {@link #busy} or {@link #lied}. Any but the first brings one more peer at once. A timeout brings as
 * many as the request's width says. An answer counts however late it is. When every peer has had its turn, a new round
 * of them begins at the next timeout.
 */
public final class OpenRequest {
    /** About how often a suspect peer is asked in addition to the others, to see whether it serves again. */
    static final long PROBE_MILLIS = 2000;
    /** A peer that says that it is busy is not asked for at least this long. */
    static final long LEAST_BUSY_MILLIS = 20;
    /** A peer that says that it is busy is asked again after this long at most. */
    static final long MOST_BUSY_MILLIS = 2000;

    private final Requester requester;
    private final Host host;
    private final RequestPolicy policy;
    private final Request request;
    /** Each of these may answer once, which bounds what a peer can make this node check. */
    private final Map<PeerRecord, Owed> awaited = new LinkedHashMap<>();
    /** The peers whose answers are being checked, or were good. */
    private final Set<PeerRecord> heard = new HashSet<>();
    /** The peers that have had their turn in this round. */
    private final Set<PeerRecord> tried = new HashSet<>();
    /** The peers that have said that they are busy. They are asked again out of turn, so no round waits for them. */
    private final Set<PeerRecord> outOfTurn = new HashSet<>();
    /** The peers that were not suspect when they were asked. Another request may have caught them since. */
    private final Set<PeerRecord> countedOn = new HashSet<>();

    private final Set<PeerRecord> overdue = new HashSet<>();
    private Clock.Timer timeout = Clock.Timer.NONE;
    private Clock.Timer afterRest = Clock.Timer.NONE;
    private int toAsk;
    private int timeouts;
    private long budgetBytes;
    private boolean closed;

    OpenRequest(Requester requester, Request request) {
        this.requester = requester;
        this.request = request;
        host = requester.host;
        policy = requester.policy;
    }

    /** The first peers are asked now, or once the link's budget has room. */
    public void start() {
        requester.enqueue(this);
    }

    public boolean awaits(Peer peer) {
        return requester.knows(peer) && awaited.containsKey(requester.recordOf(peer));
    }

    public boolean awaitsAny() {
        return !awaited.isEmpty();
    }

    /** A part of the peer's answer has come, so the request was not lost. That does not put off the timeout. */
    public void progressed(Peer peer) {
        PeerRecord source = requester.recordOf(peer);
        Owed answer = awaited.get(source);
        if (answer != null) {
            source.onPart(answer, nowMillis());
        }
    }

    /** The peer's whole answer has come. Returns false if none was awaited, and the answer must then be dropped. */
    public boolean answered(Peer peer) {
        if (!awaits(peer)) {
            return false;
        }
        PeerRecord source = requester.recordOf(peer);
        source.onAnswer(Objects.requireNonNull(awaited.remove(source)), nowMillis());
        heard.add(source);
        requester.onAnswer();
        return true;
    }

    /** The peer has given what it has, and is not asked again. Only if it was asked, and answered, is it suspect no more. */
    public void served(Peer peer) {
        PeerRecord source = requester.recordOf(peer);
        if (!heard.add(source)) {
            source.suspect = false;
        }
    }

    /** The peer says that it lacks the answer. */
    public void refused(Peer peer) {
        PeerRecord source = requester.recordOf(peer);
        if (!request.lastResorts().contains(peer)) {
            suspect(source);
        }
        replace(source);
    }

    /** The peer says that it may be asked again after so long. Others are asked meanwhile, since it may be lying. */
    public void busy(Peer peer, long waitMillis) {
        PeerRecord source = requester.recordOf(peer);
        tried.remove(source);
        outOfTurn.add(source);
        rest(source, Math.clamp(waitMillis, LEAST_BUSY_MILLIS, MOST_BUSY_MILLIS));
    }

    /** The peer's answer is one that no honest peer would give. */
    public void lied(Peer peer, Fault fault) {
        host.monitor().blame(peer, fault);
        rest(requester.recordOf(peer), policy.shunMillis());
    }

    /** The answers so far disagree, so this many more peers are asked at once. */
    public void widen(int more) {
        toAsk = Math.max(toAsk, more);
        askMore();
    }

    /** Nothing follows from the peer's answer, and it may be asked again in the next round. */
    void unjudged(Peer peer) {
        heard.remove(requester.recordOf(peer));
    }

    /** The owner has what it wanted. Returns how many peers were late and never answered, which makes them suspect. */
    public int finish() {
        overdue.retainAll(awaited.keySet());
        awaited.keySet().stream().filter(overdue::contains).forEach(this::suspect);
        requester.onDelivered(
                request.bytes(),
                heard.stream().mapToLong(PeerRecord::queuedMillis).min().orElse(0));
        cancel();
        return overdue.size();
    }

    /** Nothing more is asked. Cancelling twice is harmless. */
    public void cancel() {
        closed = true;
        timeout.cancel();
        afterRest.cancel();
        awaited.forEach(PeerRecord::forgive);
        awaited.clear();
        requester.remove(this);
        giveBackBudget();
    }

    /** The bytes are taken first, since after a pause the request may time out, and give them back, within this call. */
    void begin(LinkBudget budget) {
        budgetBytes = request.bytes();
        budget.take(budgetBytes);
        toAsk = request.width(0);
        probeOneSuspect();
        askMore();
        awaitAnswers(nowMillis(), leastTimeoutMillis());
    }

    /** What was asked in the ended epoch may never be delivered, so other peers are asked too, or the same again. */
    void enterEpoch() {
        tried.clear();
        awaited.values().forEach(answer -> answer.activeMillis = Long.MIN_VALUE / 2);
        toAsk = request.width(0);
    }

    void repeatTo(PeerRecord source) {
        Owed lost = awaited.remove(source);
        if (lost != null) {
            source.forgive(lost);
            ask(List.of(source));
        }
    }

    /** Suspects are asked when their turn comes, but do not count, so the request never waits for them alone. */
    void askMore() {
        if (closed || toAsk == 0) {
            return;
        }
        long nowMillis = nowMillis();
        long restedMillis = Long.MAX_VALUE;
        boolean willHaveRoom = false;
        var chosen = new ArrayList<PeerRecord>();
        for (PeerRecord source : untried()) {
            boolean trusted = !source.suspect && isConnected(source);
            if (toAsk == 0 || (!trusted && willHaveRoom && timeouts == 0)) {
                break;
            } else if (source.restUntilMillis > nowMillis) {
                restedMillis = Math.min(restedMillis, source.restUntilMillis);
            } else if (!source.hasRoom(policy, nowMillis)) {
                willHaveRoom |= trusted;
            } else {
                chosen.add(source);
                if (trusted) {
                    countedOn.add(source);
                    toAsk--;
                }
            }
        }
        ask(chosen);
        afterRest.cancel();
        if (toAsk > 0 && restedMillis < Long.MAX_VALUE) {
            afterRest = host.clock().after(restedMillis - nowMillis, this::askMore);
        }
    }

    /** Returns the peers whose turn has not come, the likeliest to answer first. */
    private List<PeerRecord> untried() {
        List<PeerRecord> all = untriedOf(request.candidates());
        all.addAll(untriedOf(request.lastResorts()));
        all.sort(Comparator.comparing(source -> !isConnected(source)));
        return all;
    }

    private List<PeerRecord> untriedOf(List<? extends Peer> peers) {
        var untried = new ArrayList<PeerRecord>();
        for (Peer peer : peers) {
            PeerRecord source = requester.recordOf(peer);
            Owed answer = awaited.get(source);
            if (!tried.contains(source)
                    && !heard.contains(source)
                    && (answer == null || source.isLost(answer, policy, nowMillis()))) {
                untried.add(source);
            }
        }
        untried.sort(Comparator.comparing(source -> source.suspect));
        return untried;
    }

    private void probeOneSuspect() {
        for (PeerRecord source : untriedOf(request.candidates())) {
            if (source.suspect && source.probeMillis <= nowMillis() && mayBeAsked(source)) {
                suspect(source);
                ask(List.of(source));
                return;
            }
        }
    }

    private void ask(List<PeerRecord> sources) {
        if (sources.isEmpty()) {
            return;
        }
        long nowMillis = nowMillis();
        for (PeerRecord source : sources) {
            tried.add(source);
            awaited.computeIfAbsent(source, _ -> source.owe(nowMillis)).activeMillis = nowMillis;
        }
        request.sendTo(sources.stream().map(source -> source.peer).toList());
    }

    /** The timeout is computed again when it fires, because answers to other requests may have changed it. */
    private void awaitAnswers(long sinceMillis, long atLeastMillis) {
        long timeoutMillis = requester.timeoutMillis(sinceMillis, atLeastMillis);
        if (awaited.isEmpty() && !tried.isEmpty()) {
            // No copy can be on its way, so there is nothing to be patient for.
            timeoutMillis = Math.min(timeoutMillis, policy.retryMillis());
        }
        long leftMillis = sinceMillis + timeoutMillis - nowMillis();
        if (leftMillis > 0) {
            timeout = host.clock()
                    .after(Math.min(leftMillis, policy.retryMillis()), () -> awaitAnswers(sinceMillis, atLeastMillis));
            return;
        }
        request.timedOut();
        if (!closed) {
            hedge();
            awaitAnswers(
                    nowMillis(), Math.max(leastTimeoutMillis(), Math.min(2 * timeoutMillis, policy.retryMillis())));
        }
    }

    private long leastTimeoutMillis() {
        return Math.max(policy.leastTimeoutMillis(), request.leastTimeoutMillis());
    }

    private void hedge() {
        overdue.addAll(awaited.keySet());
        if (untried().stream()
                .noneMatch(source -> !outOfTurn.contains(source) && isConnected(source) && mayBeAsked(source))) {
            tried.clear();
        }
        toAsk = request.width(++timeouts);
        askMore();
        giveBackBudget();
    }

    private void rest(PeerRecord source, long millis) {
        source.restUntilMillis = Math.max(source.restUntilMillis, nowMillis() + millis);
        suspect(source);
        replace(source);
    }

    private void replace(PeerRecord source) {
        heard.remove(source);
        if (countedOn.remove(source)) {
            toAsk = Math.min(toAsk + 1, request.width(timeouts));
        }
        askMore();
        requester.askMore();
    }

    private void suspect(PeerRecord source) {
        source.suspect = true;
        source.probeMillis = nowMillis() + PROBE_MILLIS;
    }

    private void giveBackBudget() {
        requester.giveBack(budgetBytes);
        budgetBytes = 0;
        requester.askMore();
    }

    private boolean mayBeAsked(PeerRecord source) {
        return source.restUntilMillis <= nowMillis() && source.hasRoom(policy, nowMillis());
    }

    private boolean isConnected(PeerRecord source) {
        return host.network().isConnected(source.peer);
    }

    private long nowMillis() {
        return host.clock().steadyMillis();
    }
}
