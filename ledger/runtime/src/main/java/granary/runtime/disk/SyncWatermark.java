package granary.runtime.disk;

import granary.protocol.port.UnreadableDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;

/**
 * Records the number of the last synced commit, in a file outside RocksDB's log. A log that has lost the end of a
 * confirmed write looks exactly like one in which a power cut tore a write that was never confirmed. So the mark is
 * synced after the log, and before the write is confirmed: it is never ahead of the log, and never behind a promise.
 *
 * <p>The file holds its format, the version of RocksDB that writes the store, whether another ever did, the commit's
 * number, and a checksum. It is overwritten in place, within one sector, which a disk writes whole or not at all. Every
 * later format must also begin with its number and end with that checksum, so that this release does not take it for
 * damage.
 */
final class SyncWatermark implements AutoCloseable {
    static final String FILE = "SYNCED";

    private static final int FORMAT = 1;
    private static final int BYTES = 3 * Integer.BYTES + 1 + Long.BYTES;

    private final FileChannel file;
    private final Path path;
    private final @Nullable Object fileKey;
    private final boolean inherited;

    /**
     * @param ofThisRocksDb whether this version of RocksDB was the last to open the store for writing
     * @param inherited whether any other version has ever written to it
     */
    record Reading(long commit, boolean ofThisRocksDb, boolean inherited) {}

    private SyncWatermark(Path path, boolean inherited) throws IOException {
        this.path = path;
        file = FileChannel.open(path, StandardOpenOption.WRITE);
        try {
            fileKey = fileKeyOf(path);
        } catch (IOException e) {
            file.close();
            throw e;
        }
        this.inherited = inherited;
    }

    /** Returns nothing if the mark is missing or fails its checksum. */
    static Optional<Reading> in(Path folder) throws IOException {
        Path path = folder.resolve(FILE);
        ByteBuffer mark = ByteBuffer.wrap(Files.notExists(path) ? new byte[0] : Files.readAllBytes(path));
        int end = mark.capacity() - Integer.BYTES;
        if (end < Integer.BYTES || mark.getInt(end) != checksum(mark, end)) {
            return Optional.empty();
        }
        int format = mark.getInt();
        if (format != FORMAT || mark.capacity() != BYTES) {
            throw new UnreadableDataException(
                    "the store is in format %d, and this release reads format %d".formatted(format, FORMAT));
        }
        boolean ofThisRocksDb = mark.getInt() == rocksDbVersion();
        boolean inherited = mark.get() != 0 || !ofThisRocksDb;
        return Optional.of(new Reading(mark.getLong(), ofThisRocksDb, inherited));
    }

    /**
     * Opens the mark of a store that is new or has been checked. It is called before RocksDB writes anything, so a store
     * never lacks its mark, and the mark always names the last version that wrote.
     */
    static SyncWatermark open(Path folder) throws IOException {
        Optional<Reading> found = in(folder);
        boolean inherited = found.filter(Reading::inherited).isPresent();
        if (found.filter(Reading::ofThisRocksDb).isEmpty()) {
            AtomicFile.publish(
                    folder.resolve(FILE),
                    encode(found.map(Reading::commit).orElse(0L), inherited).array());
        }
        return new SyncWatermark(folder.resolve(FILE), inherited);
    }

    /** The commit must be durable already. The mark is durable when this returns. */
    void advanceTo(long commit) throws IOException {
        ByteBuffer mark = encode(commit, inherited);
        while (mark.hasRemaining()) {
            file.write(mark, mark.position());
        }
        file.force(false);
    }

    /** Whether the file that is written is still the one in the folder, and has not been deleted or replaced. */
    boolean isInPlace() {
        try {
            return Objects.equals(fileKey, fileKeyOf(path));
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static @Nullable Object fileKeyOf(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    private static ByteBuffer encode(long commit, boolean inherited) {
        ByteBuffer mark = ByteBuffer.allocate(BYTES)
                .putInt(FORMAT)
                .putInt(rocksDbVersion())
                .put((byte) (inherited ? 1 : 0))
                .putLong(commit);
        return mark.putInt(checksum(mark, mark.position())).flip();
    }

    private static int checksum(ByteBuffer mark, int bytes) {
        var crc = new CRC32C();
        crc.update(mark.slice(0, bytes));
        return (int) crc.getValue();
    }

    private static int rocksDbVersion() {
        RocksDB.Version version = RocksDB.rocksdbVersion();
        return version.getMajor() << 16 | version.getMinor() << 8 | version.getPatch();
    }
}
