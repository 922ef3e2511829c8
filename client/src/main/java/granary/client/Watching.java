package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks executors what became of parcels: one at first, and more for as long as the answer is overdue. */
final class Watching {
    private static final long HAIR_MILLIS = 100;

    /** Where one parcel is watched. */
    static final class Progress {
        private final List<NodeId> watchers = new ArrayList<>(1);
        private int round;
        private long watchedMillis;
        private long patienceMillis;
        private long widenedMillis = Long.MAX_VALUE;
        private long oldestSinceMillis = Long.MAX_VALUE;
        private boolean followed;
        private boolean closing;

        /** Since when more than its first executor has been asked. Until then, a missing result may be that one's doing. */
        long widenedMillis() {
            return widenedMillis;
        }
    }

    private final Host host;
    private final ExecutorChoice executors;
    private final Patience saving = new Patience(400, 1000);
    private final Map<NodeId, Long> deliveredMillis = new HashMap<>();
    private boolean lastNeededHelp;
    private long switchedMillis = LedgerClock.NEVER;
    private long latestSavedSentMillis = LedgerClock.NEVER;

    Watching(Host host, ExecutorChoice executors) {
        this.host = host;
        this.executors = executors;
    }

    void begin(Parcel parcel, boolean slow, long queueMillis) {
        long now = host.clock().steadyMillis();
        parcel.watching.watchedMillis = now;
        parcel.watching.patienceMillis = saving.millis() + queueMillis;
        watch(parcel, executors.toAskFirst(now, slow));
    }

    /**
     * Results that are merely queued must not be asked for again, or slowness feeds itself. So the oldest parcel scouts,
     * and only once the results before it have stopped coming. Any other needs a sign of its own: we have found a better
     * executor, or a parcel that left well after it has been saved.
     */
    void tick(Parcel parcel, boolean oldest) {
        Progress progress = parcel.watching;
        long now = host.clock().steadyMillis();
        if (oldest) {
            progress.oldestSinceMillis = Math.min(progress.oldestSinceMillis, now);
        }
        if (now - progress.watchedMillis < progress.patienceMillis) {
            return;
        }
        long marginMillis = Math.max(progress.patienceMillis, saving.millis()) / 2;
        boolean stuck = oldest && (lastNeededHelp || now - progress.oldestSinceMillis >= marginMillis);
        boolean overtaken =
                !parcel.dispersal.isWaiting() && latestSavedSentMillis - parcel.dispersal.sentMillis() >= marginMillis;
        if (!stuck && shouldFollow(progress, now)) {
            progress.followed = true;
            watchAgain(parcel, executors.first(1));
        } else if (stuck || overtaken) {
            progress.round++;
            host.monitor().count("client.watches_widened", 1);
            // Those already asked are asked again, because a watch or its answer may have been dropped.
            watchAgain(parcel, executors.first(2 * progress.watchers.size() + 1));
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
        long now = host.clock().steadyMillis();
        saving.observe(now - parcel.dispersal.lastTryMillis(parcel));
        latestSavedSentMillis = Math.max(latestSavedSentMillis, parcel.launchedMillis());
        lastNeededHelp = parcel.watching.round > 0;
        deliveredMillis.put(executor, now);
        if (executors.won(executor, parcel.watching.watchers)) {
            switchedMillis = now;
        }
    }

    /** Whether to ask the executor that we have switched to. Not if the old one lost only by a hair, and still delivers. */
    private boolean shouldFollow(Progress progress, long nowMillis) {
        return !progress.followed
                && nowMillis - switchedMillis >= HAIR_MILLIS
                && !progress.watchers.containsAll(executors.first(1))
                && progress.watchers.stream()
                        .allMatch(old -> deliveredMillis.getOrDefault(old, LedgerClock.NEVER) < switchedMillis);
    }

    private void watchAgain(Parcel parcel, List<NodeId> at) {
        long now = host.clock().steadyMillis();
        parcel.watching.watchedMillis = now;
        parcel.watching.widenedMillis = Math.min(parcel.watching.widenedMillis, now);
        parcel.watching.patienceMillis = saving.millisAfter(parcel.watching.round);
        watch(parcel, at);
    }

    private void watch(Parcel parcel, List<NodeId> at) {
        List<NodeId> watchers = parcel.watching.watchers;
        at.stream().filter(executor -> !watchers.contains(executor)).forEach(watchers::add);
        List<TransactionKey> keys = parcel.open().stream().map(Pending::key).toList();
        host.network().sendToAll(at, new ClientMessage.Watch(keys));
    }
}
