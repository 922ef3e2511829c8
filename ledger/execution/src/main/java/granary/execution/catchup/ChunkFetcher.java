package granary.execution.catchup;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches state sync chunks from other executors, with hedged requests. A late chunk is also requested from another
 * peer, so a peer that stalls costs a second and then only occupies its own two request slots. The caller bounds how
 * many chunks it wants at once.
 *
 * <p>On a slow link the answers share the bandwidth, and all come late together. So a peer whose answer comes after its
 * request was given up is waited for longer from then on.
 */
final class ChunkFetcher {
    /** The requests that may be open at one peer. */
    private static final int REQUESTS_PER_PEER = 2;
    /** A chunk that takes longer than this is asked of another peer as well. */
    private static final long HEDGE_MILLIS = 1000;
    /** A request is given up after this long, unless its peer has answered late before. */
    private static final long TIMEOUT_MILLIS = 8000;

    /**
     * A peer that has answered late is waited for twice as long as it took, up to this. This is less than the lease of
     * a pinned height, which only the next request renews.
     */
    private static final long LONGEST_TIMEOUT_MILLIS = 55_000;

    /** For how long a peer that refused is not asked. */
    private static final long REST_AFTER_REFUSAL_MILLIS = 500;
    /** For how long a peer that sent a false chunk is not asked. */
    private static final long REST_AFTER_LIE_MILLIS = 30_000;

    /** A peer that chunks are requested from. */
    private static final class Source {
        final NodeId node;
        int requests;
        long restUntilMillis = Long.MIN_VALUE;
        long timeoutMillis = TIMEOUT_MILLIS;

        /** The latest request that timed out. */
        @Nullable
        GivenUp givenUp;

        Source(NodeId node) {
            this.node = node;
        }
    }

    private static final class Job {
        final ChunkQuery wanted;

        /** Checks an answer in a task, and returns what to do with it on the machine's thread. */
        final Function<byte[], Runnable> check;

        /** The peers whose answers are awaited or being checked. */
        final List<Source> asked = new ArrayList<>();

        long askedMillis;
        boolean settled;

        Job(ChunkQuery wanted, Function<byte[], Runnable> check) {
            this.wanted = wanted;
            this.check = check;
        }
    }

    private record GivenUp(long id, long sentMillis) {}

    private record Request(
            long id, Job job, Source source, long sentMillis, long deadlineMillis, SortedMap<Integer, Bytes> parts) {}

    private final Host host;

    private final List<Job> jobs = new ArrayList<>();
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private List<Source> sources;
    private int faults;
    private long nextRequest;
    private long progressMillis;
    private int nextSource;
    private int round;

    ChunkFetcher(NodeIdentity identity, Host host) {
        this.host = host;
        sources = identity.others(Layer.EXECUTION).stream().map(Source::new).toList();
        faults = identity.epoch().execution().faults();
        // Ids start at random, so that an answer to an earlier incarnation's request is not taken for a false answer.
        nextRequest = host.random().nextLong();
    }

    /** Whatever is still wanted is asked of the new epoch's executors, from the next tick on. */
    void enter(NodeIdentity next) {
        sources = next.others(Layer.EXECUTION).stream().map(Source::new).toList();
        faults = next.epoch().execution().faults();
        requests.clear();
        jobs.forEach(job -> job.asked.clear());
    }

    /** Keeps asking until an answer passes the check, which runs as a task and throws {@link MalformedException}. */
    <T> void fetch(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done) {
        jobs.add(job(wanted, check, done));
        dispatch();
    }

    /** Asks every peer once, and passes on each answer that passes the check. */
    <T> void survey(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done) {
        sources.forEach(source -> ask(job(wanted, check, done), source));
    }

