package granary.storage;

import granary.protocol.chain.BlockHeader;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.DiskInventory.Item;
import granary.protocol.port.UnreadableDataException;
import granary.storage.pack.PackInventory;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceIndex;
import granary.storage.store.StorageTable;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Summarizes what a stopped storage node's disk holds, for an operator to inspect. */
public final class StorageInventory {
    private StorageInventory() {}

    public static DiskInventory of(Disk disk) {
        byte[] stored = disk.get(StorageTable.FOLLOWED.first());
        BlockHeader followed = stored == null ? null : UnreadableDataException.decodeStored(stored, BlockHeader::read);
        var missing = new MissingPieces(disk);
        return new DiskInventory(
                followed == null ? 0 : followed.height(),
                followed == null ? 0 : followed.timeMillis(),
                Stream.concat(
                                Stream.of(
                                        new Item("pieces_owed", missing.owed().size()),
                                        new Item("pieces_missing", missing.size()),
                                        new Item(
                                                "recovering_from_a_loss",
                                                disk.get(StorageTable.LOSS.first()) == null ? 0 : 1)),
                                PackInventory.of(disk).stream())
                        .toList(),
                Stream.of(StorageTable.values())
                        .collect(Collectors.toMap(
                                table -> (int) table.first()[0],
                                table -> table.name().toLowerCase(Locale.ROOT))));
    }

    /** Reads every pack and proof file, and describes those that are missing or damaged. */
    public static List<String> flawedFiles(Disk disk) {
        return PackInventory.flawsOn(disk);
    }

    /** Reads every ordered piece that is not yet packed, and throws an {@link UnreadableDataException} at one that is absent. */
    public static void requireComplete(Disk disk) {
        PieceIndex.Found found = PieceIndex.read(disk, PieceIndex.firstKey());
        while (found instanceof PieceIndex.Listed listed) {
            found = PieceIndex.read(disk, listed.next().array());
        }
        if (found instanceof PieceIndex.Absent(String problem)) {
            throw new UnreadableDataException(problem);
        }
    }
}
