package granary.client.keys;

import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The folder that one process has to itself for the cache of one log. Its name says whose log that is, so a cache that
 * was copied from another member or network is simply not found. Processes that share a parent folder each take the
 * first of its numbered folders that is free.
 */
final class CacheFolder implements AutoCloseable {
    /** Closing a second channel to a locked file would release this process's lock on it. */
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lock;

    private CacheFolder(Path path, FileChannel lock) {
        this.path = path;
        this.lock = lock;
    }

    static CacheFolder take(Path parent, Claimant claimant) {
        String name = "%s-%d-%.16s"
                .formatted(
                        claimant.log().name().toLowerCase(Locale.ROOT),
                        claimant.member(),
                        claimant.genesis().network());
        try {
            Path real = Files.createDirectories(parent).toRealPath();
            for (int number = 0; ; number++) {
                Path path = real.resolve(name + "-" + number);
                if (HELD.add(path)) {
                    FileChannel lock = FileChannel.open(
                            real.resolve(name + "-" + number + ".lock"),
                            StandardOpenOption.CREATE,
                            StandardOpenOption.WRITE);
                    if (lock.tryLock() != null) {
                        return new CacheFolder(path, lock);
                    }
                    lock.close();
                    HELD.remove(path);
                }
            }
        } catch (IOException e) {
            throw new SetupException("cannot keep the cache of payment keys in " + parent + ": " + e, e);
        }
    }

    /** Creates the folder if it is not there, as after somebody has deleted the cache under a running payer. */
    Path path() {
        try {
            return Files.createDirectories(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void empty() {
        try {
            Folders.delete(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            HELD.remove(path);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
