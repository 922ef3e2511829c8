package granary.client.submit;

import granary.client.peer.ExecutorSelector;
import granary.client.peer.LedgerClock;
import granary.client.peer.LinkProbe;
import granary.client.peer.OwedResults;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.limit.TokenBucket;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Asks executors for the receipts of submitted parcels, and asks more of them when receipts are late.
 *
 * <p>A parcel is watched at one executor. While it is late, a quorum, which includes an honest executor, is asked about
 * one of its transactions, the sample. Once any transaction of this or a later parcel is known to have run, a quorum is
 * asked about the rest. So an executor that withholds results costs one deadline.
 *
 * <p>Each sample brings a quorum's answers. If results are late because of overload, more answers would make that worse
 * without end, so samples are rate limited. The newest parcel is sampled first, since its answer also covers the older
 * ones. For the same reason, the rest of a parcel is asked about through {@link RepeatedWatches}.
 *
 * <p>The reply to a read waits behind the results on its connection. So the last quorum in the member's order is kept for
 * reads: one of it that is late, as on a slow link, does not become the first to be asked, and is otherwise asked only
 * within its window. Any other quorum serves as well against withheld results.
 */
public final class ReceiptWatcher {
    /**
     * The rate at which a quorum of executors may be asked about late parcels. At this rate the token bucket is full
     * again before the client returns to the shortcut.
     */
    private static final int SAMPLES_PER_SECOND = 2;

    /** While the ledger is congested every parcel is late, and a sample counts as this many. */
    private static final int SAMPLE_COST_IF_CONGESTED = 4;

    /** Which executors watch one parcel, and how far the watch has been widened. */
    static final class Progress {
        private final List<NodeId> watchers = new ArrayList<>(1);

        /** When it was first known that a transaction of this parcel, or of a later one, had run. */
        private long firstSavedMillis = Long.MAX_VALUE;

        /** When a quorum was first asked about the parcel's sample. */
        private long sampledMillis = Long.MAX_VALUE;

        private long widenedMillis = Long.MAX_VALUE;
        private boolean sampleDue;

        /** The parcel is about to be copied, which costs more than a sample beyond the rate. */
        private boolean sampleUrgent;

        private boolean widened;
        private boolean closing;
    }

    private final Host host;
    private final ExecutorSelector executors;
    private final long delayMillis;
    private final long deadlineMillis;
    private final TokenBucket samples;
    private final RepeatedWatches repeats;
    private final LinkProbe link;
    private long newestSavedParcel = -1;

    public ReceiptWatcher(Host host, Epoch epoch, int member, ExecutorSelector executors) {
        Timing timing = epoch.timing();
        this.host = host;
        this.executors = executors;
        link = new LinkProbe(host, timing);
        delayMillis = timing.delayMillis();
        deadlineMillis = timing.receiptDeadlineMillis();
        // There is a sample for each parcel that can leave before the first one is found to be late.
        long burst = 2 + deadlineMillis / TransactionOutbox.LINGER_MILLIS;
        samples = new TokenBucket(SAMPLES_PER_SECOND, burst, host.clock().steadyMillis());
        int perSecond = epoch.capacity().reservationOf(member);
        repeats = new RepeatedWatches(
                host, executors, deadlineMillis, BlockBudget.depthOf(perSecond) + perSecond * deadlineMillis / 1000);
    }

    /** On the shortcut a parcel is watched at the member's own executor, which spreads the members evenly. */
    void begin(Parcel parcel, boolean byShortcut) {
        if (byShortcut) {
            executors.preferOwn();
        }
        watch(parcel, executors.first(1));
        if (parcel.watching.closing) {
            watchEverywhere(parcel);
        }
    }

    /** The parcel's deadline has just come. A watch or its answer may have been dropped, so each deadline asks anew. */
    void onOverdue(Parcel parcel) {
        if (parcel.watching.closing) {
            watchEverywhere(parcel);
        } else if (parcel.watching.widened) {
            watchAgain(parcel, quorumInTurn());
        } else {
            parcel.watching.sampleDue = true;
            if (mayBeInTwoBatches(parcel)) {
                parcel.watching.firstSavedMillis = Long.MAX_VALUE;
            }
        }
    }

