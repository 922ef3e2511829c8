package granary.execution.prune;

import granary.execution.archive.Archive;
import granary.execution.archive.ClosedAttestations;
import granary.execution.archive.ClosedIds;
import granary.execution.archive.ClosedKeyLogs;
import granary.execution.archive.ClosedResults;
import granary.execution.archive.StoredBlocks;
import granary.execution.catchup.CheckpointKeeper;
import granary.execution.chain.ClosedLog;
import granary.execution.checkpoint.CheckpointFile;
import granary.execution.index.ClosedEntries;
import granary.execution.index.EntryIndex;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Volumes;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.ClosedHistory;
import granary.protocol.rows.LostRowsException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * Moves an executor's two floors. The blocks through the <b>excused</b> height need not be fetched, and the block log stores that height.
 * The volumes below the floor of the results' files have been <b>deleted</b>. The first is never lower than the second.
 */
public final class HistoryPruner {
    /** A signature for a charter counts for a minute or two, even if that charter is then overtaken. So a node keeps all history this long afterwards. */
    private static final long PROMISE_MILLIS = 180_000;

    /** The parts of the executor that keep history. */
    public record Stores(
            Archive archive,
            EntryIndex index,
            ClosedLog log,
            CheckpointKeeper checkpoints,
            ClosedHistory closed,
            ClosedIds ids,
            ClosedKeyLogs keyLogs) {}

    /**
     * What goes with so many volumes.
     *
     * @param keptMillis the time of the first block that stays
     * @param kept the rows that must outlast the files: the peaks of history, and the checkpoints' heads
     */
    private record Plan(long volumes, long keptMillis, Writes kept, List<ClosedKeyLogs.Cut> cuts) {}

    private final Host host;
    private final Volumes volumes;
    private final Stores stores;
    private final Archive archive;
    private final ClosedHistory closed;
    private final ArchiverNotices notices;
    private final Runnable stopFetching;
    private NodeIdentity identity;
    private long promisedUntilMillis = Long.MIN_VALUE;
    private boolean isAtTip;
    private boolean planning;

    /** @param stopFetching ends any backfill or replay of older history */
    public HistoryPruner(
            NodeIdentity identity, Host host, Stores stores, ArchiverNotices notices, Runnable stopFetching) {
        this.identity = identity;
        this.host = host;
        this.stores = stores;
        this.notices = notices;
        this.stopFetching = stopFetching;
        volumes = identity.genesis().volumes();
        archive = stores.archive;
        closed = stores.closed;
        followLog();
    }

    public void enter(NodeIdentity next) {
        identity = next;
        promisedUntilMillis = Long.MIN_VALUE;
    }

    /** A node that lags may be in an ended epoch, whose archivers have gone. */
    public void tick(boolean atTip) {
        isAtTip = atTip;
        if (isNamedByPendingCharter()) {
            promisedUntilMillis = host.clock().steadyMillis() + PROMISE_MILLIS;
        }
        if (mustKeepAll()) {
            keepAll();
        } else if (isAtTip) {
            if (stores.index.isKept() && notices.volumes(true) > 0) {
                stopFetching.run();
                stores.index.drop();
            }
            if (!stores.index.isKept()) {
                excuseOldGap();
                plan();
            }
        }
    }

    /** Says why an executor that is no archiver prunes nothing, if its operator can change that. */
    public Optional<String> remark() {
        return !mustKeepAll() && stores.index.isKept() && notices.volumes(false) > 0 && notices.volumes(true) == 0
                ? Optional.of("it prunes nothing, because it keeps an index and too few archivers do")
                : Optional.empty();
    }

    private Pruning pruning() {
        return identity.epoch().terms().pruning();
    }

    private boolean mustKeepAll() {
        return pruning().keepsAll(identity.self())
                || isNamedByPendingCharter()
                || host.clock().steadyMillis() < promisedUntilMillis;
    }

    private boolean isNamedByPendingCharter() {
        return host.membership()
                .pending()
                .filter(next -> next.charter().epoch() > identity.epoch().number())
                .filter(next -> next.terms().pruning().keepsAll(identity.self()))
                .isPresent();
    }

