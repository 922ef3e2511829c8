package granary.runtime.disk;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Walks the records of a RocksDB log or list of files. RocksDB spins for ever on a record of the kind that only a recycled
 * log has, before it looks at the checksum. Our logs are never recycled, so such a record has had a bit flipped.
 */
final class LogRecords {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_AT = 4;
    private static final int KIND_AT = 6;
    private static final int HEADER_BYTES = 7;
    private static final int TORN = -1;
    private static final int CHECKSUM_MASK = 0xa282ead8;
    private static final Set<Integer> RECYCLED_KINDS = Set.of(5, 6, 7, 8, 11, 131);

    /** A write is one record, or is split at the ends of blocks into a first, some middle ones and a last. */
    private static final Set<Integer> FINAL_KINDS = Set.of(1, 4);

    private static final Set<Integer> OPENING_KINDS = Set.of(1, 2);

    private LogRecords() {}

    /** After a record that is torn the walk goes on with the next block, as the reader of RocksDB does. */
    static boolean hasRecycledRecord(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            for (byte[] block = in.readNBytes(BLOCK_BYTES); block.length > 0; block = in.readNBytes(BLOCK_BYTES)) {
                for (int start = 0; start != TORN && start + HEADER_BYTES <= block.length; ) {
                    if (RECYCLED_KINDS.contains(Byte.toUnsignedInt(block[start + KIND_AT]))) {
                        return true;
                    }
                    start = endOfRecord(block, start, block.length);
                }
            }
            return false;
        }
    }

    /** Passes on each write of a log. After a torn record it passes on the start of that write, and goes on with the next block.
     * It returns whether none was torn. */
    static boolean forEachWrite(Path log, Consumer<ByteBuffer> each) throws IOException {
        var write = new ByteArrayOutputStream();
        Runnable endWrite = () -> {
            each.accept(ByteBuffer.wrap(write.toByteArray()));
            write.reset();
        };
        boolean hasStart = false;
        boolean isSound = true;
        try (InputStream in = Files.newInputStream(log)) {
            for (byte[] block = in.readNBytes(BLOCK_BYTES); block.length > 0; block = in.readNBytes(BLOCK_BYTES)) {
                for (int start = 0; start != TORN && start + HEADER_BYTES <= block.length; ) {
                    int kind = block[start + KIND_AT];
                    int end = endOfRecord(block, start, block.length);
                    isSound &= end != TORN;
                    hasStart = end != TORN && (hasStart || OPENING_KINDS.contains(kind));
                    if (hasStart) {
                        write.write(block, start + HEADER_BYTES, end - start - HEADER_BYTES);
                    }
                    if (end == TORN || FINAL_KINDS.contains(kind)) {
                        hasStart = false;
                        endWrite.run();
                    }
                    start = end;
                }
            }
        }
        endWrite.run();
        return isSound;
    }

    /** Whether this stretch of a log, which begins where a write ended, holds whole writes and nothing else. */
    static boolean areWhole(RandomAccessFile log, long from, long until) throws IOException {
        var part = new byte[(int) Math.min(BLOCK_BYTES, until - from)];
        boolean endsAWrite = true;
        log.seek(from);
        for (long offset = from; offset < until; ) {
            int length = (int) Math.min(BLOCK_BYTES - offset % BLOCK_BYTES, until - offset);
            try {
                log.readFully(part, 0, length);
            } catch (EOFException _) {
                return false;
            }
            // The rest of a block is padding if no header fits into it. Padding is written only before a record.
            endsAWrite = false;
            for (int start = 0; start + HEADER_BYTES <= length; ) {
                int kind = part[start + KIND_AT];
                start = endOfRecord(part, start, length);
                if (start == TORN) {
                    return false;
                }
                endsAWrite = start == length && FINAL_KINDS.contains(kind);
            }
            offset += length;
        }
        return endsAWrite;
    }

    private static int endOfRecord(byte[] block, int start, int limit) {
        ByteBuffer fields = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
        int end = start + HEADER_BYTES + Short.toUnsignedInt(fields.getShort(start + LENGTH_AT));
        return end <= limit && fields.getInt(start) == checksum(block, start + KIND_AT, end) ? end : TORN;
    }

    static int checksum(byte[] block, int from, int to) {
        var crc = new CRC32C();
        crc.update(block, from, to - from);
        return Integer.rotateRight((int) crc.getValue(), 15) + CHECKSUM_MASK;
    }
}
