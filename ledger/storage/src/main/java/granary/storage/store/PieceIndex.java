package granary.storage.store;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the pieces that this node keeps for good, so that one which has vanished can be noticed: either its entry
 * names a piece that is not there, or the entry has gone too and its number is skipped. Only the pieces
 * that are not yet in packs need that, so the oldest entries go as volumes are packed.
 */
public final class PieceIndex {
    /**
     * What packing has taken.
     *
     * @param untilMillis a piece that expires before this may be in a pack, and gone from the database
     */
    private record Packed(long firstNumber, long untilMillis) implements Encodable {
        static Packed on(Disk disk) {
            byte[] stored = disk.get(StorageTable.PACKED.first());
            return stored == null
                    ? new Packed(0, 0)
                    : UnreadableDataException.decodeStored(stored, in -> new Packed(in.i64(), in.i64()));
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(firstNumber).i64(untilMillis);
        }
    }

    private Packed packed;
    private long nextNumber;
    /** The entries before this one are all of closed volumes. */
    private long closedEnd;

    /** What a place in the index leads to. */
    public sealed interface Found {}

    public record Absent(String problem) implements Found {}

    /** A piece as it is stored, or null if it has been packed, and the key of the entry after the one that names it. */
    public record Listed(BatchKey batch, @Nullable Bytes stored, Bytes next) implements Found {}

    PieceIndex(Disk disk) {
        Disk.Entry last = disk.last(firstKey(), StorageTable.INDEX.end());
        packed = Packed.on(disk);
        nextNumber = last == null ? packed.firstNumber() : StorageTable.decodeKey(last.key(), LayoutReader::i64) + 1;
    }

    /** The piece must be in these writes or in earlier ones, and they must be the next that the disk is given. */
    public Writes add(BatchKey batch, Writes writes) {
        return writes.put(key(nextNumber++), batch.encode());
    }

    /** The number that the next entry will have. */
    public long end() {
        return nextNumber;
    }

    /** Says that every entry before this number is of a closed volume. */
    public void onClosed(long end) {
        closedEnd = end;
    }

    /** The writes delete packed pieces that expire before this time. If no closed volume is left unpacked, their entries go too. */
    public void onPacked(long untilMillis, boolean allClosedVolumes, Writes writes) {
        beginAt(allClosedVolumes ? closedEnd : 0, untilMillis, writes);
    }

    void clear(Writes writes) {
        beginAt(nextNumber, 0, writes);
    }

    private void beginAt(long number, long untilMillis, Writes writes) {
        writes.deleteRange(key(packed.firstNumber()), key(number));
        packed = new Packed(Math.max(packed.firstNumber(), number), Math.max(packed.untilMillis(), untilMillis));
        writes.put(StorageTable.PACKED.first(), packed.encode());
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
            // This is read last, since packing may have gone on meanwhile.
            byte[] first = key(Packed.on(disk).firstNumber());
            return Arrays.compareUnsigned(key, first) < 0
                    ? read(disk, first)
                    : new Absent("pieces that were kept before piece number " + number + " are absent");
        }
        BatchKey batch = entry.decode(BatchKey::read);
        byte[] stored = disk.get(StorageTable.PIECES.key(batch));
        if (stored == null && batch.expiryMillis() >= Packed.on(disk).untilMillis()) {
            return new Absent("the piece of batch " + batch.batch() + " is absent");
        }
        return new Listed(batch, stored == null ? null : Bytes.wrap(stored), Bytes.wrap(key(number + 1)));
    }

    private static byte[] key(long number) {
        return StorageTable.INDEX.key(out -> out.i64(number));
    }
}
