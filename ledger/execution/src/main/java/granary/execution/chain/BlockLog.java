package granary.execution.chain;

import granary.execution.chain.LogState.Standing;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.follow.serve.RecentBlocks;
import granary.protocol.follow.serve.ServedChain;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Volumes;
import granary.protocol.mark.VoteMarker;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvagedBlocks;
import granary.protocol.verify.Verified;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An executor's durable copy of the chain: consecutive blocks from above its <b>floor</b> up to its <b>top</b>, with at most one gap. Its <b>tip</b> is
 * the last block that it stands by, and may echo once that is synced. Changes gather until {@link #sync}, which goes
 * under the node's mark, so that an older copy of the disk is noticed.
 */
final class BlockLog implements ServedChain {
    /** Echoes of this many of the newest blocks are compared with the log without a read of the disk. */
    private static final int REMEMBERED_DIGESTS = 1024;

    /** The log takes no further block while this many syncs are under way. Each has a segment at most. */
    private static final int MAX_SYNCS = 8;

    private final Disk disk;
    private final Hash firstDigest;
    private final Volumes volumes;
    private final VoteMarker marker;
    private final Runnable onSynced;
    private final RecentBlocks recent = new RecentBlocks();
    private final NavigableMap<Long, Hash> digests = new TreeMap<>();
    private BlockHeader top;
    private BlockHeader tip;
    private long confirmedHeight;
    private long floor;
    private LogGap gap;
    private Standing standing;
    private Writes unsynced = new Writes();
    private boolean changed = true;
    private int syncs;

    /** In a log that is not intact, no block above this height was confirmed before the start. */
    private long coveredHeight = Long.MAX_VALUE;

    /** Counts the times that blocks were taken out of the log. */
    private int restarts;

    private StoredLog stored;

    /** This is null until the first sync, since a crash may have left a state on disk that was never synced. */
    private @Nullable LogState synced;

    /** The supplier gives the block of the ledger's checkpoint. It is used only if the disk has no log. */
    BlockLog(Epoch epoch, Host host, Disk disk, Supplier<BlockHeader> checkpoint, Runnable onSynced) {
        this.disk = disk;
        this.onSynced = onSynced;
        firstDigest = BlockHeader.first(epoch).digest();
        volumes = epoch.genesis().volumes();
        marker = new VoteMarker(disk, host.random().nextLong());
        Optional<LogState> found = LogState.storedOn(disk);
        LogState state = found.orElseGet(() -> firstState(checkpoint.get()));
        top = state.tip();
        tip = state.tip();
        confirmedHeight = state.confirmedHeight();
        floor = LogTable.floorOn(disk);
        gap = state.gap();
        standing = found.isEmpty() || marker.vouchesForDisk() ? state.standing() : Standing.LOST;
        stored = new StoredLog(disk, floor, gap, top.height());
        digests.put(top.height(), top.digest());
        if (LogTable.BLOCKS.firstHeightFrom(disk, top.height() + 1).isPresent()) {
            deleteAbove(top.height());
        }
    }

    /** A checkpoint without a log is an earlier release's. That had no mark, so a mark in use shows a restored copy. */
    private LogState firstState(BlockHeader checkpoint) {
        boolean neverEchoed = marker.vouchesForDisk();
        if (checkpoint.height() == 0) {
            return LogState.beginningAt(checkpoint, neverEchoed ? Standing.INTACT : Standing.LOST);
        }
        boolean upgraded = neverEchoed || !disk.voteMark().wasInUse();
        return LogState.beginningAt(checkpoint, upgraded ? Standing.UPGRADED : Standing.LOST);
    }

    BlockHeader top() {
        return top;
    }

    @Override
    public BlockHeader head() {
        return tip;
    }

    @Override
    public long writtenHeight() {
        return stored.topHeight();
    }

    @Override
    public RecentBlocks recent() {
        return recent;
    }

    @Override
    public FinalBlocks storedOn(Disk read) {
        return new StoredLog(read, stored.floor(), stored.gap(), stored.topHeight());
    }

    StoredLog stored() {
        return stored;
    }

    /** The state that the disk and the mark both hold. Only its tip may be echoed. */
    Optional<LogState> synced() {
        return Optional.ofNullable(synced);
    }

    long confirmedHeight() {
        return confirmedHeight;
    }

    LogGap gap() {
        return gap;
    }

    Standing standing() {
        return standing;
    }

    /**
     * Whether the upgrade from release 0.2 is unfinished, because the chain that only orderers kept is not yet synced here. So the ledger
     * goes on only once n − f executors hold all of it. A log of a later epoch may lack blocks that no node has.
     */
    boolean awaitsOldChain() {
        return synced().filter(state -> state.standing() == Standing.UPGRADED
                        && !state.gap().isClosed()
                        && state.tip().epoch() == Epoch.FIRST_EPOCH)
                .isPresent();
    }

    int restarts() {
        return restarts;
    }

    boolean isBackedUp() {
        return syncs >= MAX_SYNCS;
    }

    /** Whether the log's block of that height is known, and is confirmed. */
    boolean isConfirmed(long height) {
        return height <= confirmedHeight && !isPruned(height) && !gap.contains(height);
    }

    /** Whether that height is in a closed volume, whose lost blocks are fetched again. */
    boolean isClosed(long height) {
        return volumes.lastHeight(volumes.of(height)) < confirmedHeight;
    }

    /** Returns null unless the digest is in memory. */
    @Nullable
    Hash recentDigest(long height) {
        return digests.get(height);
    }

    /** May read the disk. Returns null if the log does not know its block of that height. */
    @Nullable
    Hash digest(long height) {
        if (digests.containsKey(height)) {
            return digests.get(height);
        }
        if (height == 0) {
            return firstDigest;
        }
        if (gap.contains(height)) {
            return height == gap.throughHeight() ? gap.digest() : null;
        }
        Block block = isPruned(height) ? null : stored.block(height);
        return block == null ? null : block.digest();
    }

    /** Returns the block of that height with the nearest finalization, if the log holds both. May read the disk. */
    Optional<ChainSegment> proof(long height) {
        return (recent.reachesBackTo(height) ? recent : stored).segmentThrough(height, height);
    }

    /** The segment must continue the top. */
    void append(Verified<ChainSegment> verified) {
        ChainSegment segment = verified.value();
        if (!segment.blocks().getFirst().header().follows(top)) {
            throw new IllegalStateException("the blocks do not follow block " + top.height() + " of the log");
        }
        put(segment.blocks(), segment);
        segment.blocks().forEach(block -> digests.put(block.height(), block.digest()));
        recent.add(segment.blocks(), segment.finalization());
        top = segment.last();
        digests.headMap(top.height() - REMEMBERED_DIGESTS, true).clear();
    }

    /** Makes a block of the log its tip. */
    void standBy(BlockHeader block) {
        tip = block;
        changed = true;
    }

    /** This causes no sync of its own, since the peers confirm the block again after a crash. */
    void confirm(long height) {
        confirmedHeight = Math.max(confirmedHeight, height);
    }

    /** The top has passed all that this node can have forgotten. The log is intact once it has the older blocks too. */
    void markCovered() {
        coveredHeight = Math.min(coveredHeight, top.height());
        if (gap.isClosed()) {
            standing = Standing.INTACT;
            changed = true;
        }
    }

    /** Returns the synced tip, unless a block that this node has helped to save may lie above it. */
    Optional<BlockHeader> presentTip() {
        return synced().filter(state ->
                        state.standing() == Standing.INTACT || state.tip().height() >= coveredHeight)
                .map(LogState::tip);
    }

    /** Drops the blocks above the tip, which nobody has been promised. */
    void dropAboveTip() {
        confirmedHeight = Math.min(confirmedHeight, tip.height());
        stored = new StoredLog(disk, stored.floor(), stored.gap(), Math.min(tip.height(), stored.topHeight()));
        cutAt(tip);
    }

    /**
     * Goes on from a block above the confirmed ones. Lower blocks stay on disk until they are linked or replaced, because
     * an echo has promised them.
     */
    void restartFrom(BlockHeader block) {
        LogGap written = stored.gap();
        long keptHeight = written.isClosed() ? Math.min(confirmedHeight, stored.topHeight()) : written.fromHeight() - 1;
        keptHeight = Math.max(floor, gap.isClosed() ? keptHeight : Math.min(keptHeight, gap.fromHeight() - 1));
        gap = new LogGap(keptHeight + 1, block.height(), block.digest());
        confirmedHeight = keptHeight;
        tip = block;
        stored = new StoredLog(disk, floor, gap, block.height());
        cutAt(block);
    }

    /** Stores the blocks of a segment that ends on the gap's highest block. */
    void fill(Verified<ChainSegment> verified) {
        List<Block> missing = verified.value().blocks().stream()
                .filter(block -> gap.contains(block.height()))
                .toList();
        // The disk may hold finalizations of another branch here.
        missing.forEach(block -> unsynced.delete(LogTable.FINALIZATIONS.key(block.height())));
        put(missing, verified.value());
        linkDownTo(missing.getFirst().header());
    }

    /** Stores salvaged blocks that end on the gap's highest block. */
    void fill(SalvagedBlocks.Run run) {
        for (Block block : run.blocks()) {
            unsynced.put(LogTable.BLOCKS.key(block.height()), block.encode())
                    .delete(LogTable.FINALIZATIONS.key(block.height()));
        }
        run.finalizations()
                .forEach((height, finalization) ->
                        unsynced.put(LogTable.FINALIZATIONS.key(height), finalization.encode()));
        unsynced.append(run.removal());
        linkDownTo(run.blocks().getFirst().header());
    }

    /** Stores the finalization of a block that came without its own. */
    void addFinalization(Verified<BlockHeader> block, VoteCertificate finalization) {
        unsynced.put(LogTable.FINALIZATIONS.key(block.value().height()), finalization.encode());
        changed = true;
    }

    /** The disk holds the gap's blocks from this one up. */
    void linkDownTo(BlockHeader lowest) {
        // If the disk has lost the block below the gap, that one will be fetched by this block's hash of it.
        boolean closes = lowest.height() == gap.fromHeight()
                && lowest.parent().equals(Objects.requireNonNullElse(digest(lowest.height() - 1), lowest.parent()));
        gap = closes ? LogGap.NONE : new LogGap(gap.fromHeight(), lowest.height() - 1, lowest.parent());
        changed = true;
    }

    /** Takes confirmed blocks that the disk has lost as the gap, which must be closed. */
    void reopen(long fromHeight, BlockHeader above) {
        gap = new LogGap(fromHeight, above.height() - 1, above.parent());
        changed = true;
    }

    long floor() {
        return floor;
    }

    boolean isPruned(long height) {
        return height > 0 && height <= floor;
    }

    /** Gives up the blocks through that height, or makes a gap of those above it that were given up. It returns false if it cannot yet. */
    boolean moveFloor(long height) {
        if (gap.isSevered() || (height > floor && height >= Math.min(confirmedHeight, tip.height()))) {
            return false;
        }
        if (!gap.isClosed()) {
            long from = height < floor ? height + 1 : Math.max(gap.fromHeight(), height + 1);
            gap = from > gap.throughHeight() ? LogGap.NONE : new LogGap(from, gap.throughHeight(), gap.digest());
        } else if (height < floor) {
            Block lowest = stored.block(floor + 1);
            if (lowest == null) {
                return false;
            }
            reopen(height + 1, lowest.header());
        }
        floor = height;
        syncWith(
                new Writes()
                        .put(LogTable.FLOOR.key(), new LayoutWriter().i64(floor).toArray()),
                () -> {});
        return true;
    }

    /** Syncs what has changed, if anything has. */
    void sync() {
        if (changed) {
            syncWith(new Writes(), () -> {});
        }
    }

    /** Syncs the log together with another record that the mark must vouch for. */
    void syncWith(Writes record, Runnable durable) {
        unsynced.append(record);
        var state = new LogState(tip, Math.min(confirmedHeight, tip.height()), gap, standing);
        var after = new StoredLog(disk, floor, gap, top.height());
        int restartsBefore = restarts;
        Writes writes = unsynced.put(LogTable.STATE.key(), state.encode());
        unsynced = new Writes();
        changed = false;
        syncs++;
        marker.sync(writes, () -> {
            syncs--;
            if (restarts == restartsBefore) {
                stored = after;
                synced = state;
            }
            onSynced.run();
            durable.run();
        });
    }

    private void put(List<Block> blocks, ChainSegment from) {
        blocks.forEach(block -> unsynced.put(LogTable.BLOCKS.key(block.height()), block.encode()));
        if (from.bridge().isEmpty()) {
            unsynced.put(
                    LogTable.FINALIZATIONS.key(from.last().height()),
                    from.finalization().encode());
        }
        changed = true;
    }

    private void cutAt(BlockHeader last) {
        if (last.height() < top.height()) {
            deleteAbove(last.height());
        }
        top = last;
        recent.clear();
        digests.clear();
        digests.put(last.height(), last.digest());
        restarts++;
        changed = true;
    }

    private void deleteAbove(long height) {
        for (LogTable table : List.of(LogTable.BLOCKS, LogTable.FINALIZATIONS)) {
            unsynced.deleteRange(table.key(height + 1), table.key(Long.MAX_VALUE));
        }
    }
}
