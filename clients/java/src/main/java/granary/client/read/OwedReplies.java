package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.LedgerClock;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import granary.protocol.register.LeafRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tracks the replies that each executor still owes, also for reads that another has answered, since those replies will
 * still take room on the client's link. It keeps hedging from swamping a slow link, in two ways that no Byzantine
 * executor can turn against the others: each executor has room of its own, and the link counts as slow only when so many
 * executors are slow that no quorum is fast.
 */
final class OwedReplies {
    /** An executor drops a read after this long. The time that its last reply took is remembered for as long. */
    private static final long FORGET_MILLIS = 10_000;

    /** What a reply counts for besides its leaves. A seal and a path are about as long as this many leaves. */
    private static final int LEAVES_PER_REPLY = 16;

    /**
     * An executor that has sent no reply for this long is taken to have no more on their way. If it has replied to
     * later reads, a read is sent to it again at its next hedge.
     */
    private static final long SILENT_MILLIS = 1000;

    private record Request(int leaves, long askedMillis) {}

    private static final class Owed {
        final LinkedHashMap<Long, Request> requests = new LinkedHashMap<>();
        long leaves;
        long tookMillis;
        long repliedMillis = LedgerClock.NEVER;
    }

    private final Clock clock;
    private final HedgeGate gate;
    private final int quorum;
    private final int size;
    private final Map<NodeId, Owed> byExecutor = new TreeMap<>();

    OwedReplies(Committee executors, Clock clock, HedgeGate gate) {
        this.gate = gate;
        this.clock = clock;
        quorum = executors.quorum();
        size = executors.size();
    }

    void asked(NodeId executor, long request, int leaves) {
        Owed owed = owedBy(executor);
        var asked = new Request(leaves + LEAVES_PER_REPLY, clock.steadyMillis());
        if (owed.requests.putIfAbsent(request, asked) == null) {
            owed.leaves += asked.leaves;
        }
    }

    /** Returns whether the executor owed a reply of this size. */
    boolean replied(NodeId executor, long request, int leaves) {
        Owed owed = owedBy(executor);
        Request asked = owed.requests.remove(request);
        gate.onReply(asked == null ? LedgerClock.NEVER : asked.askedMillis);
        if (asked != null) {
            owed.leaves -= asked.leaves;
            owed.repliedMillis = clock.steadyMillis();
            owed.tookMillis = owed.repliedMillis - asked.askedMillis;
        }
        return asked != null && leaves + LEAVES_PER_REPLY <= asked.leaves;
    }

    /** Whatever was under way on a link is lost with it. */
    void forget(NodeId executor) {
        byExecutor.remove(executor);
    }

    boolean owes(NodeId executor, long request) {
        return owedBy(executor).requests.containsKey(request);
    }

    /** Whether the executor owes this reply, and has just sent another. */
    boolean isAnswering(NodeId executor, long request) {
        return owes(executor, request) && owedBy(executor).repliedMillis > clock.steadyMillis() - SILENT_MILLIS;
    }

    /** Whether the executor has replied to others since this request, and then fallen silent. It has probably dropped it. */
    boolean hasLeftOut(NodeId executor, long request) {
        Owed owed = owedBy(executor);
        Request asked = owed.requests.get(request);
        return asked != null
                && owed.repliedMillis > asked.askedMillis
                && owed.repliedMillis <= clock.steadyMillis() - SILENT_MILLIS;
    }

    /** Whether the executor owes less than a page of the register. */
    boolean hasRoom(NodeId executor) {
        return owedBy(executor).leaves < LeafRange.PAGE_SIZE;
    }

    /**
     * Returns how long the last executor of the fastest quorum took over its latest reply. One that has not replied of
     * late counts as taking no time. So while a quorum of honest executors is fast, the others cannot raise this.
     */
    long usualMillis() {
        long sinceMillis = clock.steadyMillis() - FORGET_MILLIS;
        long[] took = byExecutor.values().stream()
                .filter(owed -> owed.repliedMillis > sinceMillis)
                .mapToLong(owed -> owed.tookMillis)
                .sorted()
                .toArray();
        int rank = quorum - 1 - (size - took.length);
        return rank < 0 ? 0 : Math.min(took[rank], Backoff.MAX_MILLIS);
    }

    private Owed owedBy(NodeId executor) {
        Owed owed = byExecutor.computeIfAbsent(executor, _ -> new Owed());
        long sinceMillis = clock.steadyMillis() - FORGET_MILLIS;
        while (!owed.requests.isEmpty() && owed.requests.firstEntry().getValue().askedMillis <= sinceMillis) {
            owed.leaves -= owed.requests.pollFirstEntry().getValue().leaves;
        }
        return owed;
    }
}
