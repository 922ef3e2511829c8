package granary.execution.archive;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.DiskInventory.Item;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.state.BlockRecord;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Summarizes what a stopped executor's archive holds, for an operator to inspect. */
public final class ArchiveInventory {
    private ArchiveInventory() {}

    public static DiskInventory of(Disk disk) {
        Disk.Entry last = disk.last(ArchiveTable.RECORD.key(), ArchiveTable.RECORD.key(Long.MAX_VALUE));
        BlockRecord newest = last == null
                ? null
                : UnreadableDataException.decodeStored(last.value().array(), BlockRecord::read);
        byte[] checkpoint = disk.get(ArchiveTable.CHECKPOINT.key());
        long checkpointHeight = checkpoint == null
                ? 0
                : UnreadableDataException.decodeStored(checkpoint, Checkpoint::read)
                        .head()
                        .height();
        long missingBlocks = ArchiveGaps.storedOn(disk).blocks();
        return new DiskInventory(
                Math.max(checkpointHeight, newest == null ? 0 : newest.height()),
                newest == null || newest.height() < checkpointHeight ? 0 : newest.timeMillis(),
                List.of(new Item("checkpoint_height", checkpointHeight), new Item("blocks_missing", missingBlocks)),
                Stream.of(ArchiveTable.values())
                        .collect(Collectors.toMap(
                                table -> Byte.toUnsignedInt(table.key()[0]),
                                table -> table.name().toLowerCase(Locale.ROOT))));
    }

    /** Returns the label of the id index's files, if the archive has an index yet. */
    public static Optional<Hash> labelOfIds(Disk disk, Hash network) {
        return Optional.ofNullable(disk.get(ArchiveTable.INDEX_SEED.key()))
                .map(seed -> ClosedIds.labelOf(network, UnreadableDataException.decodeStored(seed, LayoutReader::i64)));
    }
}
