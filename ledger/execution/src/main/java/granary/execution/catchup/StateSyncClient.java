package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.history.HistoryFrontier;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkAnswer;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The client side of state sync, which decides when to download a snapshot or to backfill older results or entries, and
 * drives that work. It can do so at any time while the node runs.
 */
public final class StateSyncClient {
    /** How long an executor waits for more offers of a snapshot. While no more than f come, the wait doubles. */
    private static final long OFFER_WAIT_MILLIS = 2000;
    /** The longest wait for offers, which outlasts two messages of four seconds. */
    private static final long MAX_OFFER_WAIT_MILLIS = 10_000;

    /**
     * The first download may take this many times {@link Limits#stallMillis} in all. The deadline for a snapshot
     * doubles each time that it passes.
     */
    private static final int FIRST_DEADLINE_STALLS = 4;

    /** The executor that is catching up. */
    public interface Listener {
        long height();

        /** The history of the running ledger. */
        HistoryFrontier history();

        /** A sealed history shows that blocks which this executor has run gave wrong records. */
        void refuted();

        long tipHeight();

        /** Whether a quorum of orderers has shown that this node's epoch is the present one. */
        boolean isInPresentEpoch();

        /** Whether the executor answers clients, which it does from somewhat behind too. */
        boolean isAtTip();

        /** Whether older history must wait until what has been fetched is filed. */
        boolean awaitsFiling();

        /** Stops the ledger, changes the checkpoint, and restarts from it once the change is durable. */
        void restartAfter(Consumer<Runnable> change);
    }

    /**
     * When to take a snapshot, and when to give one up.
     *
     * @param lagBlocks further behind than this, a snapshot is quicker than a replay
     * @param stallMillis a snapshot is given up when no peer has served any of it for this long, and the replay pauses
     *     for at most this long
     */
    public record Limits(int lagBlocks, long stallMillis) {}

    /**
     * What this executor is fetching from its peers. It begins {@code Idle}, and returns there from any phase when the
     * work is done or given up, or when the node halts.
     *
     * <ul>
     *   <li>{@code Idle} to {@code Surveying}, when it is far behind. It asks its peers for their latest seals.
     *   <li>{@code Surveying} to {@code Downloading}, when the best offer is far enough ahead.
     *   <li>{@code Downloading} to {@code Downloaded}, when the snapshot is complete and still ahead. The ledger then
     *       restarts from it.
     *   <li>{@code Idle} to {@code Refilling}, when it is near the tip and lacks older results.
     *   <li>{@code Idle} to {@code FillingIndex}, when it is near the tip and lacks only older entries.
     * </ul>
     */
    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Surveying(long startedMillis, List<SnapshotDownload.Offer> offers) implements Phase {}

    private record Downloading(SnapshotDownload download) implements Phase {}

    /** A snapshot has been adopted, and this node has yet to see how far the chain moved meanwhile. */
    private record Downloaded() implements Phase {}

    private record Refilling() implements Phase {}

    private record FillingIndex() implements Phase {}

    private final Host host;
    private final Archive archive;
    private final EntryIndex index;
    private final HistoryRepair repair;
    private final Limits limits;
    private final Listener listener;

    private final ChunkFetcher fetcher;
    private NodeIdentity identity;
    private Phase phase = new Idle();

    /**
     * The extra lag that is tolerated after a snapshot. A download leaves the node behind by the time that it took, and
     * taking another snapshot for that reason could go on for ever.
     */
    private long graceBlocks;

    /** When the latest download began. */
    private long downloadStartedMillis;

    /**
     * How long a download may take before the peers are asked for offers again, which ends one that only slow liars can
     * serve. It doubles each time that it passes, so a slow link gets its snapshot in the end.
     */
    private long deadlineMillis;

    /** How much longer the replay may pause for downloads, until this node has caught up. */
    private long pauseLeftMillis;

    /** How long a survey waits. It doubles while all the offers may be liars', because the network may be slow. */
    private long offerWaitMillis;

    private long tickedMillis;

    public StateSyncClient(
            NodeIdentity identity,
            Host host,
            Archive archive,
            EntryIndex index,
            HistoryRepair repair,
            Limits limits,
            Listener listener) {
        this.identity = identity;
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.repair = repair;
        this.limits = limits;
        this.listener = listener;

        fetcher = new ChunkFetcher(identity, host);
        resetAllowances();
    }

    /** A download that has begun goes on, but offers of the ended epoch no longer count. */
    public void enter(NodeIdentity next) {
        identity = next;
        fetcher.enter(next);
        if (phase instanceof Surveying) {
            stop();
        }
    }

    public void connected(Peer peer) {
        fetcher.connected(peer);
    }

    public void receive(NodeId sender, ChunkAnswer chunk) {
        fetcher.receive(sender, chunk);
    }

    /**
     * Replaying during a download is wasted work if the snapshot arrives. But an offer is only a promise, so the
     * pause ends after a fixed time, whatever the peers serve. The node then does both.
     */
    public boolean wantsReplayPaused() {
        return phase instanceof Downloading && pauseLeftMillis > 0;
    }

    public Optional<String> describeSnapshot() {
        return phase instanceof Downloading(SnapshotDownload download)
                ? Optional.of(download.describe())
                : Optional.empty();
    }

    public void stop() {
        enter(new Idle());
    }

    /** Ends the fetching of older history, which begins again with what is wanted at the next tick. */
    public void stopBackfill() {
        if (phase instanceof Refilling || phase instanceof FillingIndex) {
            stop();
        }
        repair.stop();
    }

