package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks executors what became of parcels. A parcel is watched at one executor. While it is late, a quorum, of which one is
 * honest, is asked about one of its transactions. Once any of it is known to have run, the quorum is asked about the rest.
 * So an executor that hides results costs one deadline, and a ledger that is merely slow is not sent five times the watches.
 */
final class Watching {
    /** Where one parcel is watched. */
    static final class Progress {
        private final List<NodeId> watchers = new ArrayList<>(1);
        private long firstSavedMillis = Long.MAX_VALUE;
        private boolean widened;
        private boolean closing;
    }

    private final Host host;
    private final ExecutorChoice executors;
    private final long delayMillis;

    Watching(Host host, Timing timing, ExecutorChoice executors) {
        this.host = host;
        this.executors = executors;
        delayMillis = timing.delayMillis();
    }

    /** The shortcut is the member's own executor, which spreads the members evenly. */
    void begin(Parcel parcel, boolean byShortcut) {
        if (byShortcut) {
            executors.preferOwn();
        }
        watch(parcel, executors.first(1));
    }

    /** The parcels whose deadlines have just come. A watch or its answer may have been dropped, so each deadline asks anew. */
    void onOverdue(List<Parcel> parcels) {
        List<NodeId> quorum = executors.first(executors.quorum());
        var samples = new ArrayList<TransactionKey>();
        for (Parcel parcel : parcels) {
            if (parcel.watching.closing) {
                watch(parcel, executors.first(executors.size()));
            } else if (parcel.watching.widened) {
                watch(parcel, quorum);
            } else {
                samples.add(parcel.firstOpenKey());
            }
        }
        for (int from = 0; from < samples.size(); from += ClientMessage.MAX_ITEMS) {
            int until = Math.min(samples.size(), from + ClientMessage.MAX_ITEMS);
            host.network().sendToAll(quorum, new ClientMessage.Watch(List.copyOf(samples.subList(from, until))));
        }
    }

    /** The first executor's answers may be just behind the sample's, so it is given one delay. */
    void widenIfHidden(Parcel parcel) {
        Progress progress = parcel.watching;
        if (parcel.late
                && !progress.widened
                && host.clock().steadyMillis() - delayMillis >= progress.firstSavedMillis) {
            progress.widened = true;
            host.monitor().count("client.watches_widened", 1);
            watch(parcel, executors.first(executors.quorum()));
        }
    }

    /** Whoever completes a late parcel is asked first from now on. */
    void saved(Parcel parcel, NodeId executor) {
        Progress progress = parcel.watching;
        progress.firstSavedMillis =
                Math.min(progress.firstSavedMillis, host.clock().steadyMillis());
        if (parcel.late && parcel.openCount() == 1) {
            executors.prefer(executor);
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

    private void watch(Parcel parcel, List<NodeId> at) {
        List<NodeId> watchers = parcel.watching.watchers;
        at.stream().filter(executor -> !watchers.contains(executor)).forEach(watchers::add);
        host.network().sendToAll(at, new ClientMessage.Watch(parcel.openKeys()));
    }
}
