package granary.ordering.chain;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.follow.serve.RecentBlocks;
import granary.protocol.follow.serve.ServedChain;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.FileCatalogue;
import granary.protocol.salvage.SalvagedBlocks;
import granary.protocol.verify.CharteredEpoch;
import granary.protocol.verify.Verified;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The chain of final blocks that this node has stored. The head always has a finalization of its own.
 *
 * <p>A node that is far behind jumps to the tip and leaves a gap, which is then filled from the top down. So the recent
 * blocks, which it needs in order to vote, come first, however long the history is.
 *
 * <p>Nothing here is synced: a block is final whether or not this node remembers it.
 */
public final class FinalizedChain implements ServedChain {
    /** Pending blocks become final in writes of about this size at most. */
    static final int MAX_COMMIT_BYTES = 2 << 20;

    private final Disk disk;
    private final long batchLifetimeMillis;
    private final boolean hasSalvage;
    private final RecentBlocks recent = new RecentBlocks();
    private final NavigableMap<Long, Gap> gaps = new TreeMap<>();

    private final LiveBatches ordered = new LiveBatches();

    /** The blocks that are on their way to the disk, by height. */
    private final Map<Long, Block> unwritten = new HashMap<>();

    private Epoch epoch;
    private BlockHeader head;
    private Hash headDigest;
    private Reservations headReservations;
    private @Nullable VoteCertificate headFinalization;
    private long writtenHeight;
    private long oldestHeight;
    private boolean awaitsLargeFill;

    /** How many removals of blocks that lost are on their way to the disk. */
    private int unwrittenDrops;

    /** The write that lists this volume's file, and deletes its rows, may still be on its way to the disk. */
    private long lastFiledVolume = Long.MIN_VALUE;

    /** The blocks that are missing, from a height up to a block that is here. */
    public record Gap(long fromHeight, BlockHeader above) implements Encodable {
        public static Gap read(LayoutReader in) {
            return new Gap(in.i64(), BlockHeader.read(in));
        }

        public long throughHeight() {
            return above.height() - 1;
        }

        public long blocks() {
            return above.height() - fromHeight;
        }

        boolean mayHold(BlockHeader header) {
            return header.height() >= fromHeight && header.height() <= throughHeight() && header.view() < above.view();
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(fromHeight).put(above);
        }
    }

    FinalizedChain(Epoch epoch, Disk disk) {
        this.disk = disk;
        this.epoch = epoch;
        batchLifetimeMillis = epoch.timing().batchLifetimeMillis();
        hasSalvage = SalvagedBlocks.areOn(disk);
        oldestHeight = OrdererHistory.oldestHeightOn(disk, epoch.genesis().volumes());
        OrderingTable.GAPS.all(disk, Gap::read).forEach(gap -> gaps.put(gap.fromHeight(), gap));
        Block block = OrderingTable.FINAL_BLOCKS.lastBelow(disk, Long.MAX_VALUE, Block::read);
        head = block == null ? BlockHeader.first(epoch) : block.header();
        headDigest = head.digest();
        headReservations = block == null ? Reservations.FULL : block.reservations();
        headFinalization = onDisk().finalization(head.height());
        writtenHeight = head.height();
        while (block != null && block.header().timeMillis() > head.timeMillis() - batchLifetimeMillis) {
            ordered.add(block, head.timeMillis());
            block = storedBelow(disk, block.height());
        }
    }

    private static @Nullable Block storedBelow(Disk disk, long height) {
        Block block = OrderingTable.FINAL_BLOCKS.lastBelow(disk, height, Block::read);
        if (block != null && block.height() >= height) {
            throw new UnreadableDataException("block " + block.height() + " is filed under another height");
        }
        return block;
    }

    @Override
    public BlockHeader head() {
        return head;
    }

    Hash headDigest() {
        return headDigest;
    }

    public @Nullable VoteCertificate headFinalization() {
        return headFinalization;
    }

    Reservations headReservations() {
        return headReservations;
    }

    @Override
    public RecentBlocks recent() {
        return recent;
    }

    public FinalBlocks onDisk() {
        return new StoredFinalBlocks(disk, epoch, 0);
    }

    /** Blocks that a gap parts from a later recovery's opening block may be of a branch that it gave up, so they are not served. */
    @Override
    public FinalBlocks storedOn(Disk read) {
        Map.Entry<Long, Gap> parting = gaps.isEmpty() ? null : gaps.floorEntry(lastRecoveryHeight());
        return new StoredFinalBlocks(read, epoch, parting == null ? 0 : parting.getKey() - 1);
    }