    /**
     * A search begins before the deadline, when the rest of a large parcel may well be on its way in a later batch. So
     * what has run of it is no reason to fetch a quorum's copies, and it is sampled like one of which nothing has run.
     */
    private boolean mayBeInTwoBatches(Parcel parcel) {
        return parcel.number == newestSavedParcel
                && parcel.openCount() > OwedResults.LEAST_KEYS
                && host.clock().steadyMillis() < parcel.launchedMillis + deadlineMillis;
    }

    boolean isLinkFull() {
        return link.isFull();
    }

    /** A later parcel needs no review until it is late. */
    long newestSavedParcel() {
        return newestSavedParcel;
    }

    /**
     * Whether a quorum, so an honest executor too, has had time to show the results that a late parcel lacks. The highest
     * seal may have come from an executor that is ahead of the parcel's own. A quorum that has not been asked is asked now.
     */
    boolean hasSearched(Parcel parcel, long lagMillis) {
        Progress progress = parcel.watching;
        progress.sampleUrgent = progress.sampledMillis == Long.MAX_VALUE;
        long askedMillis =
                progress.firstSavedMillis == Long.MAX_VALUE ? progress.sampledMillis : progress.widenedMillis;
        return host.clock().steadyMillis() - 2 * delayMillis - lagMillis >= askedMillis;
    }

