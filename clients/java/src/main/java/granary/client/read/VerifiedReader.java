package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.ExecutorSelector;
import granary.client.peer.Floor;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.client.peer.ResponseVerifier;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Sends read queries to executors and verifies their proofs. Each query goes to one executor. While it has no answer that
 * is proven and fresh, it is hedged to a quorum, and then to all, as far as the {@link HedgeGate} allows.
 *
 * <p>No executor's pace decides how long the client waits, or whom it asks. The wait is fixed unless most executors are
 * slow, and an executor that is late loses its place to the next in the order, never to the one that answered first.
 * So does one behind which reads have been queueing for as long.
 */
public final class VerifiedReader {
    /**
     * An answer under a seal older than this is rejected. This age allows for a clock that is somewhat off. The floor,
     * not this limit, guarantees read-your-writes.
     */
    static final long MAX_SEAL_AGE_MILLIS = 30_000;

    /** The reads that may be open. */
    private static final int MAX_ASKED_AT_ONCE = 64;

    /**
     * On a slow network a read holds its place for seconds, and those behind it would use up their time in the queue.
     * So this many reads of one record then share a place. The network counts as slow while blocks take over 3 s.
     */
    private static final int SMALL_READS_PER_PLACE = 8;

    /**
     * After this long with hardly a reply, queued reads of one record are each sent to one executor, up to 512 reads in
     * all. Replies are slow on a narrow link too, but there they keep coming. If hardly any come for this long, the
     * link is far or stalled, and not full. Small reads are then asked once from the queue, and keep their turn in it.
     */
    private static final long QUIET_MILLIS = 1500;

    /**
     * With this many replies in {@link #QUIET_MILLIS} the link may be full, and no read is asked ahead. A link that
     * carries fewer small replies could not serve a client anyway.
     */
    private static final int QUIET_REPLIES = 16;

    /**
     * A link is not full if it carries under half of what it has carried since reads began to queue. It may have
     * narrowed meanwhile, so that number loses one part in this many at each look.
     */
    private static final int MOST_REPLIES_FADE = 32;

    /**
     * An executor is late with a read after this long, and a millisecond more for every few leaves. A late executor
     * loses its place to the next, and the read is hedged unless most executors are slow. The place also moves on this
     * often while reads queue for longer.
     */
    private static final long LATE_MILLIS = 200;

    /** A read is given one more millisecond for this many leaves. */
    private static final int LEAVES_PER_MILLI = 4;

    /** The client returns to its own executor when no other has been late for this long. */
    private static final long RETURN_MILLIS = 30_000;

    private static final class Open<R extends ClientMessage.Reply, T> {
        final ReadQuery<R, T> query;
        final long request;
        final long floorHeight;
        final long queuedMillis;
        final Consumer<Optional<T>> answer;
        final Set<NodeId> asked = new TreeSet<>();

        /** The executors that may still reply, once for each request, however late. */
        final Set<NodeId> awaited = new TreeSet<>();

        Clock.Timer deadline = Clock.Timer.NONE;
        Clock.Timer late = Clock.Timer.NONE;
        Clock.Timer hedge = Clock.Timer.NONE;
        int round;
        boolean probe;
        /** When the first executor was asked, and when the last. */
        long askedMillis;

        long sentMillis;

        Open(ReadQuery<R, T> query, long request, long floorHeight, long queuedMillis, Consumer<Optional<T>> answer) {
            this.query = query;
            this.request = request;
            this.floorHeight = floorHeight;
            this.queuedMillis = queuedMillis;
            this.answer = answer;
        }

        ClientMessage message() {
            return query.message(request, floorHeight);
        }

        boolean fits(ClientMessage.Reply reply) {
            return query.replyType().isInstance(reply)
                    && query.fits(query.replyType().cast(reply));
        }

        boolean isSmall() {
            return query.leaves() == 1;
        }

        long lateMillis() {
            return LATE_MILLIS + query.leaves() / LEAVES_PER_MILLI;
        }
    }

    private final Verifier verifier;
    private final Host host;
    private final ResponseVerifier responseVerifier;
    private final PeerHealth peerHealth;
    private final LedgerClock ledger;
    private final Floor floor;
    private final ExecutorSelector executors;
    private final OwedReplies owed;
    private final HedgeGate gate;
    private final SequencedSet<Open<?, ?>> queued = new LinkedHashSet<>();
    private final SortedMap<Long, Open<?, ?>> asked = new TreeMap<>();

    /** The queued reads that have been sent to one executor. They are not hedged until they have a place. */
    private final SortedMap<Long, Open<?, ?>> askedAhead = new TreeMap<>();

    private boolean awaitsQuiet;
    private long replies;
    private long mostReplies;
    private long nextRequest;
    private long passedOverMillis = LedgerClock.NEVER;

