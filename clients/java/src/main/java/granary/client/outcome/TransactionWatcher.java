package granary.client.outcome;

import granary.client.answer.Answer;
import granary.client.peer.Backoff;
import granary.client.peer.ExecutorSelector;
import granary.client.peer.LedgerClock;
import granary.client.peer.OwedResults;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Asks executors for the outcomes of transactions that this client did not send. Those may never be sent at all, so a
 * delay is no sign of a faulty node. That is why they are kept apart from the
 * {@link granary.client.submit.TransactionOutbox}, which fails over when a receipt is overdue. Each is asked of one
 * executor, then of a quorum, and from then on of all, with exponential backoff. Each further executor is asked only as
 * fast as its {@link OwedResults} allow, so that a slow link does not fill with copies.
 */
public final class TransactionWatcher implements OpenOutcomeQueries<TransactionWatcher.Watched> {
    /**
     * The transactions of others that may be watched at executors at once. This limit plus the send window is within a
     * member's quota of watches, so watching never crowds out paying.
     */
    public static final int MAX_WATCHED = 8192;

    /** How often the watches are reviewed. */
    private static final long TICK_MILLIS = 50;
    /** The first wait before more executors are asked. It then backs off. */
    private static final long FIRST_TIMEOUT_MILLIS = 500;

    /** An executor that has pruned an id's window must fetch it, so for this many rounds only those that keep it are asked. */
    private static final int ROUNDS_OF_ARCHIVERS = 3;

    private record Caller(long deadlineMillis, Consumer<Answer> answer) {}

    public static final class Watched extends OutcomeQuery {
        private final TransactionKey key;
        private final List<Caller> callers = new ArrayList<>(1);
        private final Set<NodeId> asked = new TreeSet<>();
        private final Set<NodeId> toAsk = new TreeSet<>();
        private int round;
        private long dueMillis = LedgerClock.NEVER;
        private boolean closing;

        private Watched(TransactionKey key) {
            this.key = key;
        }

        @Override
        public TransactionKey key() {
            return key;
        }

        @Override
        public boolean isOpen() {
            return !callers.isEmpty();
        }
    }

    private final Host host;
    private final Timing timing;
    private final ExecutorSelector executors;
    private final LongSupplier ledgerMillis;
    private final SortedMap<TransactionId, List<Watched>> byId = new TreeMap<>();
    private final SequencedSet<Watched> open = new LinkedHashSet<>();

    /** An executor keeps a watch until it is answered or its window closes, even if nobody here waits any more. */
    private final NavigableSet<TransactionKey> atExecutors = new TreeSet<>(TransactionKey.BY_CLOSING);

    private final Map<NodeId, OwedResults> owed = new TreeMap<>();
    private boolean ticking;

    public TransactionWatcher(Host host, Timing timing, ExecutorSelector executors, LongSupplier ledgerMillis) {
        this.host = host;
        this.timing = timing;
        this.executors = executors;
        this.ledgerMillis = ledgerMillis;
    }

    public boolean isIdle() {
        return open.isEmpty();
    }

    public void watch(TransactionKey key, long deadlineMillis, Consumer<Answer> answer) {
        Watched watched = find(key);
        if (watched == null) {
            watched = new Watched(key);
            byId.computeIfAbsent(key.id(), _ -> new ArrayList<>(1)).add(watched);
            open.add(watched);
        }
        watched.callers.add(new Caller(deadlineMillis, answer));
        tickAfter(0);
    }

    /** Whatever was under way on a link is lost with it. */
    public void connected(NodeId executor) {
        owed.remove(executor);
        for (Watched watched : open) {
            if (watched.asked.remove(executor)) {
                watched.toAsk.add(executor);
            }
        }
        sendTo(executor);
    }

    /** The executor has sent a message with this many results or signatures, which need not be true or new. */
    public void answered(NodeId executor, int count) {
        owedBy(executor).answered(count, host.clock().steadyMillis());
    }

    /** A seal without results shows that the executor's link has carried all that it had to say by the seal's time. */
    public void sentBareSeal(NodeId executor, long ageMillis) {
        owedBy(executor).hasNothingFor(host.clock().steadyMillis() - Math.max(0, ageMillis));
    }

    @Override
    public List<Watched> sharingId(TransactionKey key) {
        return byId.getOrDefault(key.id(), List.of()).stream()
                .filter(watched -> watched.key.sharesIdWith(key))
                .toList();
    }

    @Override
    public void saved(Watched watched, Answer.Saved answer, NodeId executor) {
        executors.won(executor, watched.asked);
        answer(watched, answer);
    }