    private long lastRecoveryHeight() {
        return epoch.history().stream()
                .mapToLong(known -> known instanceof CharteredEpoch opened
                                && opened.handover().block().isOfRecovery()
                        ? opened.handover().header().height()
                        : 0)
                .max()
                .orElse(0);
    }

    /** Returns the final block of that height if this node has it, even if it is not written yet. */
    public @Nullable Block block(long height) {
        return unwritten.containsKey(height)
                ? unwritten.get(height)
                : OrderingTable.FINAL_BLOCKS.get(disk, height, Block::read);
    }

    /** The highest head that {@link #onDisk} is sure to show. */
    @Override
    public long writtenHeight() {
        return unwrittenDrops > 0 ? 0 : writtenHeight;
    }

    /** The blocks below this height have been pruned, and are in no gap. */
    long oldestHeight() {
        return oldestHeight;
    }

    /** Returns the writes that must go with the deletion of the blocks below this height. */
    Writes pruneBelow(long height) {
        oldestHeight = height;
        var writes = new Writes();
        for (Gap gap : List.copyOf(gaps.headMap(height).values())) {
            gaps.remove(gap.fromHeight());
            open(gap, writes.delete(OrderingTable.GAPS.key(gap.fromHeight())));
        }
        return writes;
    }

    /** Counts the pruned blocks as missing. */
    void undoPruning() {
        Gap lowest = gaps.get(oldestHeight);
        Block oldest = block(oldestHeight);
        oldestHeight = 1;
        reopen(new Gap(1, lowest != null ? lowest.above() : oldest != null ? oldest.header() : head));
    }

    public Optional<Gap> highestGap() {
        return Optional.ofNullable(gaps.lastEntry()).map(Map.Entry::getValue);
    }

    public long missingBlocks() {
        return gaps.values().stream().mapToLong(Gap::blocks).sum();
    }

    /** Whether the head opens the next epoch, so that this one's orderers have nothing more to decide. */
    public boolean hasEnded() {
        return head.epoch() > epoch.number();
    }

    /** Whether no gap could hide a batch of this epoch that has not expired. While one could, {@link #hasOrdered} may be wrong. */
    public boolean knowsLiveBatches() {
        return highestGap()
                .map(gap -> gap.above().view() <= epoch.openingView()
                        || gap.above().timeMillis() <= head.timeMillis() - batchLifetimeMillis)
                .orElse(true);
    }

    public boolean hasOrdered(Hash batch) {
        return ordered.contains(batch);
    }

    /** Returns the batches for which {@link #hasOrdered} has become true since the last call. */
    public List<BatchHeader> takeNewlyOrdered() {
        return ordered.takeAdded();
    }

    void enter(Epoch entered) {
        epoch = entered;
        if (entered instanceof CharteredEpoch later
                && head.view() <= later.openingView()
                && !head.equals(later.handover().header())) {
            BlockHeader opening = later.handover().header();
            if (opening.height() <= head.height() + 1 && !opening.follows(head)) {
                dropWhatLost(opening);
            }
            extend(List.of(later.handover().block()), later.handover().finalization());
        }
    }

    /** Drops the blocks above a recovery's base. If the chain does not hold the base, nothing is kept of it. */
    private void dropWhatLost(BlockHeader opening) {
        Block base = block(opening.height() - 1);
        Block kept = base != null && opening.follows(base.header()) ? base : null;
        if (kept != null && isFiled(opening.height())) {
            kept = block(firstInFileOf(opening.height()) - 1);
        }
        head = kept == null ? BlockHeader.first(epoch) : kept.header();
        long keptHeight = head.height();
        Writes writes = FileCatalogue.FILED.removeFrom(new Writes(), fileOf(keptHeight + 1));
        for (OrderingTable table :
                List.of(OrderingTable.FINAL_BLOCKS, OrderingTable.FINALIZATIONS, OrderingTable.GAPS)) {
            writes.deleteRange(table.key(keptHeight + 1), table.key(Long.MAX_VALUE));
        }
        if (lastFiledVolume >= fileOf(keptHeight + 1).number()) {
            lastFiledVolume = Long.MIN_VALUE;
        }
        unwrittenDrops++;
        disk.write(writes, () -> {
            unwrittenDrops--;
            writtenHeight = keptHeight;
        });
        gaps.tailMap(keptHeight, false).clear();
        recent.clear();
        unwritten.keySet().removeIf(height -> height > keptHeight);
    }

    /** Whether the block can be a descendant of the head, as far as the two headers show. */
    boolean mayLeadTo(BlockHeader block) {
        return block.height() > head.height() + 1 ? block.parentView() > head.view() : block.follows(head);
    }