    public VerifiedReader(
            Verifier verifier,
            Host host,
            ResponseVerifier responseVerifier,
            PeerHealth peerHealth,
            LedgerClock ledger,
            Floor floor,
            ExecutorSelector executors) {
        this.verifier = verifier;
        this.host = host;
        this.responseVerifier = responseVerifier;
        this.peerHealth = peerHealth;
        this.ledger = ledger;
        this.floor = floor;
        this.executors = executors;
        nextRequest = RequestNumbers.firstIn(verifier.epoch());
        gate = new HedgeGate(host.clock());
        owed = new OwedReplies(verifier.epoch().execution(), host.clock(), gate);
    }

    /** The answer is empty if no executor proved one in time. */
    public <R extends ClientMessage.Reply, T> void ask(
            ReadQuery<R, T> query, long timeoutMillis, Consumer<Optional<T>> answer) {
        ask(query, floor.height(), timeoutMillis, answer);
    }

    /** Serves as a {@link PresentHeight.SealSource}. */
    public void fetchSeal(long height, Runnable ended) {
        ask(new RangeQuery(LeafRange.of(0)), height, MAX_SEAL_AGE_MILLIS, _ -> ended.run());
    }

    private <R extends ClientMessage.Reply, T> void ask(
            ReadQuery<R, T> query, long floorHeight, long timeoutMillis, Consumer<Optional<T>> answer) {
        var read = new Open<>(query, nextRequest++, floorHeight, host.clock().steadyMillis(), answer);
        read.deadline = host.clock().after(timeoutMillis, () -> finish(read, Optional.empty()));
        queued.add(read);
        askQueued();
        awaitQuiet();
    }

    public boolean isIdle() {
        return asked.isEmpty();
    }

    public void reply(NodeId executor, ClientMessage.Reply reply) {
        if (!owed.replied(executor, reply.request(), reply.leafCount())) {
            host.network().unwanted(executor);
        }
        replies++;
        Open<?, ?> read = asked.getOrDefault(reply.request(), askedAhead.get(reply.request()));
        if (read != null && read.awaited.remove(executor)) {
            take(read, executor, reply);
        }
        asked.values().forEach(open -> offer(open, executor));
    }

    /** Resends the executor's requests, since any that were sent while the link was down are lost. */
    public void connected(NodeId executor) {
        owed.forget(executor);
        for (Open<?, ?> read : asked.values()) {
            if (read.asked.contains(executor)) {
                send(read, executor);
            } else {
                offer(read, executor);
            }
        }
    }

    public void disconnected(NodeId executor) {
        owed.forget(executor);
        asked.values().forEach(read -> replace(read, executor));
    }

    private void take(Open<?, ?> read, NodeId executor, ClientMessage.Reply reply) {
        if (!read.fits(reply)) {
            reject(executor, Fault.BAD_PROOF);
        } else if (reply.seal().height() < read.floorHeight) {
            reject(executor, Fault.STALE_READ);
        } else if (reply.seal().timeMillis() < host.clock().wallMillis() - MAX_SEAL_AGE_MILLIS) {
            // An old seal is not the executor's fault: the ledger may be stalled, or the local clock wrong.
            host.monitor().count("client.reads_too_old", 1);
        } else {
            check(read, executor, reply);
        }
    }

    private void askQueued() {
        while (!queued.isEmpty() && placesTaken() < MAX_ASKED_AT_ONCE) {
            Open<?, ?> read = queued.removeFirst();
            askedAhead.remove(read.request);
            asked.put(read.request, read);
            read.askedMillis = host.clock().steadyMillis();
            reviewPreferred(read);
            for (NodeId first : firstFor(read)) {
                if (owed.owes(first, read.request)) {
                    read.asked.add(first);
                } else {
                    send(read, first);
                }
                read.late = host.clock().after(read.lateMillis(), () -> passOver(first));
            }
            hedgeLater(read);
        }
    }

    /** A read that was asked ahead stays with that executor while its replies are coming, or a narrow link would carry both. */
    private List<NodeId> firstFor(Open<?, ?> read) {
        List<NodeId> ahead = read.awaited.stream()
                .filter(executor -> peerHealth.isUsable(executor) && owed.isAnswering(executor, read.request))
                .toList();
        return ahead.isEmpty() ? executors.first(1) : ahead;
    }

    private void awaitQuiet() {
        if (awaitsQuiet || queued.isEmpty()) {
            return;
        }
        awaitsQuiet = true;
        long repliesBefore = replies;
        host.clock().after(QUIET_MILLIS, () -> {
            awaitsQuiet = false;
            long came = replies - repliesBefore;
            mostReplies = queued.isEmpty() ? 0 : Math.max(came, mostReplies - mostReplies / MOST_REPLIES_FADE);
            // A range is long, and may have filled the link all this time.
            if (came < Math.max(QUIET_REPLIES, mostReplies / 2)
                    && asked.values().stream().allMatch(Open::isSmall)) {
                executors.first(1).forEach(this::askAhead);
            }
            awaitQuiet();
        });
    }

    private void askAhead(NodeId executor) {
        for (Open<?, ?> read : queued) {
            if (asked.size() + askedAhead.size() >= MAX_ASKED_AT_ONCE * SMALL_READS_PER_PLACE) {
                return;
            }
            if (read.isSmall() && askedAhead.putIfAbsent(read.request, read) == null) {
                transmit(read, executor);
            }
        }
    }

