package granary.client.outcome;

import granary.client.answer.Answer;
import granary.client.peer.Backoff;
import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds out what became of submitted transactions whose ids' windows have closed. They can no
 * longer run, so they are not sent, and take no room in the send window from those that can. A long outage leaves every
 * member with thousands of them.
 *
 * <p>Each is asked of one executor, which suffices if it ran. If that one signs that it did not, the rest of a quorum is
 * asked, and all are asked only when the answer is overdue, because each signature costs its executor a search and a signing.
 */
public final class LapsedTransactions implements OpenOutcomeQueries<LapsedTransactions.Lapsed> {
    /** With no more lapsed transactions than this, all executors are asked to sign, so that a faulty one costs no deadline. */
    private static final int BACKLOG = 128;

    /** With more, an answer is overdue only after so many receipt deadlines, since all members may have such a backlog. */
    private static final int BACKLOG_DEADLINES = 3;

    /** The fewest that are asked about at once. In a backlog one in so many is asked of all, to find the quickest executors. */
    private static final int LEAST_ASKED = 64;

    /** The most that are asked about at once. The limit grows while answers come within a receipt deadline. */
    private static final int MOST_ASKED = 4096;

    /** How often the questions go out. */
    private static final long TICK_MILLIS = 25;

    private record Caller(long deadlineMillis, Consumer<Answer> answer) {}

    public static final class Lapsed extends OutcomeQuery {
        private final TransactionKey key;
        private final List<Caller> callers = new ArrayList<>(1);
        private final Set<NodeId> asked = new TreeSet<>();
        private long firstAskedMillis;
        private long overdueMillis;
        private int timesOverdue;
        private boolean needsSignatures;
        private boolean isForAll;

