package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks executors what became of parcels: one at first, and more for as long as the answer is overdue. */
final class Watching {
    private static final long HAIR_MILLIS = 100;

    /** At first, scouts are asked about only so much of a parcel. */
    private static final int SAMPLE_KEYS = 32;

    /** A watch is renewed no more often than this, so asking again cannot become a load of its own. */
    private static final long RENEW_MILLIS = 2000;

    /** Where one parcel is watched. */
    static final class Progress {
        private final List<NodeId> watchers = new ArrayList<>(1);
        private List<NodeId> scouts = List.of();
        private boolean widened;
        private int round;
        private long watchedMillis;
        private long patienceMillis;
        private long askedMillis;
        private long oldestSinceMillis = Long.MAX_VALUE;
        private long widenedMillis = Long.MAX_VALUE;
        private boolean closing;
    }

    private final Host host;
    private final ExecutorChoice executors;
    private final Patience saving = new Patience(400, 1000);

    /** Since when an executor has delivered nothing that others were not asked for too. */
    private final Map<NodeId, Long> suspectMillis = new HashMap<>();

    /** When a parcel was last saved that had to be asked for more than once. */
    private long rescuedMillis = LedgerClock.NEVER;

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

    /** Takes the parcels oldest first. */
    void review(List<Parcel> parcels) {
        long now = host.clock().steadyMillis();
        List<NodeId> best = executors.first(1);
        for (Parcel parcel : parcels) {
            if (isStuck(parcel, parcel.equals(parcels.getFirst()), now)) {
                parcel.watching.round++;
                widen(parcel, Math.max(executors.quorum(), 2 * parcel.watching.watchers.size()));
            } else if (shouldFollow(parcel.watching, best, now)) {
                parcel.watching.watchedMillis = now;
                watch(parcel, best);
            } else if (mayBeForgotten(parcel.watching)) {
                host.monitor().count("client.watches_renewed", 1);
                watch(parcel, best);
            }
        }
    }

    /** The ledger has gone on without the parcel, unless its executor hides the result. Of so many, one is honest. */
    void askQuorum(Parcel parcel) {
        if (!parcel.watching.widened) {
            widen(parcel, executors.quorum());
        }
    }

    boolean askedQuorumBy(Parcel parcel, long steadyMillis) {
        return parcel.watching.widenedMillis <= steadyMillis;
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

    /** The first scout to show a result is asked for the rest of the parcel, even if it was asked before. */
    void delivered(Parcel parcel, NodeId executor) {
        Progress progress = parcel.watching;
        if (progress.scouts.contains(executor)) {
            progress.scouts = List.of();
            watch(parcel, List.of(executor));
        }
    }

    void saved(Parcel parcel, NodeId executor) {
        long now = host.clock().steadyMillis();
        saving.observe(now - parcel.journey.lastTryMillis(parcel));
        List<NodeId> watchers = parcel.watching.watchers;
        executors.won(executor, watchers);
        if (parcel.watching.widened) {
            rescuedMillis = now;
        } else {
            suspectMillis.remove(executor);
        }
        if (!watchers.isEmpty()
                && (parcel.watching.widened || !watchers.getFirst().equals(executor))) {
            boolean again = suspectMillis.putIfAbsent(watchers.getFirst(), now) != null;
            if (again && watchers.getFirst().equals(executor)) {
                executors.leave(executor);
            }
        }
    }

    /**
     * Results that are merely queued must not be asked for again, or slowness feeds itself. So only the oldest parcel
     * scouts, and only once the results before it have stopped coming.
     */
    private boolean isStuck(Parcel parcel, boolean oldest, long nowMillis) {
        Progress progress = parcel.watching;
        if (!oldest) {
            return false;
        }
        progress.oldestSinceMillis = Math.min(progress.oldestSinceMillis, nowMillis);
        long marginMillis = Math.max(progress.patienceMillis, saving.millis()) / 2;
        return nowMillis - progress.watchedMillis >= progress.patienceMillis
                && nowMillis - progress.oldestSinceMillis >= marginMillis;
    }

    /** An executor that forgot one watch has probably forgotten all of that time, and scouts would find them one by one. */
    private boolean mayBeForgotten(Progress progress) {
        return rescuedMillis - progress.askedMillis >= Math.max(RENEW_MILLIS, saving.leastMillis() * 2);
    }

    /** Whether to ask the executor that we have switched to. Not if the old one lost only by a hair, and still delivers. */
    private boolean shouldFollow(Progress progress, List<NodeId> best, long nowMillis) {
        long hairMillis = Math.max(HAIR_MILLIS, saving.leastMillis() / 4);
        return !progress.watchers.containsAll(best)
                && progress.watchers.stream()
                        .allMatch(old -> !executors.isUsable(old)
                                || nowMillis - suspectMillis.getOrDefault(old, nowMillis) >= hairMillis);
    }

    /** Those already asked are asked again, because a watch or its answer may have been dropped. */
    private void widen(Parcel parcel, int count) {
        host.monitor().count("client.watches_widened", 1);
        Progress progress = parcel.watching;
        progress.watchedMillis = host.clock().steadyMillis();
        progress.patienceMillis = saving.millisAfter(progress.round);
        if (progress.widened || parcel.openCount() <= SAMPLE_KEYS) {
            watch(parcel, executors.first(count));
        } else {
            progress.scouts = executors.first(count);
            host.network()
                    .sendToAll(
                            progress.scouts,
                            new ClientMessage.Watch(parcel.openKeys().subList(0, SAMPLE_KEYS)));
        }
        progress.widened = true;
        progress.widenedMillis = Math.min(progress.widenedMillis, progress.watchedMillis);
    }

    private void watch(Parcel parcel, List<NodeId> at) {
        parcel.watching.askedMillis = host.clock().steadyMillis();
        List<NodeId> watchers = parcel.watching.watchers;
        at.stream().filter(executor -> !watchers.contains(executor)).forEach(watchers::add);
        host.network().sendToAll(at, new ClientMessage.Watch(parcel.openKeys()));
    }
}
