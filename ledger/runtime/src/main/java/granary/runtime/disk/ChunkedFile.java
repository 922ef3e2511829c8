package granary.runtime.disk;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.ImmutableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.LinkedHashMap;
import java.util.OptionalInt;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a file that is stored as chunks of 64 KiB, each ending in a tag of the file's name and a CRC-32C. That also covers the
 * chunk's number and whether it is the last. So a misplaced, shortened or lengthened file is noticed, and there is no header
 * whose loss would cost the rest.
 */
final class ChunkedFile implements ImmutableFiles.Reader {
    static final int CHUNK_BYTES = 64 << 10;
    static final int TRAILER_BYTES = 2 * Integer.BYTES;
    static final int DATA_BYTES = CHUNK_BYTES - TRAILER_BYTES;

    /** A reader often goes back and forth between an index and what that points to. */
    private static final int CACHED_CHUNKS = 4;

    private static final Logger LOG = LoggerFactory.getLogger(ChunkedFile.class);

    private final Path path;
    private final OptionalInt tag;
    private final FileChannel channel;
    private final long storedBytes;
    private final long chunks;
    private final Runnable damaged;
    private final BadSectors badSectors;
    private final long changedMillis;
    private final LinkedHashMap<Long, byte[]> recent = new LinkedHashMap<>(8, 1, true);
    private boolean isAvailable = true;

    /**
     * @param name the name under which the file must have been written, or null if any will do
     * @param damaged is told whenever a read meets damage
     */
    ChunkedFile(ImmutableFiles.@Nullable Name name, Path path, BadSectors badSectors, Runnable damaged)
            throws IOException {
        this.path = path;
        tag = name == null ? OptionalInt.empty() : OptionalInt.of(tagOf(name));
        this.damaged = damaged;
        this.badSectors = badSectors;
        // This tells the sectors of a file from those of the one that it replaced.
        changedMillis = ((FileTime) Files.getAttribute(path, "unix:ctime")).toMillis();
        channel = FileChannel.open(path, StandardOpenOption.READ);
        storedBytes = channel.size();
        chunks = Math.ceilDiv(storedBytes, CHUNK_BYTES);
    }

    static int tagOf(ImmutableFiles.Name name) {
        var crc = new CRC32C();
        crc.update(new LayoutWriter().text(name.kind()).i64(name.number()).toArray());
        return (int) crc.getValue();
    }

    static int checksum(long number, boolean isLast, byte[] data, int length) {
        var crc = new CRC32C();
        crc.update(new LayoutWriter().i64(number).flag(isLast).toArray());
        crc.update(data, 0, length);
        return (int) crc.getValue();
    }

    /** A last chunk that is too short to have any data counts as one damaged byte. */
    @Override
    public long length() {
        long whole = Math.max(0, chunks - 1);
        return whole * DATA_BYTES + Math.max(1, storedBytes - whole * CHUNK_BYTES - TRAILER_BYTES);
    }

    @Override
    public byte @Nullable [] read(long offset, int length) {
        if (offset < 0 || length < 0 || offset > length() - length) {
            return null;
        }
        var bytes = new byte[length];
        for (int done = 0; done < length; ) {
            byte[] chunk = recent.computeIfAbsent((offset + done) / DATA_BYTES, this::load);
            if (recent.size() > CACHED_CHUNKS) {
                recent.pollFirstEntry();
            }
            if (chunk == null) {
                damaged.run();
                return null;
            }
            int from = (int) ((offset + done) % DATA_BYTES);
            int count = Math.min(length - done, DATA_BYTES - from);
            System.arraycopy(chunk, from, bytes, done, count);
            done += count;
        }
        return bytes;
    }

    @Override
    public boolean isAvailable() {
        return isAvailable;
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            LOG.debug("{} was only read, so nothing is lost: {}", path, e.toString());
        }
    }

    /** A device reports a bad sector as an error, so one that lasts is damage too. */
    private byte @Nullable [] load(long number) {
        long start = number * CHUNK_BYTES;
        String place = path + " " + changedMillis + " " + number;
        var chunk = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, storedBytes - start));
        try {
            while (chunk.hasRemaining()) {
                if (badSectors.read(channel, chunk, start + chunk.position()) < 0) {
                    return null;
                }
            }
            badSectors.onRead(place);
        } catch (IOException e) {
            LOG.debug("cannot read {}: {}", path, e.toString());
            isAvailable &= badSectors.onFailed(place);
            return null;
        }
        int data = chunk.limit() - TRAILER_BYTES;
        int covered = data + Integer.BYTES;
        if (data > 0
                && chunk.getInt(covered) == checksum(number, number == chunks - 1, chunk.array(), covered)
                && (tag.isEmpty() || tag.getAsInt() == chunk.getInt(data))) {
            return chunk.array();
        }
        return null;
    }
}
