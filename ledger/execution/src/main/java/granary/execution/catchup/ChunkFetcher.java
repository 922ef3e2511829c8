package granary.execution.catchup;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkAnswer;
import granary.protocol.message.ExecutionMessage.ChunkBusy;
import granary.protocol.message.ExecutionMessage.ChunkCancel;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Priority;
import granary.protocol.request.Request;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import granary.protocol.verify.Fault;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Fetches state sync chunks from other executors, joins their parts, and checks them in the background. The
 * {@link Requester} chooses the peers. The caller bounds how many chunks it wants at once.
 */
final class ChunkFetcher {
    /** The requests that may be open at one peer. */
    private static final int REQUESTS_PER_PEER = 2;
    /** A chunk that takes longer than this is asked of another peer as well, unless most peers are slow. */
    private static final long HEDGE_MILLIS = 1000;
    /** A peer that has sent nothing of a chunk for this long may be asked for it again. It is also the longest wait before a hedge. */
    private static final long TIMEOUT_MILLIS = 8000;
    /** Each timeout after a chunk's first has one more peer asked than the last, up to this many. */
    private static final int MOST_HEDGED_AT_ONCE = 3;

    /** How soon a chunk that every peer has refused is asked for again. */
    private static final long RETRY_MILLIS = 500;
    /** For how long a peer that sent a false chunk is not asked. */
    private static final long REST_AFTER_LIE_MILLIS = 30_000;
    /** What a chunk counts for in the budget of the link. */
    private static final int USUAL_BYTES = 512 << 10;

    private static final RequestPolicy POLICY = new RequestPolicy(
            Priority.CATCHING_UP,
            HEDGE_MILLIS,
            TIMEOUT_MILLIS,
            TIMEOUT_MILLIS,
            RETRY_MILLIS,
            TIMEOUT_MILLIS,
            REQUESTS_PER_PEER,
            REST_AFTER_LIE_MILLIS);

    /** One sending of a request, and the parts of its answer so far. Parts of two answers need not fit together. */
    private record Sent(long id, Job job, Peer peer, SortedMap<Integer, Bytes> parts) {}

    private final Host host;
    private final Requester requester;
    private final Map<Long, Sent> sent = new LinkedHashMap<>();
    private List<NodeId> peers;
    private int maxParts;
    private long nextRequest;
    private long progressMillis;
    private int nextTurn;
    private int round;

    ChunkFetcher(NodeIdentity identity, Host host) {
        this.host = host;
        peers = identity.others(Layer.EXECUTION);
        maxParts = Chunk.maxParts(identity.epoch());
        requester = new Requester(host, POLICY, peers.size());
        // Ids start at random, so that an answer to an earlier incarnation's request is not taken for a false answer.
        nextRequest = host.random().nextLong();
    }

    /** Whatever is still wanted is asked of the new epoch's executors. */
    void enter(NodeIdentity next) {
        peers = next.others(Layer.EXECUTION);
        maxParts = Chunk.maxParts(next.epoch());
        requester.enterEpoch(peers.size());
    }

    void connected(Peer peer) {
        requester.connected(peer);
    }

    /** Keeps asking until an answer passes the check, which runs as a task and throws {@link MalformedException}. */
    <T> void fetch(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done) {
        fetch(wanted, check, done, _ -> {});
    }

    <T> void fetch(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done, Consumer<NodeId> refused) {
        var job = new Job(wanted, false, check.andThen(checked -> () -> done.accept(checked)));
        job.refused = refused;
        job.open.start();
    }

    /** Asks every peer, until the next reset, and passes on one answer of each that passes the check. */
    <T> void survey(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done) {
        survey(wanted, check, done, _ -> {}, _ -> {});
    }

    /** Also tells of each peer that says that it lacks what is wanted, perhaps several times, and of each that supplies it. */
    <T> void survey(
            ChunkQuery wanted,
            Function<byte[], T> check,
            Consumer<T> done,
            Consumer<NodeId> refused,
            Consumer<NodeId> served) {
        var job = new Job(wanted, true, check.andThen(checked -> () -> done.accept(checked)));
        job.served = served;
        job.refused = refused;
        job.open.start();
    }

    /** Cancels every fetch and survey, so that none of their callbacks will run. */
    void reset() {
        round++;
        requester.cancelAll();
        List.copyOf(sent.values()).forEach(this::withdraw);
        progressMillis = host.clock().steadyMillis();
    }

    /** Wraps an event so that it is skipped if there has been a reset by the time that it runs. */
    Runnable unlessReset(Runnable event) {
        int begun = round;
        return () -> {
            if (round == begun) {
                event.run();
            }
        };
    }

    /** Wraps a task's callback likewise. */
    <T> Consumer<T> takeUnlessReset(Consumer<T> callback) {
        int begun = round;
        return result -> {
            if (round == begun) {
                callback.accept(result);
            }
        };
    }

    long millisWithoutProgress() {
        return host.clock().steadyMillis() - progressMillis;
    }

