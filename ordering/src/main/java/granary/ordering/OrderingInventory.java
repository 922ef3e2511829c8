package granary.ordering;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.port.Disk;
import granary.protocol.port.Inventory;
import granary.protocol.port.Inventory.Item;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a stopped orderer's disk. */
public final class OrderingInventory {
    private OrderingInventory() {}

    public static Inventory of(Disk disk) {
        Block head = Table.FINAL_BLOCKS.lastBelow(disk, Long.MAX_VALUE, Block::read);
        long lastVoteView = Table.VOTES.all(disk, Vote::readSigned).stream()
                .mapToLong(vote -> vote.statement().view())
                .max()
                .orElse(0);
        long missingBlocks = Table.GAPS.all(disk, Chain.Gap::read).stream()
                .mapToLong(Chain.Gap::blocks)
                .sum();
        return new Inventory(
                head == null ? 0 : head.height(),
                head == null ? 0 : head.header().timeMillis(),
                List.of(
                        new Item("blocks_missing", missingBlocks),
                        new Item("votes_through_view", Math.max(lastVoteView, Table.WATERMARK.number(disk))),
                        new Item("fenced_through_view", Table.FENCE.number(disk)),
                        new Item("awaiting_a_fence", Table.LOSS.number(disk))),
                Stream.of(Table.values())
                        .collect(Collectors.toMap(
                                table -> (int) table.key()[0],
                                table -> table.name().toLowerCase(Locale.ROOT))));
    }
}