    /** Adds consecutive blocks above the head, the last of which the finalization names. */
    void extend(List<Block> blocks, VoteCertificate finalization) {
        var writes = new Writes();
        Block first = blocks.getFirst();
        if (first.height() > head.height() + 1) {
            open(new Gap(head.height() + 1, first.header()), writes);
        } else if (!first.header().follows(head)) {
            throw new IllegalStateException("two blocks of height " + head.height() + " were finalized");
        }
        head = blocks.getLast().header();
        headDigest = head.digest();
        headReservations = blocks.getLast().reservations();
        headFinalization = finalization;
        recent.add(blocks, finalization);
        long height = head.height();
        writes.put(OrderingTable.FINALIZATIONS.key(height), finalization.encode());
        store(blocks, writes, () -> writtenHeight = Math.max(writtenHeight, height));
    }

    /** Whether the segment has a block at the height of the highest gap's top, and so is worth a check. */
    public boolean reachesGap(ChainSegment segment) {
        return highestGap()
                .filter(gap -> segment.blocks().getFirst().height() <= gap.throughHeight()
                        && segment.last().height() >= gap.throughHeight())
                .isPresent();
    }

    /** Whether the segment holds the top block of the highest gap. After a fork, a final block of that height may not be it. */
    public boolean canFillWith(ChainSegment segment) {
        return highestGap()
                .filter(gap ->
                        segment.blocks().stream().anyMatch(block -> gap.above().follows(block.header())))
                .isPresent();
    }

    public void fill(Verified<ChainSegment> verified, Runnable written) {
        ChainSegment segment = verified.value();
        Gap gap = gaps.lastEntry().getValue();
        var writes = new Writes();
        // The finalization is kept so that this stretch can be served without a bridge all the way to the head.
        long finalizedHeight = segment.finalized().height();
        List<Block> missing = segment.blocks().stream()
                .filter(block -> gap.mayHold(block.header()))
                .toList();
        if (finalizedHeight < head.height()
                && (missing.getLast().header().equals(segment.finalized()) || holds(segment.finalized()))) {
            writes.put(
                    OrderingTable.FINALIZATIONS.key(finalizedHeight),
                    segment.finalization().encode());
        }
        fill(gap, missing, writes, written);
    }

    /** Whether the disk had salvaged blocks when the node started. */
    public boolean hasSalvage() {
        return hasSalvage;
    }

    /** Runs as a task, and returns the salvaged blocks at the top of the gap. */
    public SalvagedBlocks.Run salvagedIn(Gap gap) {
        return SalvagedBlocks.downFrom(disk, gap.throughHeight(), gap.above().parent(), gap.fromHeight());
    }

    /** The gap must still be open. */
    public void fillFromSalvage(Gap gap, SalvagedBlocks.Run run, Runnable written) {
        var writes = new Writes().append(run.removal());
        run.finalizations()
                .forEach((height, finalization) ->
                        writes.put(OrderingTable.FINALIZATIONS.key(height), finalization.encode()));
        fill(gap, run.blocks(), writes, written);
    }

    /**
     * Fills the top of each gap from the pending blocks. The parent hash of the block above proves each one final. After
     * a large write, the rest waits for the disk.
     */
    void fillFrom(PendingBlocks atHand, Runnable resume) {
        for (Gap gap : List.copyOf(gaps.descendingMap().values())) {
            if (awaitsLargeFill || !gap.equals(gaps.get(gap.fromHeight()))) {
                return;
            }
            List<Block> blocks =
                    atHand.downFrom(gap.above().parentView(), gap.above().parent(), gap::mayHold, MAX_COMMIT_BYTES);
            if (blocks.isEmpty() || !gap.above().follows(blocks.getLast().header())) {
                continue;
            }
            if (blocks.stream().mapToInt(Block::bytes).sum() >= MAX_COMMIT_BYTES) {
                awaitsLargeFill = true;
                fill(gap, blocks, new Writes(), () -> {
                    awaitsLargeFill = false;
                    resume.run();
                });
            } else {
                fill(gap, blocks, new Writes(), () -> {});
            }
        }
    }

    /** Notes that blocks which were once stored are absent. The gap takes in any that lie within it. */
    void reopen(Gap absent) {
        var writes = new Writes();
        openOverOthers(absent, writes);
        disk.write(writes, () -> {});
    }

    private void openOverOthers(Gap absent, Writes writes) {
        Map<Long, Gap> within = gaps.subMap(absent.fromHeight(), absent.above().height());
        within.keySet().forEach(height -> writes.delete(OrderingTable.GAPS.key(height)));
        within.clear();
        open(absent, writes);
    }

