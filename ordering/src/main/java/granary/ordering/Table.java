package granary.ordering;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What an orderer keeps on disk. A key is the table's tag, then a view or a height, so that keys sort by that number. */
enum Table {
    /** Present from the moment that a loss is noticed until the fence replaces it. */
    LOSS(1),
    FENCE(2),
    /** The view through which this node's votes have been deleted. */
    WATERMARK(3),
    VOTES(4),
    CERTIFICATES(5),
    PENDING_BLOCKS(6),
    FINAL_BLOCKS(7),
    FINALIZATIONS(8),
    GAPS(9),
    /** The height through which the current pass of the scrubber has come. */
    SCRUBBED(10);

    private final int tag;

    Table(int tag) {
        this.tag = tag;
    }

    /** The key of a table's only entry, which is also below every other key of the table. */
    byte[] key() {
        return new byte[] {(byte) tag};
    }

    byte[] key(long number) {
        return new Writer(9).u8(tag).i64(number).toArray();
    }

    byte[] key(long number, Encodable name) {
        return new Writer(64).u8(tag).i64(number).put(name).toArray();
    }

    Writes putNumber(Writes writes, long number) {
        return writes.put(key(), new Writer(8).i64(number).toArray());
    }

    /** Zero if none was ever put. */
    long number(Disk disk) {
        byte[] stored = disk.get(key());
        return stored == null ? 0 : UnreadableDataException.decodeStored(stored, Reader::i64);
    }

    <T> @Nullable T get(Disk disk, long number, Function<Reader, T> read) {
        byte[] stored = disk.get(key(number));
        return stored == null ? null : UnreadableDataException.decodeStored(stored, read);
    }

    <T> @Nullable T lastBelow(Disk disk, long number, Function<Reader, T> read) {
        Disk.Entry entry = disk.last(key(), key(number));
        return entry == null ? null : entry.decode(read);
    }

    /** Only for tables that are pruned as the chain grows. */
    <T> List<T> all(Disk disk, Function<Reader, T> read) {
        return disk.scan(key(), key(Long.MAX_VALUE), Integer.MAX_VALUE).stream()
                .map(entry -> entry.decode(read))
                .toList();
    }
}
