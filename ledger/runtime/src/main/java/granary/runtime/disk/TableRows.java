package granary.runtime.disk;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;

/**
 * Reads the sound rows of one table file of RocksDB, without its database. An iterator stops at a damaged block and cannot say
 * where that ends. So the end is found by halving the keys that are left. An error names its block, which
 * tells whether a later key has met the same one.
 */
final class TableRows {
    /** No key that is salvaged is this long, so halving ends here. */
    private static final int KEY_BYTES = 48;

    /** A reference to a blob is shorter than this, and every block, finalization and piece is longer. */
    private static final int REFERENCE_BYTES = 33;

    static {
        RocksLibrary.load();
    }

    /** Where the record of a large value begins. */
    record BlobStart(long fileNumber, long offset) {}

    record Range(Bytes from, Bytes until) {}

    /** Keys of which the first leads to a damaged block. */
    private record Unread(Range keys, String error) {}

    private final SstFileReader reader;
    private final Consumer<Disk.Entry> rows;
    private final Consumer<BlobStart> blobs;
    private boolean metDamage;

    private TableRows(SstFileReader reader, Consumer<Disk.Entry> rows, Consumer<BlobStart> blobs) {
        this.reader = reader;
        this.rows = rows;
        this.blobs = blobs;
    }

    /** Reads the ranges in no particular order. It returns whether it met no damage. A file whose footer is damaged has no rows. */
    static boolean read(Path file, List<Range> ranges, Consumer<Disk.Entry> rows, Consumer<BlobStart> blobs) {
        try (var options = new Options();
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            var table = new TableRows(reader, rows, blobs);
            ranges.forEach(table::readAroundDamage);
            return !table.metDamage;
        } catch (RocksDBException e) {
            requireDamage(e);
            return false;
        }
    }

    private void readAroundDamage(Range whole) {
        Queue<Unread> unread = new ArrayDeque<>();
        readUpToDamage(whole).ifPresent(unread::add);
        while (!unread.isEmpty()) {
            Unread left = unread.remove();
            var lower = new Range(left.keys().from(), middleOf(left.keys()));
            var upper = new Range(lower.until(), left.keys().until());
            if (!isEmpty(lower) && !isEmpty(upper)) {
                Optional<Unread> beyond = readUpToDamage(upper);
                beyond.ifPresent(unread::add);
                if (!beyond.map(Unread::error).equals(Optional.of(left.error()))) {
                    unread.add(new Unread(lower, left.error()));
                }
            }
        }
    }

    private Optional<Unread> readUpToDamage(Range range) {
        Bytes next = range.from();
        try (var upper = new Slice(range.until().array());
                var options = new ReadOptions();
                var cursor = reader.newIterator(options.setIterateUpperBound(upper))) {
            for (cursor.seek(next.array()); cursor.isValid(); cursor.next()) {
                var row = new Disk.Entry(Bytes.wrap(cursor.key()), Bytes.wrap(cursor.value()));
                next = Bytes.wrap(row.nextKey());
                deliver(row);
            }
            cursor.status();
            return Optional.empty();
        } catch (RocksDBException e) {
            requireDamage(e);
            metDamage = true;
            return Optional.of(new Unread(new Range(next, range.until()), String.valueOf(e.getMessage())));
        }
    }

    private void deliver(Disk.Entry row) {
        int length = row.value().length();
        if (length >= REFERENCE_BYTES) {
            rows.accept(row);
        } else if (length > 4 && row.value().array()[0] == 1) {
            // A reference is its kind, the file's number, the value's offset and length, and its compression.
            var reference = ByteBuffer.wrap(row.value().array(), 1, length - 1);
            blobs.accept(new BlobStart(
                    SoundRows.varint(reference),
                    SoundRows.varint(reference) - row.key().length() - SoundRows.BLOB_HEADER_BYTES));
        }
    }

    private static boolean isEmpty(Range range) {
        return Arrays.compareUnsigned(range.from().array(), range.until().array()) >= 0;
    }

    private static Bytes middleOf(Range range) {
        BigInteger sum = new BigInteger(1, Arrays.copyOf(range.from().array(), KEY_BYTES))
                .add(new BigInteger(1, Arrays.copyOf(range.until().array(), KEY_BYTES)));
        // The extra bit keeps the leading zeros.
        byte[] middle = sum.shiftRight(1).setBit(Byte.SIZE * KEY_BYTES).toByteArray();
        return Bytes.wrap(Arrays.copyOfRange(middle, 1, middle.length));
    }

    /** A read that merely failed may work later, so its rows must not be given up. */
    private static void requireDamage(RocksDBException e) {
        RuntimeException diagnosis = RocksErrors.diagnose(e, true);
        if (diagnosis instanceof DiskFailedException) {
            throw diagnosis;
        }
    }
}
