package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;

/** Asks executors what became of parcels: one at first, and more for as long as the answer is overdue. */
final class Watching {
    /** Where one parcel is watched. */
    static final class Progress {
        private final List<NodeId> watchers = new ArrayList<>(1);
        private int round;
        private long watchedMillis;
        private long patienceMillis;
        private long widenedMillis = Long.MAX_VALUE;
        private boolean closing;

        /** Since when more than its first executor has been asked. Until then, a missing result may be that one's doing. */
        long widenedMillis() {
            return widenedMillis;
        }
    }

    private final Host host;
    private final ExecutorChoice executors;
    private final LedgerClock ledger;
    private final Patience saving = new Patience(400, 1000);

    Watching(Host host, ExecutorChoice executors, LedgerClock ledger) {
        this.host = host;
        this.executors = executors;
        this.ledger = ledger;
    }

    void begin(Parcel parcel, boolean slow, long queueMillis) {
        long now = host.clock().steadyMillis();
        parcel.watching.watchedMillis = now;
        parcel.watching.patienceMillis = saving.millis() + queueMillis;
        watch(parcel, executors.toAskFirst(now, slow));
    }

    /**
     * A silent executor looks the same as a ledger that stands still, so only one parcel scouts. The others follow once
     * a seal shows that the ledger has moved on.
     */
    void tick(Parcel parcel, boolean scout) {
        Progress progress = parcel.watching;
        long now = host.clock().steadyMillis();
        if (now - progress.watchedMillis < progress.patienceMillis) {
            return;
        }
        boolean couldBeSaved = !parcel.dispersal.isWaiting()
                && ledger.seenThroughMillis() >= parcel.launchedMillis()
                && now - ledger.resumedMillis() >= progress.patienceMillis;
        if (scout || couldBeSaved) {
            progress.round++;
            progress.watchedMillis = now;
            progress.patienceMillis = saving.millisAfter(progress.round);
            progress.widenedMillis = Math.min(progress.widenedMillis, now);
            host.monitor().count("client.watches_widened", 1);
            // Those already asked are asked again, because a watch or its answer may have been dropped.
            watch(parcel, executors.first(2 * progress.watchers.size() + 1));
        }
    }

    /** One executor says that an id's window has closed, and what follows from that takes the word of a quorum. */
    void askAll(Parcel parcel) {
        if (!parcel.watching.closing) {
            parcel.watching.closing = true;
            var others = new ArrayList<>(executors.first(executors.size()));
            others.removeAll(parcel.watching.watchers);
            watch(parcel, others);
        }
    }

    void connected(Parcel parcel, NodeId executor) {
        Progress progress = parcel.watching;
        if (progress.closing || progress.watchers.isEmpty() || progress.watchers.contains(executor)) {
            watch(parcel, List.of(executor));
        }
    }

    void disconnected(Parcel parcel, NodeId executor) {
        List<NodeId> watchers = parcel.watching.watchers;
        if (watchers.remove(executor) && watchers.isEmpty()) {
            watch(parcel, executors.first(1));
        }
    }

    void saved(Parcel parcel, NodeId executor) {
        saving.observe(host.clock().steadyMillis() - parcel.launchedMillis());
        executors.won(executor, parcel.watching.watchers);
    }

    private void watch(Parcel parcel, List<NodeId> at) {
        List<NodeId> watchers = parcel.watching.watchers;
        at.stream().filter(executor -> !watchers.contains(executor)).forEach(watchers::add);
        List<TransactionKey> keys = parcel.open().stream().map(Pending::key).toList();
        host.network().sendToAll(at, new ClientMessage.Watch(keys));
    }
}
