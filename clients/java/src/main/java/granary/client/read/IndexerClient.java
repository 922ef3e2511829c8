package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.PeerHealth;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.statement.FeedPage;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import java.util.LinkedHashSet;
import java.util.Map;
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
 *
 * <p>Two rules keep copies of pages from filling a slow link. An executor is asked only while it has room in its
 * {@link OwedPages}, and the oldest query gets that room. And a long page is not asked for again until it has had twice
 * the time of the fastest indexer's last one. A Byzantine indexer cannot raise that time while an honest one is faster.
 */
public final class IndexerClient {
    /** The first pause after every executor has been tried. It then backs off. */
    private static final long BETWEEN_LAPS_MILLIS = 250;

    /** How often a query that finds no room looks again. It also does so whenever a reply comes. */
    private static final long RECHECK_MILLIS = 200;

    /**
     * The fewest entries of a page whose time counts. A page with fewer entries says little about what the link
     * carries.
     */
    private static final int TIMED_ENTRIES = FeedPage.FULL / 4;

    private static final class Open<T> {
        final long number;
        final PageQuery<T> query;
        final long deadlineMillis;
        final Consumer<Optional<T>> answer;

        /** The executors that were asked in the current pass over all of them. */
        final Set<NodeId> tried = new TreeSet<>();

        /** The executors that may still reply, once for each request, however late. */
        final Set<NodeId> awaited = new TreeSet<>();

        Clock.Timer deadline = Clock.Timer.NONE;

        /** The executor that the query is waiting for, if any. */
        @Nullable
        NodeId latest;

        /** When that executor should have begun to answer, or else when the next is to be asked. */
        long dueMillis;

        int laps;

        Open(long number, PageQuery<T> query, long deadlineMillis, Consumer<Optional<T>> answer) {
            this.number = number;
            this.query = query;
            this.deadlineMillis = deadlineMillis;
            this.answer = answer;
        }
    }

    private final Host host;
    private final PeerHealth peerHealth;
    private final IndexerSelector choice;
    private final Map<NodeId, OwedPages> owed = new TreeMap<>();
    private final SequencedSet<Open<?>> queued = new LinkedHashSet<>();
    private final SortedMap<Long, Open<?>> asked = new TreeMap<>();
    private Clock.Timer next = Clock.Timer.NONE;
    private long nextNumber;

    /** @param firstNumber requests are numbered upwards from this, so that a client can have several of these */
    public IndexerClient(Epoch epoch, int member, Host host, PeerHealth peerHealth, long firstNumber) {
        nextNumber = firstNumber + RequestNumbers.firstIn(epoch);
        this.host = host;
        this.peerHealth = peerHealth;
        choice = new IndexerSelector(epoch, member, host.clock(), peerHealth);
    }

    <T> void ask(PageQuery<T> query, long timeoutMillis, Consumer<Optional<T>> answer) {
        var open = new Open<>(nextNumber++, query, host.clock().steadyMillis() + timeoutMillis, answer);
        open.deadline = host.clock().after(timeoutMillis, () -> finish(open, Optional.empty()));
        queued.add(open);
        dispatch();
    }

    public void reply(NodeId executor, ClientMessage.IndexReply reply) {
        Optional<Long> tookMillis = owedBy(executor).replied(reply.request());
        Open<?> open = asked.get(reply.request());
        if (open == null || !open.awaited.remove(executor)) {
            host.network().unwanted(executor);
        } else if (reply instanceof ClientMessage.NotIndexed) {
            host.monitor().count("client.pages_not_indexed", 1);
            moveOn(open, executor);
        } else {
            check(open, executor, reply, tookMillis.filter(_ -> entriesIn(reply) >= TIMED_ENTRIES));
        }
        dispatch();
    }

    /** Resends the executor's requests, since any that were sent while the link was down are lost. */
    public void connected(NodeId executor) {
        owed.remove(executor);
        for (Open<?> open : asked.values()) {
            if (open.awaited.contains(executor)) {
                send(open, executor);
            }
        }
        dispatch();
    }

    public void disconnected(NodeId executor) {
        owed.remove(executor);
        for (Open<?> open : asked.values()) {
            if (open.awaited.remove(executor)) {
                moveOn(open, executor);
            }
        }
        dispatch();
    }

    private <T> void check(Open<T> open, NodeId indexer, ClientMessage.IndexReply reply, Optional<Long> tookMillis) {
        open.query.check(indexer, reply, () -> asked.containsKey(open.number), verdict -> {
            switch (verdict) {
                case Verified<T> page -> {
                    choice.answered(indexer);
                    tookMillis.filter(_ -> asked.containsKey(open.number)).ifPresent(owedBy(indexer)::timed);
                    finish(open, Optional.of(page.value()));
                }
                case Rejected<T>(Fault fault) -> {
                    peerHealth.ban(indexer, fault);
                    moveOn(open, indexer);
                    dispatch();
                }
            }
        });
    }

