package granary.execution.archive;

import granary.protocol.port.Disk;
import granary.protocol.port.Inventory;
import granary.protocol.port.Inventory.Item;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.state.BlockRecord;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a stopped executor's archive. */
public final class ArchiveInventory {
    private ArchiveInventory() {}

    public static Inventory of(Disk disk) {
        Disk.Entry last = disk.last(Table.RECORD.key(), Table.RECORD.key(Long.MAX_VALUE));
        BlockRecord newest = last == null
                ? null
                : UnreadableDataException.decodeStored(last.value().array(), BlockRecord::read);
        byte[] checkpoint = disk.get(Table.CHECKPOINT.key());
        long checkpointHeight = checkpoint == null
                ? 0
                : UnreadableDataException.decodeStored(checkpoint, Checkpoint::read)
                        .head()
                        .height();
        byte[] gap = disk.get(Table.GAP.key());
        long missingBlocks = gap == null
                ? 0
                : UnreadableDataException.decodeStored(gap, Gap::read).blocks();
        return new Inventory(
                Math.max(checkpointHeight, newest == null ? 0 : newest.height()),
                newest == null || newest.height() < checkpointHeight ? 0 : newest.timeMillis(),
                List.of(new Item("checkpoint_height", checkpointHeight), new Item("blocks_missing", missingBlocks)),
                Stream.of(Table.values())
                        .collect(Collectors.toMap(
                                table -> (int) table.key()[0],
                                table -> table.name().toLowerCase(Locale.ROOT))));
    }
}
