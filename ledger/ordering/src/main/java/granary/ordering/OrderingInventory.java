package granary.ordering;

import granary.ordering.chain.AbsentBlocks;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.chain.OrdererHistory;
import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.DiskInventory.Item;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.FileInventory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Summarizes what a stopped orderer's disk holds, for an operator to inspect. */
public final class OrderingInventory {
    private OrderingInventory() {}

    public static DiskInventory of(Disk disk) {
        Block head = OrderingTable.FINAL_BLOCKS.lastBelow(disk, Long.MAX_VALUE, Block::read);
        Signed<Vote> lastVote = OrderingTable.VOTES.lastBelow(disk, Long.MAX_VALUE, Vote::readSigned);
        long lastVoteView = lastVote == null ? 0 : lastVote.statement().view();
        long missingBlocks = OrderingTable.GAPS.all(disk, FinalizedChain.Gap::read).stream()
                .mapToLong(FinalizedChain.Gap::blocks)
                .sum();
        return new DiskInventory(
                head == null ? 0 : head.height(),
                head == null ? 0 : head.header().timeMillis(),
                List.of(
                        new Item("blocks_missing", missingBlocks),
                        new Item("votes_through_view", Math.max(lastVoteView, OrderingTable.WATERMARK.number(disk))),
                        new Item("fenced_through_view", OrderingTable.FENCE.number(disk)),
                        new Item("awaiting_a_fence", OrderingTable.LOSS.number(disk))),
                Stream.of(OrderingTable.values())
                        .collect(Collectors.toMap(
                                table -> (int) table.key()[0],
                                table -> table.name().toLowerCase(Locale.ROOT))));
    }

    /** Reads the whole chain, and describes the first blocks that are absent although the node believes that it has them. */
    public static Optional<String> absentFrom(Disk disk) {
        return AbsentBlocks.first(OrdererHistory.tiered(disk))
                .map(gap -> "blocks %d to %d are absent".formatted(gap.fromHeight(), gap.throughHeight()));
    }

    /** Reads every listed file, and describes the flawed ones. */
    public static List<String> flawedFiles(Disk disk) {
        Hash network = DiskHeader.ownerOf(disk).orElseThrow().network();
        return FileInventory.flawedFiles(
                disk,
                Map.of(
                        ClosedChain.KIND,
                        ClosedChain.labelOf(network, OrderingTable.FINAL_BLOCKS.key()[0])));
    }
}
