package granary.runtime.disk;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads every row whose checksum holds from a log or a blob file of RocksDB. RocksDB's Java interface reads those only through
 * a database that opens, and {@link TableRows} does the same for table files. Each method returns whether it met no damage.
 */
final class SoundRows {
    private static final int BLOB_FILE_HEADER_BYTES = 30;

    /** The lengths of the key and the value, the checksum of those two numbers, and that of the key and the value. */
    static final int BLOB_HEADER_BYTES = 32;

    private static final int BLOB_HEADER_CHECKSUM_AT = 24;
    private static final int WRITE_HEADER_BYTES = 12;
    private static final int PUT = 1;

    /** A deletion, a put, a merge and the deletion of a range, outside the default column family. */
    private static final Set<Integer> WITH_FAMILY = Set.of(4, 5, 6, 14);

    private static final Set<Integer> WITHOUT_VALUE = Set.of(0, 4);

    private SoundRows() {}

    /** Reads what was put into the default column family. Of a write with a damaged part, it reads the rows before that. */
    static boolean inLog(Path log, Consumer<Disk.Entry> each) throws IOException {
        return LogRecords.forEachWrite(log, write -> {
            try {
                for (write.get(new byte[WRITE_HEADER_BYTES]); write.hasRemaining(); ) {
                    int kind = write.get();
                    if (WITH_FAMILY.contains(kind)) {
                        var _ = varint(write);
                    }
                    Bytes key = sized(write);
                    Bytes value = WITHOUT_VALUE.contains(kind) ? Bytes.EMPTY : sized(write);
                    if (kind == PUT) {
                        each.accept(new Disk.Entry(key, value));
                    }
                }
            } catch (BufferUnderflowException _) {
                // The rest of this write lay in the damaged part.
            }
        });
    }

    /**
     * @param starts gives the offsets of the file's records, if one's header is damaged. Searching for the next header also
     *     finds any that a member has put inside a transaction
     * @param searched takes the rows that only such a search finds
     */
    static boolean inBlobFile(
            Path path, Supplier<NavigableSet<Long>> starts, Consumer<Disk.Entry> each, Consumer<Disk.Entry> searched)
            throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ);
                var arena = Arena.ofConfined()) {
            long end = channel.size();
            var file = channel.map(FileChannel.MapMode.READ_ONLY, 0, end, arena);
            NavigableSet<Long> known = null;
            boolean isSound = true;
            var header = new byte[BLOB_HEADER_BYTES];
            ByteBuffer fields = ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN);
            // The footer is as long as a header.
            for (long at = BLOB_FILE_HEADER_BYTES; at + BLOB_HEADER_BYTES < end; ) {
                file.asSlice(at, BLOB_HEADER_BYTES).asByteBuffer().get(header);
                long keyBytes = fields.getLong(0);
                long length = keyBytes + fields.getLong(Long.BYTES);
                if (keyBytes <= 0
                        || length < keyBytes
                        || length > end - at - BLOB_HEADER_BYTES
                        || fields.getInt(BLOB_HEADER_CHECKSUM_AT)
                                != LogRecords.checksum(header, 0, BLOB_HEADER_CHECKSUM_AT)) {
                    known = known == null ? starts.get() : known;
                    at++;
                    continue;
                }
                var row = new byte[Math.toIntExact(length)];
                file.asSlice(at + BLOB_HEADER_BYTES, length).asByteBuffer().get(row);
                boolean isTrueRecord = known == null || known.contains(at);
                if (fields.getInt(BLOB_HEADER_CHECKSUM_AT + Integer.BYTES) == LogRecords.checksum(row, 0, row.length)) {
                    (isTrueRecord ? each : searched)
                            .accept(new Disk.Entry(
                                    Bytes.wrap(Arrays.copyOf(row, (int) keyBytes)),
                                    Bytes.wrap(Arrays.copyOfRange(row, (int) keyBytes, row.length))));
                } else {
                    isSound = false;
                }
                at += isTrueRecord ? BLOB_HEADER_BYTES + length : 1;
            }
            return isSound && known == null;
        }
    }

    static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private static Bytes sized(ByteBuffer in) {
        long length = varint(in);
        if (length < 0 || length > in.remaining()) {
            throw new BufferUnderflowException();
        }
        var bytes = new byte[(int) length];
        in.get(bytes);
        return Bytes.wrap(bytes);
    }
}
