package granary.storage.store;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the pieces that this node keeps for good, so that one which has vanished can be noticed: either its entry
 * names a piece that is not there, or the entry has gone too and its number is skipped.
 */
public final class PieceIndex {
    private long nextNumber;

    /** What a place in the index leads to. */
    public sealed interface Found {}

    public record Absent(String problem) implements Found {}

    /** A piece as it is stored, and the key of the entry after the one that names it. */
    public record Listed(BatchKey batch, Bytes stored, Bytes next) implements Found {}

    PieceIndex(Disk disk) {
        Disk.Entry last = disk.last(firstKey(), StorageTable.INDEX.end());
        nextNumber = last == null ? 0 : StorageTable.decodeKey(last.key(), LayoutReader::i64) + 1;
    }

    /** The piece must be in these writes or in earlier ones, and they must be the next that the disk is given. */
    public Writes add(BatchKey batch, Writes writes) {
        return writes.put(key(nextNumber++), batch.encode());
    }

    void clear(Writes writes) {
        nextNumber = 0;
        writes.deleteRange(StorageTable.INDEX.first(), StorageTable.INDEX.end());
    }

    public static byte[] firstKey() {
        return key(0);
    }

    /** Looks for the entry with this key, and for its piece. It returns null at the index's end. */
    public static @Nullable Found read(Disk disk, byte[] key) {
        List<Disk.Entry> found = disk.scan(key, StorageTable.INDEX.end(), 1);
        if (found.isEmpty()) {
            return null;
        }
        Disk.Entry entry = found.getFirst();
        long number = StorageTable.decodeKey(entry.key(), LayoutReader::i64);
        if (!Arrays.equals(entry.key().array(), key)) {
            return new Absent("pieces that were kept before piece number " + number + " are absent");
        }
        BatchKey batch = entry.decode(BatchKey::read);
        byte[] stored = disk.get(StorageTable.PIECES.key(batch));
        if (stored == null) {
            return new Absent("the piece of batch " + batch.batch() + " is absent");
        }
        return new Listed(batch, Bytes.wrap(stored), Bytes.wrap(key(number + 1)));
    }

    private static byte[] key(long number) {
        return StorageTable.INDEX.key(out -> out.i64(number));
    }
}
