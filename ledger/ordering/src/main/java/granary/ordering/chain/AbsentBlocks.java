package granary.ordering.chain;

import granary.ordering.chain.FinalizedChain.Gap;
import granary.protocol.chain.Block;
import granary.protocol.port.Disk;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** Finds final blocks that are not on the disk, although no gap that the node knows of accounts for them. */
public final class AbsentBlocks {
    private AbsentBlocks() {}

    /** Reads the whole chain of a stopped node, and returns the lowest blocks that are absent. */
    public static Optional<Gap> first(Disk disk) {
        long oldestHeight = OrdererHistory.oldestHeightOn(disk, OrdererHistory.volumesOf(disk));
        LongStream aboveGaps = OrderingTable.GAPS.all(disk, Gap::read).stream()
                .mapToLong(gap -> gap.above().height());
        return LongStream.concat(LongStream.of(oldestHeight), aboveGaps)
                .mapToObj(height -> from(disk, height, Long.MAX_VALUE))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /**
     * Reads upwards to the first block that is not there, and returns nothing if that is in a known gap or above the head.
     *
     * @param writtenHeight a head that had been written before this call, if the node is running
     */
    static Optional<Gap> from(Disk disk, long fromHeight, long writtenHeight) {
        // The gaps are read first, since the write that closes one also stores its blocks.
        List<Gap> known = OrderingTable.GAPS.all(disk, Gap::read);
        long height = firstNotStored(disk, fromHeight, writtenHeight);
        if (height >= writtenHeight
                || known.stream().anyMatch(gap -> gap.fromHeight() <= height && height <= gap.throughHeight())) {
            return Optional.empty();
        }
        OptionalLong above = OrderingTable.FINAL_BLOCKS.firstNumberFrom(disk, height + 1);
        return above.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(OrderingTable.FINAL_BLOCKS.get(disk, above.getAsLong(), Block::read))
                        .map(block -> new Gap(height, block.header()));
    }

    private static long firstNotStored(Disk disk, long fromHeight, long untilHeight) {
        long height = fromHeight;
        while (height < untilHeight && disk.get(OrderingTable.FINAL_BLOCKS.key(height)) != null) {
            height++;
        }
        return height;
    }
}
