package granary.client.submit;

import granary.client.peer.ExecutorSelector;
import granary.client.peer.OwedResults;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Sends the watches of late parcels to further executors, each as fast as that executor's {@link OwedResults} allow. On
 * a fast link every executor is asked at once. On a slow one each is asked first about the transactions that the fewest
 * others have been, so that the executors share the backlog and do not each send all of it.
 */
final class RepeatedWatches {
    /** A late parcel is watched at further executors in parts of this size. */
    private static final int KEYS_PER_PART = 64;

    /** Each of a part's first few watches puts its next turn off by this long. The rest do not, so no part starves. */
    private static final long PUT_OFF_MILLIS = 5000;

    /** How often one part's turn is put off at most. */
    private static final int MAX_TIMES_PUT_OFF = 4;

    /** Some of a parcel's transactions, and the executors that are yet to be asked about them. */
    private static final class Part {
        final List<PendingTransaction> transactions;
        final long lateMillis;
        final Set<NodeId> toAsk = new TreeSet<>();
        boolean hidden;
        int timesAsked;

        Part(List<PendingTransaction> transactions, long lateMillis) {
            this.transactions = transactions;
            this.lateMillis = lateMillis;
        }

        long turnMillis() {
            return lateMillis + PUT_OFF_MILLIS * Math.min(timesAsked, MAX_TIMES_PUT_OFF);
        }

        List<TransactionKey> openKeys() {
            return transactions.stream()
                    .filter(PendingTransaction::isOpen)
                    .map(PendingTransaction::key)
                    .toList();
        }
    }

    private record Late(Parcel parcel, List<Part> parts) {}

    private final Host host;
    private final ExecutorSelector selector;
    private final long deadlineMillis;
    private final long reservedKeys;
    private final SortedMap<Long, Late> late = new TreeMap<>();
    private final Map<NodeId, OwedResults> owed = new TreeMap<>();

    /** @param reservedKeys the most transactions that the member has under way while it keeps within its reservation */
    RepeatedWatches(Host host, ExecutorSelector selector, long deadlineMillis, long reservedKeys) {
        this.host = host;
        this.selector = selector;
        this.deadlineMillis = deadlineMillis;
        this.reservedKeys = reservedKeys;
    }

    /**
     * These executors are to be asked about a parcel whose results seem hidden. The bound on a member's wait rests on
     * that, so there is room for its whole reservation at any executor that is not far behind, unless the link is full.
     */
    void wantAtOnce(Parcel parcel, List<NodeId> executors) {
        for (Part part : partsOf(parcel, executors)) {
            part.hidden = true;
            part.toAsk.addAll(executors);
        }
    }

    /** These executors are to be asked about the parcel, in place of any that have not yet had room for it. */
    void want(Parcel parcel, List<NodeId> executors) {
        for (Part part : partsOf(parcel, executors)) {
            part.hidden = false;
            part.toAsk.clear();
            part.toAsk.addAll(executors);
        }
    }

    void answered(NodeId executor, int keys) {
        OwedResults results = owed.get(executor);
        if (results != null) {
            results.answered(keys, host.clock().steadyMillis());
        }
    }

    boolean isLate(NodeId executor) {
        OwedResults results = owed.get(executor);
        return results != null && results.isLate(host.clock().steadyMillis());
    }

    /** Whatever was under way on a link is lost with it. */
    void reconnected(NodeId executor) {
        owed.put(executor, firstWindow(executor));
    }

    void send(boolean linkIsFree) {
        late.values().removeIf(one -> one.parcel.openCount() == 0);
        if (!late.isEmpty()) {
            owed.forEach((executor, results) -> sendTo(executor, results, linkIsFree));
        }
    }

    private List<Part> partsOf(Parcel parcel, List<NodeId> executors) {
        executors.forEach(executor -> owed.computeIfAbsent(executor, this::firstWindow));
        return late.computeIfAbsent(parcel.number, _ -> split(parcel)).parts;
    }

    /** The link may turn out to be slow, and then a usual first window would hold up a read for tens of seconds. */
    private OwedResults firstWindow(NodeId executor) {
        return selector.isAmongLast(executor)
                ? OwedResults.startingSmall(deadlineMillis)
                : new OwedResults(deadlineMillis);
    }

    private void sendTo(NodeId executor, OwedResults results, boolean linkIsFree) {
        long nowMillis = host.clock().steadyMillis();
        int room = results.room(nowMillis);
        long roomIfHidden =
                linkIsFree || results.wasQuick() ? Math.max(room, results.roomWithin(reservedKeys, nowMillis)) : room;
        if (roomIfHidden <= 0) {
            return;
        }
        var keys = new ArrayList<TransactionKey>();
        for (Part part : wantedAt(executor)) {
            if (keys.size() < (part.hidden ? roomIfHidden : room)) {
                part.toAsk.remove(executor);
                part.timesAsked++;
                keys.addAll(part.openKeys());
            }
        }
        for (int from = 0; from < keys.size(); from += ClientMessage.MAX_ITEMS) {
            List<TransactionKey> some = keys.subList(from, Math.min(keys.size(), from + ClientMessage.MAX_ITEMS));
            results.asked(some.size(), nowMillis);
            host.network().send(executor, new ClientMessage.Watch(List.copyOf(some)));
        }
    }

    private List<Part> wantedAt(NodeId executor) {
        return late.values().stream()
                .flatMap(one -> one.parts.stream())
                .filter(part -> part.toAsk.contains(executor))
                .sorted(Comparator.comparingLong(Part::turnMillis))
                .toList();
    }

    private Late split(Parcel parcel) {
        List<PendingTransaction> open = parcel.open();
        var parts = new ArrayList<Part>();
        for (int from = 0; from < open.size(); from += KEYS_PER_PART) {
            List<PendingTransaction> some = open.subList(from, Math.min(open.size(), from + KEYS_PER_PART));
            parts.add(new Part(some, host.clock().steadyMillis()));
        }
        return new Late(parcel, parts);
    }
}
