package granary.protocol.rows;

import granary.protocol.codec.MalformedException;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Copies one file's rows into a draft, from the database and the sound parts of the listed file, and compares what is read back. */
final class RowCopy {
    /** The rows that are copied into a file at a time. */
    private static final int ROWS_PER_STEP = 64;

    private final Disk database;
    private final RowLayout layout;
    private final long number;
    private final Function<byte[], RowFrame> older;
    private final RowFileWriter writer;
    private final Deque<Integer> tables;
    private final CRC32C written = new CRC32C();
    private final CRC32C readBack = new CRC32C();
    private byte @Nullable [] nextToCopy;
    private byte[] nextToCompare = {};
    private long bytes;

    RowCopy(
            Disk database,
            RowLayout layout,
            long number,
            Function<byte[], RowFrame> older,
            ImmutableFiles.Draft draft) {
        this.database = database;
        this.layout = layout;
        this.number = number;
        this.older = older;
        writer = new RowFileWriter(draft);
        tables = new ArrayDeque<>(layout.tables());
    }

    /** The bytes that have been copied and compared. */
    long bytes() {
        return bytes;
    }

    /** Returns false once the draft is complete. */
    boolean copyMore() {
        byte[] from = nextToCopy == null ? layout.firstKey(tables.element(), number) : nextToCopy;
        byte[] until = layout.firstKey(tables.element(), number + 1);
        List<Disk.Entry> rows = FiledRows.merge(
                RowFrame.scan(older, from, until, ROWS_PER_STEP),
                database.scan(from, until, ROWS_PER_STEP),
                ROWS_PER_STEP);
        for (Disk.Entry row : rows) {
            writer.add(row.key().array(), row.value().array());
            count(row, written);
        }
        nextToCopy = rows.size() < ROWS_PER_STEP ? null : rows.getLast().nextKey();
        if (nextToCopy == null) {
            tables.remove();
        }
        if (tables.isEmpty()) {
            writer.finish(layout.label());
        }
        return !tables.isEmpty();
    }

    /** Returns false once the whole of the synced draft has been read. */
    boolean readBackMore(RowFile synced) {
        RowFrame frame = synced.frameAt(nextToCompare);
        if (!frame.isSound()) {
            throw new LostRowsException(layout.nameOf(number));
        }
        frame.rows().forEach(row -> count(row, readBack));
        byte[] next = frame.until();
        if (next == null) {
            MalformedException.require(written.getValue() == readBack.getValue(), "other rows were read back");
            return false;
        }
        nextToCompare = next;
        return true;
    }

    private void count(Disk.Entry row, CRC32C checksum) {
        checksum.update(row.key().array());
        checksum.update(row.value().array());
        bytes += row.key().length() + row.value().length();
    }
}