    /** The deleted rows read as absent again, so no read may be running that began before they became a gap. */
    private void keepAll() {
        if (archive.hasReadsFromBeforePruning()) {
            return;
        }
        if (closed.hasFloors()) {
            closed.clearFloors();
        }
        moveExcused(0);
        if (archive.excusedHeight() == 0) {
            stores.index.resume();
        }
    }

    /** Old files that may be the last sound copies stay in repair until they are deleted. */
    private void excuseOldGap() {
        long excused = archive.excusedHeight();
        long deleted = closed.floorOf(ClosedResults.KIND);
        if (closed.damaged().count() == 0) {
            if (archive.lacksResults() && archive.isGapOld(pruning().keepMillis())) {
                moveExcused(archive.gap().heldFrom() - 1);
            }
        } else if (excused > volumes.lastHeight(deleted - 1)
                && (closed.listsFileBelow(ClosedResults.KIND, volumes.of(excused) + 1)
                        || closed.listsFileBelow(ClosedChain.KIND, volumes.of(excused) + 1))) {
            moveExcused(volumes.lastHeight(deleted - 1));
        }
    }

    private void moveExcused(long height) {
        if (height != archive.excusedHeight() && stores.log.moveFloor(height)) {
            stopFetching.run();
            followLog();
        }
    }

    private void followLog() {
        long excused = stores.log.floor();
        archive.excuseThrough(excused);
        stores.checkpoints.keepOnlyHeadsThrough(excused);
        host.monitor().gauge(NodeStatus.OLDEST_HEIGHT, excused + 1);
    }

    private void plan() {
        long vouched = notices.volumes(false);
        long deleted = closed.floorOf(ClosedResults.KIND);
        if (planning || vouched <= deleted) {
            return;
        }
        planning = true;
        StoredBlocks blocks = archive.blocks();
        LongUnaryOperator old = archive.oldVolumes(pruning().keepMillis(), 0);
        LongFunction<Writes> heads = stores.checkpoints.headsOfFiles();
        LongFunction<List<ClosedKeyLogs.Cut>> cuts = stores.keyLogs.cuts();
        archive.query(
                () -> LostRowsException.unlessLost(() -> old.applyAsLong(vouched))
                        .filter(count -> count > deleted)
                        .flatMap(count -> LostRowsException.unlessLost(() -> {
                            long last = volumes.lastHeight(count - 1);
                            Writes kept = heads.apply(last);
                            StoredBlocks.putPeaks(kept, blocks.frontier(last));
                            return new Plan(count, blocks.record(last + 1).timeMillis(), kept, cuts.apply(last));
                        })),
                found -> {
                    planning = false;
                    found.filter(this::stillHolds).ifPresent(this::carryOut);
                });
    }

    private boolean stillHolds(Plan plan) {
        return isAtTip
                && !mustKeepAll()
                && !stores.index.isKept()
                && notices.volumes(false) >= plan.volumes
                && archive.gap().endsBefore(volumes.firstHeight(plan.volumes));
    }

    /** A crash may end this after any write. The results come first, since their gap is what keeps readers from all the rest. */
    private void carryOut(Plan plan) {
        long last = volumes.lastHeight(plan.volumes - 1);
        moveExcused(Math.max(last, archive.excusedHeight()));
        if (archive.excusedHeight() < last) {
            return;
        }
        stopFetching.run();
        stores.index.drop();
        closed.deleteBetween(new Name(ClosedResults.KIND, 0), plan.volumes, archive.prune(last, plan.kept));
        for (String kind : List.of(ClosedChain.KIND, ClosedAttestations.KIND)) {
            closed.deleteBelow(new Name(kind, plan.volumes));
        }
        closed.deleteBelow(new Name(ClosedEntries.KIND, volumes.of(archive.checkpointHeight()) + 1));
        closed.deleteBelow(stores.ids.firstFileNeededFrom(plan.keptMillis));
        plan.cuts.forEach(cut -> closed.deleteBetween(cut.series(), cut.lowestKept(), cut.subtrees()));
        closed.deleteBelow(CheckpointFile.nameAt(last + 1));
        stores.checkpoints.onFilesDeletedThrough(last);
        host.monitor().count("history.prunings", 1);
    }
}