        private Lapsed(TransactionKey key) {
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
    private final long deadlineMillis;
    private final ExecutorSelector selector;
    private final Map<TransactionId, List<Lapsed>> byId = new HashMap<>();
    private final SequencedSet<Lapsed> queued = new LinkedHashSet<>();
    private final SequencedSet<Lapsed> underWay = new LinkedHashSet<>();

    /** The executors that answered first when all were asked, the latest first. They are asked before the others. */
    private final SequencedSet<NodeId> quick = new LinkedHashSet<>();

    private int limit = LEAST_ASKED;
    private long callersDueMillis = Long.MAX_VALUE;
    private long begun;
    private boolean ticking;

    public LapsedTransactions(Host host, Timing timing, ExecutorSelector selector) {
        this.host = host;
        this.selector = selector;
        deadlineMillis = timing.receiptDeadlineMillis();
    }

    public boolean isIdle() {
        return byId.isEmpty();
    }

    /** Adds a caller. A new query goes on from the proofs that the earlier one has. */
    public void add(OutcomeQuery earlier, long callerDeadlineMillis, Consumer<Answer> answer) {
        TransactionKey key = earlier.key();
        Lapsed lapsed = find(key);
        if (lapsed == null) {
            lapsed = new Lapsed(key);
            lapsed.inherit(earlier);
            byId.computeIfAbsent(key.id(), _ -> new ArrayList<>(1)).add(lapsed);
            queued.add(lapsed);
        }
        lapsed.callers.add(new Caller(callerDeadlineMillis, answer));
        callersDueMillis = Math.min(callersDueMillis, callerDeadlineMillis);
        tickAfter(0);
    }

    public void add(TransactionKey key, long callerDeadlineMillis, Consumer<Answer> answer) {
        add(new Lapsed(key), callerDeadlineMillis, answer);
    }

    /** Whatever was under way on a link is lost with it. */
    public void connected(NodeId executor) {
        underWay.forEach(lapsed -> lapsed.asked.remove(executor));
    }

    @Override
    public List<Lapsed> sharingId(TransactionKey key) {
        return byId.getOrDefault(key.id(), List.of()).stream()
                .filter(lapsed -> lapsed.key.sharesIdWith(key))
                .toList();
    }

    @Override
    public void saved(Lapsed lapsed, Answer.Saved answer, NodeId executor) {
        if (lapsed.isForAll) {
            quick.addFirst(executor);
        }
        answer(lapsed, answer);
    }

    @Override
    public void answer(Lapsed lapsed, Answer answer) {
        if (underWay.contains(lapsed)) {
            boolean prompt = host.clock().steadyMillis() - lapsed.firstAskedMillis < deadlineMillis;
            limit = Math.clamp(limit + (prompt ? 1L : -1L), LEAST_ASKED, MOST_ASKED);
        }
        if (lapsed.isForAll) {
            lapsed.executorsReportingNoResult().forEach(quick::addFirst);
        }
        release(lapsed, _ -> true, answer);
    }

    @Override
    public void askAll(Lapsed lapsed) {
        lapsed.needsSignatures = true;
    }

    @Override
    public void send() {
        tickAfter(TICK_MILLIS);
    }

    private void tickAfter(long millis) {
        if (!ticking && !isIdle()) {
            ticking = true;
            host.clock().after(millis, this::tick);
        }
    }

    private void tick() {
        long nowMillis = host.clock().steadyMillis();
        keepCallersDeadlines(nowMillis);
        while (underWay.size() < limit && !queued.isEmpty()) {
            Lapsed next = queued.removeFirst();
            next.firstAskedMillis = nowMillis;
            next.overdueMillis = nowMillis + patienceMillis();
            next.isForAll = hasBacklog() && begun++ % LEAST_ASKED == 0;
            underWay.add(next);
        }
        underWay.forEach(lapsed -> askAnewIfOverdue(lapsed, nowMillis));
        ask();
        ticking = false;
        tickAfter(TICK_MILLIS);
    }

    /** The first time, only more executors are asked. After that the question or its answer may have been lost. */
    private void askAnewIfOverdue(Lapsed lapsed, long nowMillis) {
        if (nowMillis >= lapsed.overdueMillis) {
            if (lapsed.timesOverdue > 0) {
                lapsed.asked.retainAll(lapsed.absences().signers());
            }
            lapsed.isForAll = true;
            lapsed.overdueMillis = nowMillis + Backoff.millisAfter(patienceMillis(), ++lapsed.timesOverdue);
        }
    }

    private long patienceMillis() {
        return hasBacklog() ? BACKLOG_DEADLINES * deadlineMillis : deadlineMillis;
    }

    private boolean hasBacklog() {
        return byId.size() > BACKLOG;
    }

    private void ask() {
        List<NodeId> usable = selector.first(selector.size());
        List<NodeId> order = Stream.concat(quick.stream().filter(usable::contains), usable.stream())
                .distinct()
                .toList();
        var questions = new TreeMap<NodeId, List<TransactionKey>>();
        for (Lapsed lapsed : underWay) {
            int wanted = executorsFor(lapsed);
            for (int next = 0; next < order.size() && lapsed.asked.size() < wanted; next++) {
                if (lapsed.asked.add(order.get(next))) {
                    questions
                            .computeIfAbsent(order.get(next), _ -> new ArrayList<>())
                            .add(lapsed.key);
                }
            }
        }
        questions.forEach((executor, keys) -> {
            for (int from = 0; from < keys.size(); from += ClientMessage.MAX_ITEMS) {
                int until = Math.min(keys.size(), from + ClientMessage.MAX_ITEMS);
                host.network().send(executor, new ClientMessage.Watch(List.copyOf(keys.subList(from, until))));
            }
        });
    }

    private int executorsFor(Lapsed lapsed) {
        if (lapsed.isForAll || (lapsed.needsSignatures && !hasBacklog())) {
            return selector.size();
        }
        return lapsed.needsSignatures ? selector.quorum() : 1;
    }

    private void keepCallersDeadlines(long nowMillis) {
        if (nowMillis >= callersDueMillis) {
            callersDueMillis = Long.MAX_VALUE;
            for (Lapsed lapsed :
                    Stream.concat(underWay.stream(), queued.stream()).toList()) {
                release(lapsed, caller -> caller.deadlineMillis <= nowMillis, new Answer.Unknown(lapsed.key));
                lapsed.callers.forEach(caller -> callersDueMillis = Math.min(callersDueMillis, caller.deadlineMillis));
            }
        }
    }

    /** Callers are answered last, so they may submit again. */
    private void release(Lapsed lapsed, Predicate<Caller> which, Answer answer) {
        List<Caller> dismissed = lapsed.callers.stream().filter(which).toList();
        if (lapsed.callers.removeIf(which) && !lapsed.isOpen()) {
            queued.remove(lapsed);
            underWay.remove(lapsed);
            byId.computeIfPresent(lapsed.key.id(), (_, all) -> all.remove(lapsed) && all.isEmpty() ? null : all);
        }
        dismissed.forEach(caller -> caller.answer.accept(answer));
    }
}
