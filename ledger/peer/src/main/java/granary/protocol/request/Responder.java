package granary.protocol.request;

import granary.protocol.genesis.Peer;
import granary.protocol.limit.PeerRate;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Schedules the answers to one kind of request. Peers take turns, and all the connections of a member share one. A peer
 * that is over its rate or its queue is told at once for how long this node is busy, so that it can ask another.
 *
 * <p>Catching up yields to live work in three ways. It has one background task at a time. While the node's live work is
 * behind, that task rests for four fifths of the time or more. And its answers wait in an {@link AnswerOutbox} for an
 * empty link. It never stops altogether, since live work may be waiting for the peer that catches up.
 *
 * @param <R> the request
 */
public final class Responder<R> {
    /** For how long a node says that it is busy when a peer has too many requests waiting. */
    static final int QUEUE_FULL_MILLIS = 100;
    /** While live work is behind, each task for a peer that catches up is followed by a rest this many times as long. */
    static final long REST_FACTOR = 4;
    /** The shortest such rest. */
    static final long LEAST_REST_MILLIS = 50;
    /** The longest such rest. */
    static final long MOST_REST_MILLIS = 1000;

    /** A request and who sent it. */
    public record Asked<R>(Peer peer, R request) {}

    /** The messages of one answer, which should have no more than about 64 KiB each, and what it cost to make and send. */
    public record Reply(List<? extends Message> parts, long costBytes) {}

    /** Makes the answers. */
    public interface Source<R> {
        /** Answers the first of these requests or more, in order, in one background task. It calls back exactly once. */
        void answer(List<Asked<R>> requests, Consumer<List<Reply>> done);

        /** Returns the message that says that the request may be made again after so long. */
        Message busy(R request, int waitMillis);
    }

    /**
     * What the peers may have.
     *
     * @param rate what they are served, which several responders may share
     * @param waitingEach the requests that one payer may have waiting
     * @param perTask the requests that one task is given
     */
    public record Limits(Priority priority, PeerRate rate, int waitingEach, int perTask) {}

    private final Host host;
    private final Limits limits;
    private final BooleanSupplier liveWorkIsBehind;
    private final Source<R> source;
    private final AnswerOutbox outbox;
    /** Only payers with requests waiting are here, and the one that was served last is last. */
    private final SequencedMap<Peer, Deque<Asked<R>>> waiting = new LinkedHashMap<>();

    private boolean working;
    private boolean closed;

    public Responder(Host host, Limits limits, BooleanSupplier liveWorkIsBehind, Source<R> source) {
        this.host = host;
        this.limits = limits;
        this.liveWorkIsBehind = liveWorkIsBehind;
        this.source = source;
        outbox = new AnswerOutbox(host, limits.priority, this::workMore);
    }

    public void submit(Peer peer, R request) {
        var asked = new Asked<>(peer, request);
        if (closed || refuseIfUnaffordable(asked)) {
            return;
        }
        Deque<Asked<R>> line = lineOf(peer);
        if (line.size() >= limits.waitingEach) {
            host.network().send(peer, source.busy(request, QUEUE_FULL_MILLIS));
        } else {
            line.add(asked);
            workMore();
        }
    }

    /** The reply is at hand, so it needs no task unless earlier replies are still unsent. */
    public void submit(Peer peer, R request, Reply atHand) {
        if (outbox.isBackedUp(peer)) {
            submit(peer, request);
        } else if (!closed && !refuseIfUnaffordable(new Asked<>(peer, request))) {
            send(peer, atHand);
        }
    }

    /** Drops the peer's matching requests that have not been begun, and the matching messages that have not been sent. */
    public void cancel(Peer peer, Predicate<R> request, Predicate<Message> part) {
        waiting.computeIfPresent(SharedRate.payerOf(peer), (_, line) -> {
            line.removeIf(asked -> asked.peer.equals(peer) && request.test(asked.request));
            return line.isEmpty() ? null : line;
        });
        outbox.cancel(peer, part);
    }

    /** Drops everything. The timer that retries what is unsent would otherwise keep the source in memory. */
    public void close() {
        closed = true;
        waiting.clear();
        outbox.clear();
    }

    private void workMore() {
        if (working) {
            return;
        }
        List<Asked<R>> taken = takeInTurn();
        if (!taken.isEmpty()) {
            working = true;
            long beganMillis = host.clock().steadyMillis();
            source.answer(taken, replies -> onReplies(taken, replies, beganMillis));
        }
    }

    private List<Asked<R>> takeInTurn() {
        var taken = new ArrayList<Asked<R>>();
        var payers = new ArrayDeque<>(waiting.keySet());
        payers.removeIf(outbox::isBackedUp);
        while (!payers.isEmpty() && taken.size() < limits.perTask) {
            Peer payer = payers.remove();
            Deque<Asked<R>> line = lineOf(payer);
            Asked<R> next = line.remove();
            waiting.remove(payer);
            if (!line.isEmpty()) {
                waiting.putLast(payer, line);
                payers.add(payer);
            }
            if (!refuseIfUnaffordable(next)) {
                taken.add(next);
            }
        }
        return taken;
    }

    private void onReplies(List<Asked<R>> taken, List<Reply> replies, long beganMillis) {
        if (closed) {
            return;
        }
        for (int i = 0; i < replies.size(); i++) {
            send(taken.get(i).peer, replies.get(i));
        }
        taken.subList(replies.size(), taken.size())
                .reversed()
                .forEach(left -> lineOf(left.peer).addFirst(left));
        if (limits.priority == Priority.CATCHING_UP && liveWorkIsBehind.getAsBoolean()) {
            long tookMillis = host.clock().steadyMillis() - beganMillis;
            host.clock().after(Math.clamp(REST_FACTOR * tookMillis, LEAST_REST_MILLIS, MOST_REST_MILLIS), this::resume);
        } else {
            resume();
        }
    }

    private void resume() {
        working = false;
        workMore();
    }

    private void send(Peer peer, Reply reply) {
        limits.rate.charge(peer, reply.costBytes);
        outbox.send(peer, reply.parts);
    }

    private boolean refuseIfUnaffordable(Asked<R> asked) {
        long waitMillis = limits.rate.waitMillis(asked.peer);
        if (waitMillis > 0) {
            host.network().send(asked.peer, source.busy(asked.request, Math.clamp(waitMillis, 1, Integer.MAX_VALUE)));
        }
        return waitMillis > 0;
    }

    private Deque<Asked<R>> lineOf(Peer peer) {
        return waiting.computeIfAbsent(SharedRate.payerOf(peer), _ -> new ArrayDeque<>());
    }
}