    private long placesTaken() {
        long sharing =
                ledger.isSlow() ? asked.values().stream().filter(Open::isSmall).count() : 0;
        return asked.size() - sharing + sharing / SMALL_READS_PER_PLACE;
    }

    /** An executor that is never quite late can still be too slow for the load, and then reads wait to be asked. */
    private void reviewPreferred(Open<?, ?> next) {
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis - LATE_MILLIS >= Math.max(next.queuedMillis, passedOverMillis)) {
            executors.first(1).forEach(this::passOver);
        } else if (nowMillis - RETURN_MILLIS >= passedOverMillis) {
            executors.preferOwn();
        }
    }

    private void passOver(NodeId executor) {
        if (executors.passOver(executor)) {
            passedOverMillis = host.clock().steadyMillis();
        }
    }

    private void hedgeLater(Open<?, ?> read) {
        long waitMillis = Math.clamp(2 * owed.usualMillis(), read.lateMillis(), Backoff.MAX_MILLIS);
        read.hedge = host.clock().after(Backoff.millisAfter(waitMillis, read.round), () -> {
            host.monitor().count("client.reads_hedged", 1);
            read.probe |= !mayHedge(read) && gate.takeProbe();
            if (width(read) == executors.size()) {
                repeat(read);
            }
            read.round++;
            widen(read);
            hedgeLater(read);
        });
    }

    /** Returns how many executors the read should be with by now. */
    private int width(Open<?, ?> read) {
        return switch (read.round) {
            case 0 -> 1;
            case 1 -> executors.quorum();
            default -> executors.size();
        };
    }

    private void widen(Open<?, ?> read) {
        executors.first(executors.size()).forEach(executor -> offer(read, executor));
    }

    /** An executor that has no room for a hedge is offered it again when it next replies. */
    private void offer(Open<?, ?> read, NodeId executor) {
        if (read.asked.size() < width(read)
                && !read.asked.contains(executor)
                && peerHealth.isUsable(executor)
                && (read.asked.isEmpty() || (owed.hasRoom(executor) && mayHedge(read)))) {
            send(read, executor);
        }
    }

    private boolean mayHedge(Open<?, ?> read) {
        return read.probe || gate.isOpenFor(read.askedMillis, read.sentMillis);
    }

    /** Asks again where no reply is still to be expected. A request may also have been lost, so the oldest read asks everywhere. */
    private void repeat(Open<?, ?> read) {
        boolean oldest = asked.firstKey() == read.request;
        for (NodeId executor : executors.first(executors.size())) {
            if (read.asked.contains(executor)
                    && owed.hasRoom(executor)
                    && mayHedge(read)
                    && (oldest || !owed.owes(executor, read.request) || owed.hasLeftOut(executor, read.request))) {
                send(read, executor);
            }
        }
    }

    private void send(Open<?, ?> read, NodeId executor) {
        read.asked.add(executor);
        transmit(read, executor);
    }

    private void transmit(Open<?, ?> read, NodeId executor) {
        read.awaited.add(executor);
        read.sentMillis = host.clock().steadyMillis();
        owed.asked(executor, read.request, read.query.leaves());
        host.network().send(executor, read.message());
    }

    private void replace(Open<?, ?> read, NodeId executor) {
        if (read.asked.remove(executor)) {
            widen(read);
        }
    }

    private void reject(NodeId executor, Fault fault) {
        peerHealth.ban(executor, fault);
        asked.values().forEach(read -> replace(read, executor));
    }

    private <R extends ClientMessage.Reply, T> void check(Open<R, T> read, NodeId executor, ClientMessage.Reply any) {
        R reply = read.query.replyType().cast(any);
        Optional<Verified<Seal>> known = responseVerifier.known(reply.seal());
        if (responseVerifier.isBusy() && known.isPresent() && reply.leafCount() == 1) {
            // One path costs far less than two hand-overs, which would limit the rate once replies queue for the
            // worker.
            conclude(read, executor, known.get().value(), read.query.check(verifier, known.get(), reply));
            return;
        }
        responseVerifier.underSeal(
                executor,
                reply.seal(),
                read.query.bytes(reply),
                () -> isUnderWay(read),
                seal -> read.query.check(verifier, seal, reply),
                (seal, proven) -> conclude(read, executor, seal, proven));
    }

    private <T> void conclude(Open<?, T> read, NodeId executor, Seal seal, Optional<T> proven) {
        if (!isUnderWay(read)) {
            return;
        }
        if (proven.isEmpty()) {
            reject(executor, Fault.BAD_PROOF);
            return;
        }
        floor.raise(seal.height());
        finish(read, proven);
    }

    private boolean isUnderWay(Open<?, ?> read) {
        return asked.containsKey(read.request) || askedAhead.containsKey(read.request);
    }

    private <T> void finish(Open<?, T> read, Optional<T> answer) {
        read.deadline.cancel();
        read.late.cancel();
        read.hedge.cancel();
        queued.remove(read);
        askedAhead.remove(read.request);
        asked.remove(read.request);
        askQueued();
        read.answer.accept(answer);
    }
}
