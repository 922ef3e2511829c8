package granary.ordering.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a stopped orderer's chain end on the base of a recovery, whether it was above that block, below it, or empty. */
public final class ChainReset {
    private ChainReset() {}

    /**
     * Adds the changes to the writes. The blocks that the disk lacks below the base become a gap.
     *
     * @param base one block with its own finalization, or null for block 0
     */
    public static void to(@Nullable ChainSegment base, long skippedView, Disk disk, Writes writes) {
        long keptHeight = base == null ? 0 : highestToKeep(base.last(), disk);
        dropAbove(keptHeight, writes);
        for (OrderingTable table : List.of(
                OrderingTable.VOTES,
                OrderingTable.CERTIFICATES,
                OrderingTable.PENDING_BLOCKS,
                OrderingTable.PENDING_VIEWS,
                OrderingTable.SCRUBBED)) {
            writes.deleteRange(table.key(), table.key(Long.MAX_VALUE));
        }
        OrderingTable.SKIPPED.putNumber(writes, skippedView);
        if (base != null) {
            BlockHeader header = base.last();
            writes.put(
                    OrderingTable.FINAL_BLOCKS.key(header.height()),
                    base.blocks().getLast().encode());
            writes.put(
                    OrderingTable.FINALIZATIONS.key(header.height()),
                    base.finalization().encode());
            writes.put(
                    CertificateStore.key(base.finalization()),
                    base.finalization().encode());
            if (keptHeight + 1 < header.height()) {
                writes.put(
                        OrderingTable.GAPS.key(keptHeight + 1),
                        new FinalizedChain.Gap(keptHeight + 1, header).encode());
            }
        }
    }

    static Writes dropAbove(long keptHeight, Writes writes) {
        for (OrderingTable table :
                List.of(OrderingTable.FINAL_BLOCKS, OrderingTable.FINALIZATIONS, OrderingTable.GAPS)) {
            writes.deleteRange(table.key(keptHeight + 1), table.key(Long.MAX_VALUE));
        }
        return writes;
    }

    /** Nothing is kept of a chain that proves to be another branch. */
    private static long highestToKeep(BlockHeader base, Disk disk) {
        Block below = OrderingTable.FINAL_BLOCKS.lastBelow(disk, base.height(), Block::read);
        return below == null || (below.height() + 1 == base.height() && !base.follows(below.header()))
                ? 0
                : below.height();
    }
}
