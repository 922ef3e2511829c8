package granary.storage.accept;

import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.ChainFollower;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.volume.TimeToFinish;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceStore;
import granary.storage.store.StorageTable;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this storage node may sign and whether it is ready, and durably records a loss of data until it has
 * been repaired. It reports this as the node's status.
 *
 * <p>It signs once it has followed the chain to the tip, since a new promise needs no old piece. It is ready once nothing that it can
 * have signed before this start can still be ordered, and it has a piece of every batch up to then. Later gaps do not
 * count: no certificate relies on this node for them, and any disperser can cause them for as long as it likes.
 *
 * <p>A newcomer's history runs up to the block that gives it its seat, since certificates relied on that seat until then.
 */
public final class StorageReadiness {
    /**
     * Whether this node durably holds its history. It begins {@code INCOMPLETE}.
     *
     * <ul>
     *   <li>{@code INCOMPLETE} to {@code SYNCING}, once it may sign, nothing that it signed before this start can still
     *       be ordered, and it lacks no piece of its history.
     *   <li>{@code SYNCING} to {@code COMPLETE}, when the disk confirms the sync.
     *   <li>{@code SYNCING} or {@code COMPLETE} to {@code INCOMPLETE}, when it finds a loss, falls behind the chain, was away, or hears that another branch is sealed.
     * </ul>
     */
    private enum Completeness {
        INCOMPLETE,
        /** Nothing is lacking, but what was repaired may not yet survive a loss of power. */
        SYNCING,
        COMPLETE
    }

    private static final Comparator<BlockHeader> BY_PROGRESS =
            Comparator.comparingLong(BlockHeader::epoch).thenComparingLong(BlockHeader::timeMillis);

    private final Host host;
    private final Disk disk;
    private final PieceStore pieceStore;
    private final MissingPieces missing;
    private final boolean diskWasEmpty;
    private final OldPromises oldPromises;
    private final TimeToFinish repair;
    private NodeIdentity identity;
    private boolean lost;
    private boolean wasLost;
    private boolean reachedTip;
    private boolean behind;
    private long tipHeight;
    private Optional<String> doubtAboutBranch = Optional.empty();
    /** The block that it had reached when it last began to follow the chain again, perhaps on a higher branch. */
    private @Nullable BlockHeader rewoundFrom;
    /** The gaps before this number are in its history: they are from before it last caught up with the chain. */
    private long historyEnd;

    private long historyHeight;
    private long completeHeight;
    private boolean extendingHistory = true;
    private Completeness completeness = Completeness.INCOMPLETE;

    public StorageReadiness(NodeIdentity identity, Host host, Disk disk, PieceStore pieceStore, MissingPieces missing) {
        this.identity = identity;
        this.host = host;
        this.disk = disk;
        this.pieceStore = pieceStore;
        this.missing = missing;
        oldPromises = new OldPromises(identity);
        repair = new TimeToFinish(host.clock());
        diskWasEmpty = !DiskHeader.isOn(disk, identity.epoch(), identity.self());
        lost = diskWasEmpty || disk.get(StorageTable.LOSS.first()) != null;
    }

    /**
     * Syncs before anything else happens. That records a loss ahead of any other write, and makes durable the pieces
     * that an earlier incarnation wrote but did not sync, which this one will sign for.
     */
    public void start(Runnable synced) {
        Writes writes = diskWasEmpty ? DiskHeader.of(identity.epoch(), identity.self()) : new Writes();
        if (diskWasEmpty) {
            recordLoss(writes);
        }
        disk.sync(writes, synced);
    }

    public void enter(NodeIdentity next) {
        identity = next;
    }

    public boolean isLost() {
        return lost;
    }

    /** Whether this incarnation has known of a loss, even if that has been repaired. */
    public boolean hasMetLoss() {
        return lost || wasLost;
    }

    public boolean isComplete() {
        return completeness == Completeness.COMPLETE;
    }

    /** The height at which its history ended when it last became complete. It can have lost nothing above that. */
    public long completeHeight() {
        return completeHeight;
    }

    public boolean isAtTip() {
        return reachedTip && !behind;
    }

    public boolean maySign() {
        return isAtTip();
    }