    private static int entriesIn(ClientMessage.IndexReply reply) {
        return switch (reply) {
            case ClientMessage.Feed feed -> feed.page().size();
            case ClientMessage.Chain chain -> chain.page().entries().size();
            case ClientMessage.KeyUses uses -> uses.page().uses().count();
            case ClientMessage.Span span ->
                span.span().slices().stream()
                        .mapToInt(slice -> slice.entries().count())
                        .sum();
            case ClientMessage.Leaves leaves -> leaves.leaves().leaves().size();
            case ClientMessage.NotIndexed _ -> 0;
        };
    }

    /** Moves on every query that is due, the oldest first, and sets the timer for the next. */
    void dispatch() {
        long nowMillis = host.clock().steadyMillis();
        while (asked.size() < OwedPages.MAX_REQUESTS && !queued.isEmpty()) {
            Open<?> open = queued.removeFirst();
            open.dueMillis = nowMillis;
            asked.put(open.number, open);
        }
        next.cancel();
        if (asked.isEmpty()) {
            return;
        }
        owed.forEach((executor, pages) -> {
            if (peerHealth.isUsable(executor)) {
                pages.probe(() -> nextNumber++)
                        .ifPresent(probe -> host.network().send(executor, probe));
            }
        });
        long pageMillis = fastestPageMillis();
        long nextMillis = Long.MAX_VALUE;
        for (Open<?> open : asked.values()) {
            if (movesOnAt(open, pageMillis) <= nowMillis) {
                askNext(open);
            }
            long atMillis = movesOnAt(open, pageMillis);
            nextMillis = Math.min(nextMillis, atMillis > nowMillis ? atMillis : nowMillis + RECHECK_MILLIS);
        }
        next = host.clock().after(nextMillis - nowMillis, this::dispatch);
    }

    private long fastestPageMillis() {
        return owed.values().stream()
                .flatMap(pages -> pages.pageMillis().stream())
                .min(Long::compare)
                .orElse(0L);
    }

    /** However slow the link seems, one indexer gets at most half of the time that the query had left. */
    private long movesOnAt(Open<?> open, long pageMillis) {
        if (open.latest == null) {
            return open.dueMillis;
        }
        long slowLinkMillis =
                open.query.isShort() ? 0 : Math.min(2 * pageMillis, (open.deadlineMillis - open.dueMillis) / 2);
        return open.dueMillis + Math.max(OwedPages.LATE_MILLIS, slowLinkMillis);
    }

    private void moveOn(Open<?> open, NodeId failed) {
        choice.failed(failed);
        if (failed.equals(open.latest)) {
            open.latest = null;
            open.dueMillis = host.clock().steadyMillis();
        }
    }

    private void askNext(Open<?> open) {
        if (open.latest != null) {
            host.monitor().count("client.pages_late", 1);
            moveOn(open, open.latest);
        }
        long nowMillis = host.clock().steadyMillis();
        long waitedMillis = nowMillis - open.dueMillis;
        Optional<NodeId> indexer =
                choice.next(open.tried, node -> hasRoom(node, open), waitedMillis >= OwedPages.LATE_MILLIS);
        if (indexer.isPresent()) {
            open.latest = indexer.get();
            open.dueMillis = nowMillis + open.query.waitMillis();
            open.tried.add(indexer.get());
            send(open, indexer.get());
        } else if (choice.hasTriedAll(open.tried)) {
            open.tried.clear();
            open.dueMillis = nowMillis + Backoff.millisAfter(BETWEEN_LAPS_MILLIS, open.laps++);
        } else if (!open.tried.isEmpty() && waitedMillis > Backoff.millisAfter(OwedPages.LATE_MILLIS, open.laps)) {
            // An executor that never has room must not keep the others from being asked again.
            open.tried.clear();
            open.laps++;
        }
    }

    private boolean hasRoom(NodeId indexer, Open<?> open) {
        OwedPages pages = owedBy(indexer);
        return !pages.owes(open.number) && pages.hasRoom(open.query.isShort());
    }

    private void send(Open<?> open, NodeId indexer) {
        ClientMessage.PageRequest request = open.query.request(open.number);
        open.awaited.add(indexer);
        owedBy(indexer).asked(request, open.query.isShort(), open.query.waitMillis());
        host.network().send(indexer, request);
    }

    private OwedPages owedBy(NodeId executor) {
        return owed.computeIfAbsent(executor, _ -> new OwedPages(host.clock()));
    }

    private <T> void finish(Open<T> open, Optional<T> answer) {
        if (queued.remove(open) || asked.remove(open.number) != null) {
            open.deadline.cancel();
            dispatch();
            open.answer.accept(answer);
        }
    }
}
