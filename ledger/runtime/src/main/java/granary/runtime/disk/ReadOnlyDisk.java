package granary.runtime.disk;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Writes;
import granary.protocol.state.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stopped node's database, opened so that not a byte of its folder changes. The node cannot start until this disk is
 * closed.
 */
public final class ReadOnlyDisk implements Disk, AutoCloseable {
    private final BlockingStore store;
    private final HistoryFolder files;
    private final @Nullable FileChannel lock;

    private ReadOnlyDisk(BlockingStore store, HistoryFolder files, @Nullable FileChannel lock) {
        this.store = store;
        this.files = files;
        this.lock = lock;
    }

    /**
     * Finds the database, given a node's folder, its data folder, or a database that was set aside. It returns null if
     * there is none.
     */
    public static @Nullable Path databaseIn(Path folder) {
        return Stream.of(
                        folder.resolve(DataFolder.DATABASE),
                        folder.resolve("data").resolve(DataFolder.DATABASE))
                .filter(Files::isDirectory)
                .findFirst()
                .orElse(
                        Stream.of("CURRENT", SyncWatermark.FILE)
                                        .map(folder::resolve)
                                        .anyMatch(Files::exists)
                                ? folder
                                : null);
    }

    /** Throws a {@link DiskFailedException} if a node is running on it, and otherwise as a {@link BlockingStore} does. */
    public static ReadOnlyDisk open(Path database) {
        FileChannel lock = null;
        try {
            Path real = database.toRealPath();
            lock = real.endsWith(DataFolder.DATABASE)
                    ? DataFolder.share(real.resolve("..").normalize())
                    : null;
            var disk = new ReadOnlyDisk(
                    RocksStore.openToRead(real),
                    HistoryFolder.openToRead(real.resolve("..").normalize()),
                    lock);
            lock = null;
            return disk;
        } catch (IOException e) {
            throw new DiskFailedException("cannot read " + database + ": " + e, e);
        } finally {
            release(lock);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        return store.scan(from, until, limit);
    }

    @Override
    public @Nullable Entry last(byte[] from, byte[] until) {
        return store.last(from, until);
    }

    @Override
    public ImmutableFiles files() {
        return files;
    }

    @Override
    public void write(Writes writes, Runnable written) {
        throw new IllegalStateException("this disk is only to be read");
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        write(writes, durable);
    }

    @Override
    public void close() {
        files.close();
        store.close();
        release(lock);
    }

    private static void release(@Nullable FileChannel lock) {
        try {
            if (lock != null) {
                lock.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
