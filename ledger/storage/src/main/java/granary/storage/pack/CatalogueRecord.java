package granary.storage.pack;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.storage.store.StorageTable;

/** What the disk keeps of the {@link VolumeCatalogue}. Files can outlive a database, but only the chain closes a volume. */
record CatalogueRecord(long closed, NumberRanges unpacked, NumberRanges absent, NumberRanges damaged)
        implements Encodable {
    static CatalogueRecord on(Disk disk) {
        byte[] stored = disk.get(StorageTable.VOLUMES.first());
        return stored == null
                ? new CatalogueRecord(0, NumberRanges.EMPTY, NumberRanges.EMPTY, NumberRanges.EMPTY)
                : UnreadableDataException.decodeStored(
                        stored,
                        in -> new CatalogueRecord(
                                in.i64(), NumberRanges.read(in), NumberRanges.read(in), NumberRanges.read(in)));
    }

    static long floorOn(Disk disk) {
        byte[] stored = disk.get(StorageTable.FLOOR.first());
        return stored == null ? 0 : UnreadableDataException.decodeStored(stored, LayoutReader::i64);
    }

    static byte[] floorRow(long floor) {
        return new LayoutWriter().i64(floor).toArray();
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(closed).put(unpacked).put(absent).put(damaged);
    }
}
