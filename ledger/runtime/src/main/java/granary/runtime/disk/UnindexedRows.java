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
import java.util.function.Consumer;

/**
 * Reads a table file of RocksDB from its start, up to the first byte that makes no sense. That finds the rows to which a damaged
 * index or footer no longer leads. Their checksums depend on the footer, so the rows come unchecked.
 */
final class UnindexedRows {
    /** A stored key ends in the kind of its row and a sequence number. */
    private static final int KEY_TRAILER_BYTES = 8;

    /** A block ends in its kind of compression and its checksum. */
    private static final int BLOCK_TRAILER_BYTES = 5;

    private static final int PUT = 1;

    private UnindexedRows() {}

    static void inTable(Path table, Consumer<Disk.Entry> each) throws IOException {
        try (FileChannel file = FileChannel.open(table, StandardOpenOption.READ);
                var arena = Arena.ofConfined()) {
            ByteBuffer in = file.map(FileChannel.MapMode.READ_ONLY, 0, Math.min(file.size(), 1 << 30), arena)
                    .asByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN);
            while (in.hasRemaining()) {
                readBlock(in, each);
            }
        } catch (BufferUnderflowException _) {
            // The rows have ended, or are damaged from here on.
        }
    }

    private static void readBlock(ByteBuffer in, Consumer<Disk.Entry> each) {
        var key = new byte[0];
        // The rows are followed by the offsets of some of them, of which the first is zero, and by the number of those.
        while (in.duplicate().getInt() != 0) {
            int shared = length(in, key.length);
            int added = length(in, Byte.MAX_VALUE);
            var value = new byte[length(in, Short.MAX_VALUE)];
            key = Arrays.copyOf(key, shared + added);
            in.get(key, shared, added).get(value);
            int end = key.length - KEY_TRAILER_BYTES;
            if (end > 0 && key[end] == PUT) {
                each.accept(new Disk.Entry(Bytes.wrap(Arrays.copyOf(key, end)), Bytes.wrap(value)));
            }
        }
        var _ = in.getInt();
        int offsets = 1;
        while (in.getInt() > offsets) {
            offsets++;
        }
        in.get(new byte[BLOCK_TRAILER_BYTES]);
    }

    private static int length(ByteBuffer in, int most) {
        long length = SoundRows.varint(in);
        if (length < 0 || length > most) {
            throw new BufferUnderflowException();
        }
        return (int) length;
    }
}