    public void recordLoss(Writes writes) {
        host.monitor().count("losses", 1);
        lost = true;
        completeness = Completeness.INCOMPLETE;
        writes.put(StorageTable.LOSS.first(), new byte[0]);
    }

    /** The piece store is about to go back in the chain. */
    public void onRewind() {
        if (isPastRewind(pieceStore.followed())) {
            rewoundFrom = pieceStore.followed();
        }
    }

    /** This node may have forgotten what it signed, just as at a start. The follower has renewed its start. */
    public void onAbsence() {
        oldPromises.waitAgain();
        completeness = Completeness.INCOMPLETE;
    }

    public void review(ChainFollower follower, Optional<String> doubtAboutBranch) {
        this.doubtAboutBranch = doubtAboutBranch;
        reachedTip = follower.hasReachedTip() && isPastRewind(follower.head());
        oldPromises.review(follower, pieceStore);
        repair.update(missing.size());
        tipHeight = follower.tip().height();
        behind = follower.tip().timeMillis() > pieceStore.horizonMillis();
        if (behind || doubtAboutBranch.isPresent()) {
            completeness = Completeness.INCOMPLETE;
        }
        if (extendingHistory) {
            historyEnd = missing.gaps().end();
            historyHeight = pieceStore.followed().height();
        }
        extendingHistory = !isAtTip() || mayOweMore() || !hasFollowedToItsSeat();
        if (completeness == Completeness.INCOMPLETE
                && doubtAboutBranch.isEmpty()
                && maySign()
                && missing.owed().size() == 0
                && !mayOweMore()
                && hasFollowedToItsSeat()
                && missing.gaps().isEmptyBefore(historyEnd)) {
            complete();
        }
    }

    public NodeStatus status() {
        long height = pieceStore.followed().height();
        host.monitor().gauge("lag_blocks", Math.max(0, tipHeight - height));
        host.monitor().gauge("head_time_millis", pieceStore.followed().timeMillis());
        host.monitor().gauge("pieces_owed", missing.owed().size());
        if (!isAtTip()) {
            String detail = height < tipHeight
                    ? "following the chain to height " + tipHeight
                    : "waiting for a quorum of orderers to name the tip";
            return new NodeStatus(NodeStatus.State.CATCHING_UP, height, detail);
        }
        if (missing.owed().size() > 0) {
            String detail =
                    "rebuilding " + missing.owed().size() + " pieces that it signed for and lost, " + repair.inWords();
            return new NodeStatus(NodeStatus.State.REFILLING, height, detail);
        }
        if (completeness == Completeness.COMPLETE) {
            return NodeStatus.ready(pieceStore.syncedHeight());
        }
        if (missing.size() == 0 && !hasFollowedToItsSeat()) {
            return new NodeStatus(NodeStatus.State.REFILLING, height, "following the chain until its epoch opens");
        }
        if (missing.size() == 0 && doubtAboutBranch.isPresent() && !mayOweMore()) {
            return new NodeStatus(NodeStatus.State.REFILLING, height, doubtAboutBranch.get());
        }
        String detail = missing.size() == 0 && mayOweMore()
                ? "following the chain until nothing that it may have signed before this start can be ordered"
                : "rebuilding " + missing.size() + " pieces that it lacks, " + repair.inWords();
        return new NodeStatus(NodeStatus.State.REFILLING, height, detail);
    }

    /** Retired keys can date a branch of their epoch at any time, so every block of a later epoch counts as past it. */
    private boolean isPastRewind(BlockHeader head) {
        return rewoundFrom == null || BY_PROGRESS.compare(head, rewoundFrom) >= 0;
    }

    private boolean hasFollowedToItsSeat() {
        return identity.isSeated()
                && pieceStore.followed().epoch() >= identity.epoch().number();
    }

    private boolean mayOweMore() {
        return oldPromises.mayBeOrderedAfter(pieceStore.followed().timeMillis());
    }

    /** An operator who sees "verified" may wipe the next node, so readiness must survive a power cut. */
    private void complete() {
        wasLost |= lost;
        lost = false;
        completeHeight = historyHeight;
        completeness = Completeness.SYNCING;
        disk.sync(new Writes().delete(StorageTable.LOSS.first()), () -> {
            if (completeness == Completeness.SYNCING) {
                completeness = Completeness.COMPLETE;
            }
        });
    }
}
