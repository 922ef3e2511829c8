package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.PeerHealth;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches pages of entries from indexers, the executors that keep the index, and fails over among them. The client is
 * not told which executors those are. A query goes to one executor, and on to the next when that one lacks the entries,
 * lies, or is late.
 */
public final class IndexerClient {
    /** This is half of the requests that an executor will hold for a member. */
    private static final int MAX_ASKED_AT_ONCE = 128;

    private static final long LATE_MILLIS = 600;
    private static final long BETWEEN_LAPS_MILLIS = 250;

    private static final class Open<T> {
        final long number;
        final PageQuery<T> query;
        final Consumer<Optional<T>> answer;

        /** The executors that were asked in the current pass over all of them. */
        final Set<NodeId> tried = new TreeSet<>();

        /** The executors that may still reply, once for each request, however late. */
        final Set<NodeId> awaited = new TreeSet<>();

        Clock.Timer deadline = Clock.Timer.NONE;
        Clock.Timer next = Clock.Timer.NONE;

        @Nullable
        NodeId latest;

        int laps;

        Open(long number, PageQuery<T> query, Consumer<Optional<T>> answer) {
            this.number = number;
            this.query = query;
            this.answer = answer;
        }
    }

    private final Host host;
    private final PeerHealth peerHealth;
    private final IndexerSelector choice;
    private final SequencedSet<Open<?>> queued = new LinkedHashSet<>();
    private final SortedMap<Long, Open<?>> asked = new TreeMap<>();
    private long nextNumber;

    public IndexerClient(Genesis genesis, int member, Host host, PeerHealth peerHealth) {
        this.host = host;
        this.peerHealth = peerHealth;
        choice = new IndexerSelector(genesis, member, host.clock(), peerHealth);
    }

    <T> void ask(PageQuery<T> query, long timeoutMillis, Consumer<Optional<T>> answer) {
        var open = new Open<>(nextNumber++, query, answer);
        open.deadline = host.clock().after(timeoutMillis, () -> finish(open, Optional.empty()));
        queued.add(open);
        askQueued();
    }

    public void reply(NodeId executor, ClientMessage.IndexReply reply) {
        Open<?> open = asked.get(reply.request());
        if (open == null || !open.awaited.remove(executor)) {
            host.network().unwanted(executor);
            return;
        }
        if (reply instanceof ClientMessage.NotIndexed) {
            host.monitor().count("client.pages_not_indexed", 1);
            moveOn(open, executor);
        } else {
            check(open, executor, reply);
        }
    }

    /** Resends the executor's requests, since any that were sent while the link was down are lost. */
    public void connected(NodeId executor) {
        for (Open<?> open : asked.values()) {
            if (open.awaited.contains(executor)) {
                host.network().send(executor, open.query.request(open.number));
            }
        }
    }

    public void disconnected(NodeId executor) {
        for (Open<?> open : asked.values()) {
            if (open.awaited.remove(executor)) {
                moveOn(open, executor);
            }
        }
    }

    private <T> void check(Open<T> open, NodeId indexer, ClientMessage.IndexReply reply) {
        open.query.check(indexer, reply, () -> asked.containsKey(open.number), verdict -> {
            switch (verdict) {
                case Verified<T> page -> {
                    choice.answered(indexer);
                    finish(open, Optional.of(page.value()));
                }
                case Rejected<T>(Fault fault) -> {
                    peerHealth.ban(indexer, fault);
                    moveOn(open, indexer);
                }
            }
        });
    }

    private void askQueued() {
        while (asked.size() < MAX_ASKED_AT_ONCE && !queued.isEmpty()) {
            Open<?> open = queued.removeFirst();
            asked.put(open.number, open);
            askNext(open);
        }
    }

    private void moveOn(Open<?> open, NodeId failed) {
        choice.failed(failed);
        if (failed.equals(open.latest) && asked.containsKey(open.number)) {
            askNext(open);
        }
    }

    private void askNext(Open<?> open) {
        open.next.cancel();
        NodeId indexer = choice.next(open.tried).orElse(null);
        open.latest = indexer;
        if (indexer == null) {
            open.tried.clear();
            open.next = host.clock().after(Backoff.millisAfter(BETWEEN_LAPS_MILLIS, open.laps++), () -> askNext(open));
            return;
        }
        open.tried.add(indexer);
        open.awaited.add(indexer);
        host.network().send(indexer, open.query.request(open.number));
        open.next = host.clock().after(open.query.waitMillis() + LATE_MILLIS, () -> {
            host.monitor().count("client.pages_late", 1);
            moveOn(open, indexer);
        });
    }

    private <T> void finish(Open<T> open, Optional<T> answer) {
        if (queued.remove(open) || asked.remove(open.number) != null) {
            open.deadline.cancel();
            open.next.cancel();
            askQueued();
            open.answer.accept(answer);
        }
    }
}
