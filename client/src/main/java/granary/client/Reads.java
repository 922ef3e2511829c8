package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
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

/** Verified reads. Each goes to one executor, and to more while it has no answer that is proven and fresh. */
final class Reads {
    /** Wide enough for a clock that is somewhat off. What the reader has seen saved is guarded by the floor instead. */
    static final long MAX_SEAL_AGE_MILLIS = 30_000;

    private static final int MAX_ASKED_AT_ONCE = 64;
    private static final long SLOW_MILLIS = 200;

    private static final class Open<R extends ClientMessage.Reply, T> {
        final Question<R, T> question;
        final long request;
        final long floorHeight;
        final Consumer<Optional<T>> answer;
        final Set<NodeId> asked = new TreeSet<>();
        Clock.Timer deadline = Clock.Timer.NONE;
        Clock.Timer hedge = Clock.Timer.NONE;
        long askedMillis;
        int round;

        Open(Question<R, T> question, long request, long floorHeight, Consumer<Optional<T>> answer) {
            this.question = question;
            this.request = request;
            this.floorHeight = floorHeight;
            this.answer = answer;
        }

        ClientMessage message() {
            return question.message(request, floorHeight);
        }
    }

    private final Verifier verifier;
    private final Host host;
    private final Checks checks;
    private final Links links;
    private final Floor floor;
    private final ExecutorChoice executors;
    private final Patience reading = new Patience(200, 500);
    private final SequencedSet<Open<?, ?>> queued = new LinkedHashSet<>();
    private final SortedMap<Long, Open<?, ?>> asked = new TreeMap<>();
    private long nextRequest;

    Reads(Verifier verifier, Host host, Checks checks, Links links, Floor floor, ExecutorChoice executors) {
        this.verifier = verifier;
        this.host = host;
        this.checks = checks;
        this.links = links;
        this.floor = floor;
        this.executors = executors;
    }

    /** The answer is empty if no executor proved one in time. */
    <R extends ClientMessage.Reply, T> void ask(
            Question<R, T> question, long timeoutMillis, Consumer<Optional<T>> answer) {
        var read = new Open<>(question, nextRequest++, floor.height(), answer);
        read.deadline = host.clock().after(timeoutMillis, () -> finish(read, Optional.empty()));
        queued.add(read);
        askQueued();
    }

    boolean isIdle() {
        return asked.isEmpty();
    }

    void reply(NodeId executor, ClientMessage.Reply reply) {
        Open<?, ?> read = asked.get(reply.request());
        if (read == null || !read.asked.contains(executor)) {
            return;
        }
        if (!read.question.replyType().isInstance(reply)) {
            reject(read, executor, Fault.BAD_PROOF);
        } else if (reply.seal().height() < read.floorHeight) {
            reject(read, executor, Fault.STALE_READ);
        } else if (reply.seal().timeMillis() < host.clock().wallMillis() - MAX_SEAL_AGE_MILLIS) {
            // No lie: the ledger may be standing still, or our clock may be wrong.
            host.monitor().count("client.reads_too_old", 1);
        } else {
            check(read, executor, reply);
        }
    }

    void connected(NodeId executor) {
        for (Open<?, ?> read : asked.values()) {
            if (read.asked.isEmpty() || read.asked.contains(executor)) {
                read.asked.add(executor);
                host.network().send(executor, read.message());
            }
        }
    }

    void disconnected(NodeId executor) {
        for (Open<?, ?> read : asked.values()) {
            if (read.asked.remove(executor) && read.asked.isEmpty()) {
                send(read, executors.first(1));
            }
        }
    }

    private void askQueued() {
        while (asked.size() < MAX_ASKED_AT_ONCE && !queued.isEmpty()) {
            Open<?, ?> read = queued.removeFirst();
            asked.put(read.request, read);
            read.askedMillis = host.clock().steadyMillis();
            send(read, executors.toAskFirst(read.askedMillis, reading.usualMillis() > SLOW_MILLIS));
        }
    }

    private void send(Open<?, ?> read, List<NodeId> whom) {
        read.asked.addAll(whom);
        host.network().sendToAll(whom, read.message());
        read.hedge.cancel();
        read.hedge = host.clock().after(reading.millisAfter(read.round), () -> {
            read.round++;
            host.monitor().count("client.reads_hedged", 1);
            // After one hedge only the oldest read goes wider, and the others follow whoever answers it.
            boolean widen = read.round == 1 || asked.firstKey() == read.request;
            send(read, executors.first(widen ? 2 * read.asked.size() + 1 : 1));
        });
    }

    private void reject(Open<?, ?> read, NodeId executor, Fault fault) {
        links.caught(executor, fault);
        send(read, executors.first(read.asked.size()));
    }

    private <R extends ClientMessage.Reply, T> void check(Open<R, T> read, NodeId executor, ClientMessage.Reply any) {
        R reply = read.question.replyType().cast(any);
        checks.underSeal(
                executor,
                reply.seal(),
                read.question.hashes(reply),
                () -> asked.containsKey(read.request),
                seal -> read.question.check(verifier, seal, reply),
                (seal, proven) -> conclude(read, executor, seal, proven));
    }

    private <T> void conclude(Open<?, T> read, NodeId executor, Seal seal, Optional<T> proven) {
        if (!asked.containsKey(read.request)) {
            return;
        }
        if (proven.isEmpty()) {
            reject(read, executor, Fault.BAD_PROOF);
            return;
        }
        reading.observe(host.clock().steadyMillis() - read.askedMillis);
        executors.won(executor, read.asked);
        floor.raise(seal.height());
        finish(read, proven);
    }

    private <T> void finish(Open<?, T> read, Optional<T> answer) {
        read.deadline.cancel();
        read.hedge.cancel();
        queued.remove(read);
        asked.remove(read.request);
        askQueued();
        read.answer.accept(answer);
    }
}