    /** Cancels every fetch and survey, so that none of their callbacks will run. */
    void reset() {
        round++;
        jobs.clear();
        requests.clear();
        sources.forEach(source -> source.requests = 0);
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

    /** Returns how much longer than usual more than f peers are waited for. Liars alone cannot raise it. */
    long slownessMillis() {
        return sources.stream()
                .map(source -> source.timeoutMillis - TIMEOUT_MILLIS)
                .sorted(Comparator.reverseOrder())
                .skip(faults)
                .findFirst()
                .orElse(0L);
    }

    void receive(NodeId sender, Chunk chunk) {
        Request request = requests.get(chunk.request());
        if (request == null || !request.source.node.equals(sender)) {
            waitLongerIfLate(sender, chunk.request());
            return;
        }
        request.parts.put(chunk.part(), chunk.bytes());
        if (request.parts.size() < chunk.parts()) {
            return;
        }
        requests.remove(chunk.request());
        if (chunk.parts() == 0 || request.job.settled) {
            end(request, chunk.parts() == 0 ? REST_AFTER_REFUSAL_MILLIS : 0);
            dispatch();
        } else {
            int begun = round;
            host.workers().runInBackground(() -> check(request), accept -> {
                if (round == begun) {
                    onChecked(request, accept);
                }
            });
        }
    }

    void tick() {
        long nowMillis = host.clock().steadyMillis();
        for (Iterator<Request> all = requests.values().iterator(); all.hasNext(); ) {
            Request request = all.next();
            if (nowMillis > request.deadlineMillis) {
                all.remove();
                request.source.timeoutMillis = TIMEOUT_MILLIS;
                request.source.givenUp = new GivenUp(request.id, request.sentMillis);
                host.monitor().count("snapshot.stalled_requests", 1);
                end(request, TIMEOUT_MILLIS);
            }
        }
        dispatch();
    }

    private void waitLongerIfLate(NodeId sender, long request) {
        for (Source source : sources) {
            if (source.node.equals(sender)
                    && source.givenUp instanceof GivenUp(long id, long sentMillis)
                    && id == request) {
                source.timeoutMillis = Math.min(2 * (host.clock().steadyMillis() - sentMillis), LONGEST_TIMEOUT_MILLIS);
            }
        }
    }

    private static <T> Job job(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done) {
        return new Job(wanted, answer -> {
            T checked = check.apply(answer);
            return () -> done.accept(checked);
        });
    }

    /** Runs as a task. */
    private static Optional<Runnable> check(Request request) {
        var answer = ByteBuffer.allocate(
                request.parts.values().stream().mapToInt(Bytes::length).sum());
        request.parts.values().forEach(part -> answer.put(part.array()));
        try {
            return Optional.of(request.job.check.apply(answer.array()));
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private void onChecked(Request request, Optional<Runnable> accept) {
        end(request, accept.isPresent() ? 0 : REST_AFTER_LIE_MILLIS);
        if (accept.isEmpty()) {
            host.monitor().blame(request.source.node, Fault.BAD_SNAPSHOT);
        } else if (!request.job.settled) {
            request.job.settled = true;
            jobs.remove(request.job);
            progressMillis = host.clock().steadyMillis();
            accept.get().run();
        }
        dispatch();
    }

    private void end(Request request, long restMillis) {
        Source source = request.source;
        source.requests--;
        source.restUntilMillis = Math.max(source.restUntilMillis, host.clock().steadyMillis() + restMillis);
        request.job.asked.remove(source);
        // The next peer is asked at once, or each refusal would cost a second while a silent peer is also being
        // awaited.
        request.job.askedMillis = host.clock().steadyMillis() - HEDGE_MILLIS;
    }

    private void dispatch() {
        long nowMillis = host.clock().steadyMillis();
        for (Job job : jobs) {
            if (job.asked.isEmpty() || nowMillis - job.askedMillis >= HEDGE_MILLIS) {
                freeSource(job, nowMillis).ifPresent(source -> ask(job, source));
            }
        }
    }

    private Optional<Source> freeSource(Job job, long nowMillis) {
        for (int tried = 0; tried < sources.size(); tried++) {
            nextSource = (nextSource + 1) % sources.size();
            Source source = sources.get(nextSource);
            boolean free = source.requests < REQUESTS_PER_PEER && source.restUntilMillis <= nowMillis;
            if (free && !job.asked.contains(source) && host.network().isConnected(source.node)) {
                return Optional.of(source);
            }
        }
        return Optional.empty();
    }

    private void ask(Job job, Source source) {
        job.asked.add(source);
        job.askedMillis = host.clock().steadyMillis();
        source.requests++;
        requests.put(
                nextRequest,
                new Request(
                        nextRequest,
                        job,
                        source,
                        job.askedMillis,
                        job.askedMillis + source.timeoutMillis,
                        new TreeMap<>()));
        host.network().send(source.node, new ChunkRequest(nextRequest++, job.wanted));
    }
}