    /** A finalization may be of a block that a recovery gave up. */
    private boolean holds(BlockHeader header) {
        Block block = block(header.height());
        return block != null && block.header().equals(header);
    }

    boolean lacksAny(long first, long last) {
        return gaps.values().stream().anyMatch(gap -> gap.fromHeight() <= last && gap.throughHeight() >= first);
    }

    boolean mayBeMissing(BlockHeader header) {
        return gaps.values().stream().anyMatch(gap -> gap.mayHold(header));
    }

    private void fill(Gap gap, List<Block> topBlocks, Writes writes, Runnable written) {
        if (topBlocks.isEmpty() || !gap.above().follows(topBlocks.getLast().header())) {
            throw new IllegalStateException("two blocks of height " + gap.throughHeight() + " were finalized");
        }
        if (topBlocks.getFirst().height() > gap.fromHeight()) {
            open(new Gap(gap.fromHeight(), topBlocks.getFirst().header()), writes);
        } else {
            gaps.remove(gap.fromHeight());
            writes.delete(OrderingTable.GAPS.key(gap.fromHeight()));
            dropRivalBelow(topBlocks.getFirst().header(), writes);
        }
        store(topBlocks, writes, written);
    }

    /** The blocks below a gap may be of a branch that lost a fork. The gap then moves down, until the two chains meet. */
    private void dropRivalBelow(BlockHeader lowest, Writes writes) {
        Block below = block(lowest.height() - 1);
        if (below == null || lowest.follows(below.header())) {
            return;
        }
        long fromHeight;
        int bytes = 0;
        do {
            fromHeight = drop(below.height(), writes);
            bytes += below.bytes();
            below = block(fromHeight - 1);
        } while (below != null && bytes < FinalBlocks.MAX_SEGMENT_BYTES && cannotPrecede(below.header(), lowest));
        Map.Entry<Long, Gap> lower = gaps.lowerEntry(fromHeight);
        boolean adjoins = lower != null && lower.getValue().above().height() >= fromHeight;
        openOverOthers(new Gap(adjoins ? lower.getKey() : fromHeight, lowest), writes);
    }

    private boolean cannotPrecede(BlockHeader block, BlockHeader later) {
        return block.view() > later.parentView()
                || block.timeMillis() >= later.timeMillis()
                || StoredFinalBlocks.isRuledOut(block, epoch);
    }

    /** Returns the lowest height that goes with this one. */
    private long drop(long height, Writes writes) {
        unwritten.remove(height);
        writes.delete(OrderingTable.FINAL_BLOCKS.key(height)).delete(OrderingTable.FINALIZATIONS.key(height));
        if (!isFiled(height)) {
            return height;
        }
        FileCatalogue.FILED.remove(writes, fileOf(height));
        if (lastFiledVolume == fileOf(height).number()) {
            lastFiledVolume = Long.MIN_VALUE;
        }
        return firstInFileOf(height);
    }

    void onFiled(long volume) {
        lastFiledVolume = volume;
    }

    private boolean isFiled(long height) {
        return fileOf(height).number() == lastFiledVolume || FileCatalogue.FILED.has(disk, fileOf(height));
    }

    /** A file in which any block has lost is given up whole. */
    private long firstInFileOf(long height) {
        return epoch.genesis().volumes().firstHeight(fileOf(height).number());
    }

    private ImmutableFiles.Name fileOf(long height) {
        return new ImmutableFiles.Name(
                ClosedChain.KIND, epoch.genesis().volumes().of(height));
    }

    private void open(Gap absent, Writes writes) {
        var gap = new Gap(Math.max(absent.fromHeight(), oldestHeight), absent.above());
        if (gap.blocks() > 0) {
            gaps.put(gap.fromHeight(), gap);
            writes.put(OrderingTable.GAPS.key(gap.fromHeight()), gap.encode());
        }
    }

    private void store(List<Block> blocks, Writes writes, Runnable written) {
        for (Block block : blocks) {
            writes.put(OrderingTable.FINAL_BLOCKS.key(block.height()), block.encode());
            if (block.header().isOpening()
                    && epoch.ofHeight(block.height()) instanceof CharteredEpoch opened
                    && opened.handover().header().equals(block.header())) {
                // Segments end at an opening block, so it needs a finalization of its own.
                writes.put(
                        OrderingTable.FINALIZATIONS.key(block.height()),
                        opened.handover().finalization().encode());
            }
            unwritten.put(block.height(), block);
            ordered.add(block, head.timeMillis());
        }
        ordered.expire(head.timeMillis());
        disk.write(writes, () -> {
            blocks.forEach(block -> unwritten.remove(block.height()));
            written.run();
        });
    }
}
