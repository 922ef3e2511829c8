package granary.ordering.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Volumes;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Writes;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.ClosedHistory;
import granary.protocol.rows.HistoryStatus;
import granary.protocol.rows.TieredDisk;
import granary.protocol.rows.VolumeLayout;
import granary.protocol.volume.FileFloors;
import granary.protocol.volume.PruningFloor;
import java.util.List;
import java.util.Optional;

/**
 * Keeps an orderer's closed volumes in files, scrubs them and repairs them. An orderer sees no seals, so it files what has been
 * final for a batch's lifetime, and {@link FinalizedChain} gives up a whole file if one of its blocks loses after all.
 *
 * <p>It deletes the volumes below the {@link PruningFloor}, whose blocks the holders' packs give without it.
 */
public final class OrdererHistory implements ClosedChain.Owner {
    /** How often the time that a repair will take is estimated again. */
    private static final long STATUS_MILLIS = 1000;

    private final Host host;
    private final FinalizedChain chain;
    private final long batchLifetimeMillis;
    private final ClosedHistory closed;
    private final HistoryStatus status;
    private final PruningFloor notices;
    private final Volumes volumes;
    private Epoch epoch;

    public OrdererHistory(Epoch epoch, Host host, TieredDisk disk, FinalizedChain chain) {
        Genesis genesis = epoch.genesis();
        this.epoch = epoch;
        volumes = genesis.volumes();
        notices = new PruningFloor(epoch, host.clock());
        this.host = host;
        this.chain = chain;
        batchLifetimeMillis = genesis.timing().batchLifetimeMillis();
        closed = new ClosedHistory(
                host, disk, List.of(new ClosedChain(layout(genesis.network(), genesis.volumes()), disk, this)));
        status = new HistoryStatus(host, genesis.volumes(), closed, List.of(ClosedChain.KIND));
        forgetGivenUpFloor();
    }

    /** Returns the disk through which all the orderer's parts must read. */
    public static TieredDisk tiered(Genesis genesis, Disk database) {
        if (!genesis.volumes().equals(volumesOf(database))) {
            database.write(
                    OrderingTable.VOLUME_BLOCKS.putNumber(
                            new Writes(), genesis.volumes().blocks()),
                    () -> {});
        }
        return new TieredDisk(database).with(layout(genesis.network(), genesis.volumes()));
    }

    /** Returns the same for a stopped node, whose genesis may not be at hand. */
    public static Disk tiered(Disk database) {
        return DiskHeader.ownerOf(database)
                .<Disk>map(owner -> new TieredDisk(database).with(layout(owner.network(), volumesOf(database))))
                .orElse(database);
    }

    public void start() {
        closed.start();
        host.clock().every(STATUS_MILLIS, () -> {
            prune();
            status.update(chain.missingBlocks());
        });
        host.monitor().gauge(NodeStatus.OLDEST_HEIGHT, chain.oldestHeight());
    }

    public void enter(Epoch next) {
        epoch = next;
        notices.enter(next);
        forgetGivenUpFloor();
    }

    public void receive(NodeId holder, StorageMessage.ReadBack notice) {
        notices.receive(holder, notice);
    }

    /** Verifies the stored chain again and again, until the scope is closed. */
    public void repeat(Host scope, ChainCheck check) {
        closed.databaseScrubber().repeat(scope, check);
    }

    public boolean isIntact() {
        return status.isIntact();
    }

    public NodeStatus amend(NodeStatus own, boolean hasMetLoss) {
        return status.amend(own, hasMetLoss);
    }

    @Override
    public long closedHeight() {
        return chain.writtenHeight();
    }

    /** A start reads the blocks whose batches may not have expired. */
    @Override
    public long keptAfterMillis() {
        return chain.head().timeMillis() - batchLifetimeMillis;
    }

    @Override
    public boolean holds(ClosedChain.Span heights) {
        return !chain.lacksAny(heights.first(), heights.last());
    }

    @Override
    public Optional<ClosedChain.Span> highestGap() {
        return chain.highestGap().map(gap -> new ClosedChain.Span(gap.fromHeight(), gap.throughHeight()));
    }

    @Override
    public void reopen(long fromHeight, BlockHeader above) {
        chain.reopen(new FinalizedChain.Gap(fromHeight, above));
    }

    @Override
    public void linkDownTo(BlockHeader lowest) {
        chain.highestGap().ifPresent(gap -> reopen(gap.fromHeight(), lowest));
    }

    @Override
    public void onFiled(long volume) {
        chain.onFiled(volume);
    }

    static long oldestHeightOn(Disk disk, Volumes volumes) {
        return volumes.firstHeight(new FileFloors(disk).floorOver(new ImmutableFiles.Name(ClosedChain.KIND, 0)));
    }

    /**
     * A forced recovery may give up blocks that this node has pruned, and nobody has read back those that take their heights. The node then learns
     * its floor anew, as a wiped one does. Call this before the chain enters the epoch.
     */
    private void forgetGivenUpFloor() {
        long ended = chain.head().epoch();
        if (ended < epoch.number()
                && chain.oldestHeight() > epoch.at(ended + 1).start().height()) {
            chain.undoPruning();
            closed.clearFloors();
            host.monitor().gauge(NodeStatus.OLDEST_HEIGHT, chain.oldestHeight());
        }
    }

    /** The orderer judges the age itself, so no number of lying holders can take the blocks that it needs in order to vote. */
    private void prune() {
        long floor = notices.volumes();
        if (floor <= volumes.of(chain.oldestHeight()) || floor > volumes.of(chain.writtenHeight())) {
            return;
        }
        Block first = chain.block(volumes.firstHeight(floor));
        if (first != null
                && first.header().timeMillis() <= chain.head().timeMillis() - PruningFloor.keepMillis(epoch)) {
            closed.deleteBetween(new ImmutableFiles.Name(ClosedChain.KIND, 0), floor, chain.pruneBelow(first.height()));
            host.monitor().gauge(NodeStatus.OLDEST_HEIGHT, first.height());
        }
    }

    static Volumes volumesOf(Disk database) {
        long blocks = OrderingTable.VOLUME_BLOCKS.number(database);
        return blocks == 0 ? Volumes.STANDARD : new Volumes(Math.toIntExact(blocks));
    }

    private static VolumeLayout layout(Hash network, Volumes volumes) {
        return ClosedChain.layout(
                network,
                volumes,
                OrderingTable.FINAL_BLOCKS.key()[0],
                OrderingTable.FINALIZATIONS.key()[0]);
    }
}