    /** This method is called only while a ledger is running. */
    public void tick() {
        if (lagBlocks() <= limits.lagBlocks / 2) {
            resetAllowances();
        }
        switch (phase) {
            case Idle() -> chooseWork();
            case Surveying survey -> considerOffers(survey);
            case Downloading(SnapshotDownload download) -> reconsiderDownloading(download);
            case Downloaded() -> {
                // Lag that the offer had from the start earns no grace, or an old offer would rule out a newer one.
                long gainedBlocks = downloadMillis() / identity.epoch().timing().tickMillis();
                graceBlocks = 2 * Math.min(lagBlocks(), gainedBlocks);
                stop();
            }
            case Refilling() -> {
                if (isFarBehind() || !archive.lacksResults()) {
                    stop();
                }
            }
            case FillingIndex() -> {
                if (!isNearTip()
                        || index.held().missing() == 0
                        || !archive.gap().isClosed()
                        || listener.awaitsFiling()) {
                    stop();
                }
            }
        }
        repair.tick(phase instanceof Refilling
                || phase instanceof FillingIndex
                || (phase instanceof Idle && isNearTip() && repair.lacksKeys()));
    }

    private void resetAllowances() {
        graceBlocks = 0;
        offerWaitMillis = OFFER_WAIT_MILLIS;
        deadlineMillis = FIRST_DEADLINE_STALLS * limits.stallMillis;
        pauseLeftMillis = limits.stallMillis;
    }

    private void reconsiderDownloading(SnapshotDownload download) {
        long nowMillis = host.clock().steadyMillis();
        pauseLeftMillis -= nowMillis - Math.max(tickedMillis, downloadStartedMillis);
        tickedMillis = nowMillis;
        if (downloadMillis() > deadlineMillis) {
            deadlineMillis *= 2;
            abandonDownload();
        } else if (fetcher.millisWithoutProgress() > limits.stallMillis + fetcher.slownessMillis()
                || download.height() <= listener.height()) {
            abandonDownload();
        }
    }

    private void abandonDownload() {
        host.monitor().count("snapshot.abandoned", 1);
        stop();
    }

    private long downloadMillis() {
        return host.clock().steadyMillis() - downloadStartedMillis;
    }

    private void chooseWork() {
        if (isFarBehind() && listener.isInPresentEpoch()) {
            var survey = new Surveying(host.clock().steadyMillis(), new ArrayList<>());
            enter(survey);
            fetcher.survey(
                    new ChunkQuery.Head(),
                    answer -> SnapshotDownload.Offer.check(identity.verifier(), answer),
                    survey.offers::add);
        } else if (archive.lacksResults() && (isNearTip() || listener.isAtTip()) && !listener.awaitsFiling()) {
            // A node that only just keeps pace may never come nearer, and it counts as faulty until the gap is filled.
            enter(new Refilling());
            refill(archive.historyOverGap());
        } else if (index.held().missing() > 0 && isNearTip() && !listener.awaitsFiling()) {
            long through = Math.min(listener.height(), index.held().top());
            enter(new FillingIndex());
            new IndexBackfill(archive, index, fetcher, repair::onStretchFilled).fillThrough(through, this::stop);
        }
    }

    /**
     * A Byzantine peer can offer an old seal, but not a false one. So this node waits for more than f offers, if it
     * can, and takes the highest.
     */
    private void considerOffers(Surveying survey) {
        Committee executors = identity.epoch().execution();
        if (survey.offers.size() > executors.faults()
                || host.clock().steadyMillis() - survey.startedMillis > offerWaitMillis) {
            if (survey.offers.size() <= executors.faults()) {
                offerWaitMillis = Math.min(2 * offerWaitMillis, MAX_OFFER_WAIT_MILLIS);
            }
            survey.offers.stream()
                    .max(Comparator.comparingLong(offer -> offer.sealed().height()))
                    .filter(offer -> offer.sealed().height() - listener.height() > limits.lagBlocks / 2)
                    .ifPresentOrElse(this::download, this::stop);
        }
    }

    private void download(SnapshotDownload.Offer offer) {
        var download = new SnapshotDownload(identity.verifier(), archive, fetcher, offer);
        downloadStartedMillis = host.clock().steadyMillis();
        enter(new Downloading(download));
        download.start(() -> onDownloaded(download), listener::refuted);
    }

    private void onDownloaded(SnapshotDownload download) {
        if (download.height() <= listener.height()) {
            stop();
        } else if (download.refutes(listener.history())) {
            listener.refuted();
        } else {
            host.monitor().count("snapshot.adopted", 1);
            enter(new Downloaded());
            listener.restartAfter(download::adopt);
        }
    }

    private void refill(HistoryFrontier trusted) {
        var backfill = new ArchiveBackfill(archive, fetcher, archive.keyLogHeads(), listener::refuted);
        backfill.fillStretch(archive.gap(), trusted, progress -> {
            archive.hold(progress.gap().heldFrom(), trusted.size());
            repair.onStretchFilled(progress.records());
            if (archive.gap().heldFrom() == progress.gap().heldFrom()
                    && archive.lacksResults()
                    && !listener.awaitsFiling()) {
                refill(progress.trusted());
            } else {
                stop();
            }
        });
    }

    /** Signing current roots comes first, and older results would take the processor and the disk from that. */
    private boolean isNearTip() {
        return lagBlocks() <= limits.lagBlocks / 8;
    }

    private boolean isFarBehind() {
        return lagBlocks() > limits.lagBlocks + graceBlocks;
    }

    private long lagBlocks() {
        return listener.tipHeight() - listener.height();
    }

    private void enter(Phase next) {
        fetcher.reset();
        phase = next;
    }
}