    @Override
    public void answer(Watched watched, Answer answer) {
        atExecutors.remove(watched.key);
        release(watched, _ -> true, answer);
    }

    @Override
    public void askAll(Watched watched) {
        if (!watched.closing) {
            watched.closing = true;
            watched.dueMillis = LedgerClock.NEVER;
        }
    }

    /** Waiting watches go out with the next tick, in as few messages as possible. */
    @Override
    public void send() {
        tickAfter(TICK_MILLIS);
    }

    private void tickAfter(long millis) {
        if (!ticking && !open.isEmpty()) {
            ticking = true;
            host.clock().after(millis, this::tick);
        }
    }

    private void tick() {
        long now = host.clock().steadyMillis();
        forgetClosed();
        var wanted = new TreeSet<NodeId>();
        for (Watched watched : List.copyOf(open)) {
            release(watched, caller -> caller.deadlineMillis <= now, new Answer.Unknown(watched.key));
            if (watched.isOpen() && watched.dueMillis <= now && takesPlace(watched.key)) {
                nextRound(watched, now);
            }
            wanted.addAll(watched.toAsk);
        }
        wanted.forEach(this::sendTo);
        ticking = false;
        tickAfter(TICK_MILLIS);
    }

    /** A watch whose window has closed is answered at once, so it takes a place only while a caller waits. */
    private void forgetClosed() {
        long nowMillis = ledgerMillis.getAsLong();
        atExecutors.stream()
                .takeWhile(key -> key.id().closesMillis(timing) < nowMillis)
                .filter(key -> find(key) == null)
                .toList()
                .forEach(atExecutors::remove);
    }

    private boolean takesPlace(TransactionKey key) {
        return atExecutors.contains(key) || (atExecutors.size() < MAX_WATCHED && atExecutors.add(key));
    }

    private void nextRound(Watched watched, long nowMillis) {
        int few = watched.round == 0 ? 1 : executors.quorum();
        watched.toAsk.clear();
        int count = watched.closing || watched.round > 1 ? executors.size() : few;
        long ageMillis = ledgerMillis.getAsLong() - watched.key.id().closesMillis(timing);
        watched.toAsk.addAll(
                watched.round < ROUNDS_OF_ARCHIVERS
                        ? executors.firstKeeping(ageMillis, count)
                        : executors.first(count));
        watched.dueMillis = nowMillis + Backoff.millisAfter(FIRST_TIMEOUT_MILLIS, watched.round++);
    }

    /** What no executor has goes at once. The room is given first to what is new to this one, and known to fewest. */
    private void sendTo(NodeId executor) {
        int room = owedBy(executor).room(host.clock().steadyMillis());
        List<Watched> wanted = open.stream()
                .filter(watched -> (room > 0 || watched.asked.isEmpty()) && watched.toAsk.contains(executor))
                .sorted(Comparator.<Watched, Boolean>comparing(watched -> watched.asked.contains(executor))
                        .thenComparingInt(watched -> watched.asked.size()))
                .toList();
        var keys = new ArrayList<TransactionKey>();
        for (Watched watched : wanted) {
            if (keys.size() < room || watched.asked.isEmpty()) {
                watched.toAsk.remove(executor);
                watched.asked.add(executor);
                keys.add(watched.key);
            }
        }
        tell(executor, keys);
    }

    private OwedResults owedBy(NodeId executor) {
        return owed.computeIfAbsent(executor, _ -> OwedResults.startingSmall(timing.receiptDeadlineMillis()));
    }

    private void tell(NodeId executor, List<TransactionKey> keys) {
        for (int from = 0; from < keys.size(); from += ClientMessage.MAX_ITEMS) {
            List<TransactionKey> some = keys.subList(from, Math.min(keys.size(), from + ClientMessage.MAX_ITEMS));
            owedBy(executor).asked(some.size(), host.clock().steadyMillis());
            host.network().send(executor, new ClientMessage.Watch(List.copyOf(some)));
        }
    }

    /** Callers are answered last, so they may watch again. */
    private void release(Watched watched, Predicate<Caller> which, Answer answer) {
        List<Caller> dismissed = watched.callers.stream().filter(which).toList();
        if (watched.callers.removeIf(which) && !watched.isOpen()) {
            open.remove(watched);
            byId.computeIfPresent(watched.key.id(), (_, all) -> all.remove(watched) && all.isEmpty() ? null : all);
        }
        dismissed.forEach(caller -> caller.answer.accept(answer));
    }
}
