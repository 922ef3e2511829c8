package granary.runtime.disk;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;

/**
 * Reads the sound rows of one table file of RocksDB, without its database. An iterator stops at a damaged block and cannot say
 * where that ends. So a range is read from both ends, and what is left between them is halved and tried again.
 */
final class TableRows {
    /** Halving a range that is all damaged would never end. */
    private static final int MAX_RANGES = 1024;

    /** A reference to a blob is shorter than this, and every block, finalization and piece is longer. */
    private static final int REFERENCE_BYTES = 33;

    static {
        RocksLibrary.load();
    }

    /** Where the record of a large value begins. */
    record BlobStart(long fileNumber, long offset) {}

    record Range(Bytes from, Bytes until) {}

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
        Queue<Range> unread = new ArrayDeque<>(List.of(whole));
        for (int tried = 0; tried < MAX_RANGES && !unread.isEmpty(); tried++) {
            Range left = readFromOneEnd(readFromOneEnd(unread.remove(), true), false);
            if (!isEmpty(left)) {
                Bytes middle = middleOf(left);
                unread.add(new Range(left.from(), middle));
                unread.add(new Range(middle, left.until()));
            }
        }
    }

    /** Returns the part that was not reached. */
    private Range readFromOneEnd(Range range, boolean upwards) {
        if (isEmpty(range)) {
            return range;
        }
        Range left = range;
        try (var lower = new Slice(range.from().array());
                var upper = new Slice(range.until().array());
                var options = new ReadOptions();
                var cursor =
                        reader.newIterator(options.setIterateLowerBound(lower).setIterateUpperBound(upper))) {
            Runnable begin = upwards ? cursor::seekToFirst : cursor::seekToLast;
            Runnable step = upwards ? cursor::next : cursor::prev;
            for (begin.run(); cursor.isValid(); step.run()) {
                var row = new Disk.Entry(Bytes.wrap(cursor.key()), Bytes.wrap(cursor.value()));
                left = upwards
                        ? new Range(Bytes.wrap(row.nextKey()), range.until())
                        : new Range(range.from(), row.key());
                deliver(row);
            }
            cursor.status();
            return new Range(range.until(), range.until());
        } catch (RocksDBException e) {
            requireDamage(e);
            metDamage = true;
            return left;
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
        int length = 1 + Math.max(range.from().length(), range.until().length());
        BigInteger sum = new BigInteger(1, Arrays.copyOf(range.from().array(), length))
                .add(new BigInteger(1, Arrays.copyOf(range.until().array(), length)));
        // The extra bit keeps the leading zeros.
        byte[] middle = sum.shiftRight(1).setBit(Byte.SIZE * length).toByteArray();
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