    /** Since when an honest executor has had an open watch, and so has been sending each seal as soon as it could. */
    long quorumWatchingSinceMillis(List<Parcel> launched) {
        return launched.stream()
                .filter(parcel -> parcel.number > newestSavedParcel)
                .mapToLong(parcel -> parcel.watching.sampledMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void review(List<Parcel> launched, boolean congested) {
        long nowMillis = host.clock().steadyMillis();
        long patienceMillis = congested ? deadlineMillis : delayMillis;
        int sampleCost = congested ? SAMPLE_COST_IF_CONGESTED : 1;
        var keys = new ArrayList<TransactionKey>();
        for (Parcel parcel : launched.reversed()) {
            Progress progress = parcel.watching;
            if (parcel.number < newestSavedParcel) {
                progress.firstSavedMillis = Math.min(progress.firstSavedMillis, nowMillis);
            }
            widenIfHidden(parcel, patienceMillis);
            if (!progress.widened
                    && (progress.sampleUrgent || (progress.sampleDue && samples.waitMillis(nowMillis) == 0))) {
                samples.spend(progress.sampleUrgent ? 0 : sampleCost, nowMillis);
                progress.sampleUrgent = false;
                progress.sampleDue = false;
                progress.sampledMillis = Math.min(progress.sampledMillis, nowMillis);
                keys.add(parcel.firstOpenKey());
            }
        }
        boolean fitsAnyLink = launched.stream().mapToInt(Parcel::openCount).sum() <= OwedResults.LEAST_KEYS;
        if (!fitsAnyLink && launched.stream().anyMatch(parcel -> parcel.late)) {
            link.send(quorumInTurn());
        }
        if (!keys.isEmpty()) {
            host.network().sendToAll(quorumInTurn(), new ClientMessage.Watch(keys));
        }
        repeats.send(fitsAnyLink || link.isFree());
    }

    /**
     * Asks a quorum if results seem withheld. The first executor may just lag, so it is given one message delay, or a
     * deadline while the ledger is congested and honest executors are that far apart.
     */
    private void widenIfHidden(Parcel parcel, long patienceMillis) {
        Progress progress = parcel.watching;
        if (parcel.late
                && !progress.widened
                && host.clock().steadyMillis() - patienceMillis >= progress.firstSavedMillis) {
            progress.widened = true;
            progress.widenedMillis = host.clock().steadyMillis();
            host.monitor().count("client.watches_widened", 1);
            List<NodeId> quorum = sparingReads(executors.quorum());
            addWatchers(parcel, quorum);
            repeats.wantAtOnce(parcel, quorum);
        }
    }

    /** The executor that completes a late parcel is asked first from now on. */
    void saved(Parcel parcel, NodeId executor) {
        if (!parcel.isLaunched()) {
            // The result is an earlier attempt's, so it does not show that the parcels before this one have run.
            return;
        }
        Progress progress = parcel.watching;
        progress.firstSavedMillis =
                Math.min(progress.firstSavedMillis, host.clock().steadyMillis());
        newestSavedParcel = Math.max(newestSavedParcel, parcel.number);
        if (parcel.late && parcel.openCount() == 1) {
            if (progress.watchers.indexOf(executor) != 0) {
                host.monitor().count("client.answered_by_another", 1);
            }
            // A parcel that was stuck in the own lane was late through no fault of its first watcher.
            boolean wasStuck = !parcel.byShortcut && parcel.handedMillis != LedgerClock.NEVER;
            if (!isKeptForReads(executor)) {
                executors.prefer(executor);
            } else if (!wasStuck) {
                passOverFirstWatcher(progress, executor);
            }
        }
    }

    /** The executor that was asked first may be hiding results, so it loses its place even if the winner cannot take it. */
    private void passOverFirstWatcher(Progress progress, NodeId winner) {
        List<NodeId> next = sparingReads(2);
        if (next.size() == 2 && !next.getFirst().equals(winner) && progress.watchers.indexOf(next.getFirst()) == 0) {
            executors.prefer(next.getLast());
        }
    }

    /**
     * Asks every executor, because one says that an id's window has closed, and proving that takes a quorum. That may be
     * a late answer to an earlier attempt, about a parcel that is still queued, which is then asked about at its launch.
     */
    void askAll(Parcel parcel) {
        if (!parcel.watching.closing) {
            parcel.watching.closing = true;
            if (parcel.isLaunched()) {
                watchEverywhere(parcel);
            }
        }
    }

    /** The executor has sent a message with this many results or signatures, which need not be true or new. */
    public void answered(NodeId executor, int count) {
        repeats.answered(executor, count);
    }

    public void onProbeAnswer(NodeId executor, ChainMessage.Tip tip) {
        link.onAnswer(executor, tip);
    }

    public void connected(NodeId executor, List<Parcel> launched) {
        repeats.reconnected(executor);
        launched.forEach(parcel -> resume(parcel, executor));
    }

    private void resume(Parcel parcel, NodeId executor) {
        Progress progress = parcel.watching;
        if (progress.closing || progress.watchers.isEmpty() || progress.watchers.contains(executor)) {
            watch(parcel, List.of(executor));
        }
    }

    public void disconnected(Parcel parcel, NodeId executor) {
        List<NodeId> watchers = parcel.watching.watchers;
        if (watchers.remove(executor) && watchers.isEmpty()) {
            watch(parcel, executors.first(1));
        }
    }

    /** Returns the preferred executor and the next ones. Those that are kept for reads serve only for want of others. */
    private List<NodeId> sparingReads(int count) {
        List<NodeId> usable = executors.first(executors.size());
        return Stream.concat(
                        usable.stream().limit(1),
                        usable.stream().skip(1).sorted(Comparator.comparing(this::isKeptForReads)))
                .limit(count)
                .toList();
    }

    private boolean isKeptForReads(NodeId executor) {
        return executors.isAmongLast(executor) && repeats.isLate(executor);
    }

    /** Any quorum has an honest executor. The quorum changes at each deadline, since over a third may have crashed. */
    private List<NodeId> quorumInTurn() {
        return executors.quorumInTurn(Math.floorDiv(host.clock().steadyMillis(), deadlineMillis));
    }

    private void watch(Parcel parcel, List<NodeId> at) {
        addWatchers(parcel, at);
        host.network().sendToAll(at, new ClientMessage.Watch(parcel.openKeys()));
    }

    private void watchEverywhere(Parcel parcel) {
        watchAgain(parcel, executors.first(executors.size()));
    }

    private void watchAgain(Parcel parcel, List<NodeId> at) {
        addWatchers(parcel, at);
        repeats.want(parcel, at);
    }

    private static void addWatchers(Parcel parcel, List<NodeId> at) {
        List<NodeId> watchers = parcel.watching.watchers;
        at.stream().filter(executor -> !watchers.contains(executor)).forEach(watchers::add);
    }
}