    /** Returns how much longer than usual most peers take. Liars alone cannot raise it. */
    long slownessMillis() {
        return Math.max(0, 2 * requester.usualMillis() - TIMEOUT_MILLIS);
    }

    /** Takes a {@link Chunk} or a {@link ChunkBusy}. One that answers another fetcher is ignored. */
    void receive(NodeId sender, ChunkAnswer answer) {
        Sent request = sent.get(answer.request());
        if (request == null || !request.peer.equals(sender)) {
            return;
        }
        OpenRequest open = request.job.open;
        if (answer instanceof Chunk chunk && chunk.parts() > 0) {
            request.parts.put(chunk.part(), chunk.bytes());
            if (request.parts.size() < Math.min(chunk.parts(), maxParts)) {
                open.progressed(sender);
                boundUnfinishedAnswers(sender);
                return;
            }
        }
        sent.remove(request.id);
        sentFor(request.job).stream().filter(copy -> copy.peer.equals(sender)).forEach(this::withdraw);
        if (!open.answered(sender)) {
            return;
        }
        switch (answer) {
            case ChunkBusy busy -> open.busy(sender, busy.waitMillis());
            case Chunk chunk
            when chunk.parts() == 0 -> {
                open.refused(sender);
                request.job.refused.accept(sender);
            }
            case Chunk _ ->
                host.workers()
                        .runInBackground(() -> check(request), takeUnlessReset(accept -> onChecked(request, accept)));
        }
    }

    /** Runs as a task. */
    private static Optional<Runnable> check(Sent request) {
        var answer = ByteBuffer.allocate(
                request.parts.values().stream().mapToInt(Bytes::length).sum());
        request.parts.values().forEach(part -> answer.put(part.array()));
        try {
            return Optional.of(request.job.check.apply(answer.array()));
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private void onChecked(Sent request, Optional<Runnable> accept) {
        Job job = request.job;
        if (accept.isEmpty()) {
            job.open.lied(request.peer, Fault.BAD_SNAPSHOT);
            return;
        }
        job.open.served(request.peer);
        job.served.accept((NodeId) request.peer);
        if (job.settled) {
            return;
        }
        if (!job.ofAll) {
            job.settled = true;
            sentFor(job).forEach(this::withdraw);
            host.monitor().count("snapshot.stalled_requests", job.open.finish());
        }
        progressMillis = host.clock().steadyMillis();
        accept.get().run();
    }

    /** A request that seems lost frees its place at the peer, but the parts that came for it would still take memory. */
    private void boundUnfinishedAnswers(Peer peer) {
        List<Sent> unfinished = sent.values().stream()
                .filter(request -> request.peer.equals(peer) && !request.parts.isEmpty())
                .toList();
        if (unfinished.size() > REQUESTS_PER_PEER) {
            withdraw(unfinished.getFirst());
        }
    }

    private List<Sent> sentFor(Job job) {
        return sent.values().stream().filter(request -> request.job.equals(job)).toList();
    }

    private void withdraw(Sent request) {
        sent.remove(request.id);
        host.network().send(request.peer, new ChunkCancel(request.id));
    }

    private final class Job implements Request {
        private final ChunkQuery wanted;
        private final boolean ofAll;
        /** Checks an answer in a task, and returns what to do with it on the machine's thread. */
        private final Function<byte[], Runnable> check;

        private final int turn = nextTurn++;
        private final OpenRequest open = requester.open(this);
        private Consumer<NodeId> refused = _ -> {};
        private Consumer<NodeId> served = _ -> {};
        private boolean settled;

        Job(ChunkQuery wanted, boolean ofAll, Function<byte[], Runnable> check) {
            this.wanted = wanted;
            this.ofAll = ofAll;
            this.check = check;
        }

        /** A peer that has yet to begin another answer comes last. A hedge that it kept waiting too would bring copies from several. */
        @Override
        public List<NodeId> candidates() {
            Set<Peer> unheard = sent.values().stream()
                    .filter(request -> request.parts.isEmpty())
                    .map(Sent::peer)
                    .collect(Collectors.toSet());
            return Request.inTurn(peers, turn).stream()
                    .sorted(Comparator.comparing(unheard::contains))
                    .toList();
        }

        /** With one peer at a time, a chunk whose requests were all lost would wait a timeout for each silent peer. */
        @Override
        public int width(int timeouts) {
            return ofAll ? peers.size() : Math.clamp(timeouts, 1, MOST_HEDGED_AT_ONCE);
        }

        @Override
        public long bytes() {
            return ofAll ? 0 : USUAL_BYTES;
        }

        /** The answer to the sending before may only be late, so it still counts. Any older one is withdrawn. */
        @Override
        public void sendTo(List<Peer> chosen) {
            for (Peer peer : chosen) {
                sentFor(this).reversed().stream()
                        .filter(earlier -> earlier.peer.equals(peer))
                        .skip(1)
                        .forEach(ChunkFetcher.this::withdraw);
                sent.put(nextRequest, new Sent(nextRequest, this, peer, new TreeMap<>()));
                host.network().send(peer, new ChunkRequest(nextRequest++, wanted));
            }
        }
    }
}
