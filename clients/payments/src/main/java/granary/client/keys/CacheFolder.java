package granary.client.keys;

import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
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

    private record Place(Path path, FileChannel lock, Object lockFileKey) {}

    private final Path parent;
    private final String name;
    private volatile Place place;

    private CacheFolder(Path parent, String name) {
        this.parent = parent;
        this.name = name;
        place = lockFreePlace(parent, name);
    }

    static CacheFolder take(Path parent, Claimant claimant) {
        String name = "%s-%d-%.16s"
                .formatted(
                        claimant.log().name().toLowerCase(Locale.ROOT),
                        claimant.member(),
                        claimant.genesis().network());
        return new CacheFolder(parent, name);
    }

    private static Place lockFreePlace(Path parent, String name) {
        try {
            Path real = Files.createDirectories(parent).toRealPath();
            for (int number = 0; ; number++) {
                Path path = real.resolve(name + "-" + number);
                if (HELD.add(path)) {
                    FileChannel lock =
                            FileChannel.open(lockFileOf(path), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    if (lock.tryLock() != null) {
                        return new Place(path, lock, lockFileKeyOf(path));
                    }
                    lock.close();
                    HELD.remove(path);
                }
            }
        } catch (IOException e) {
            throw new SetupException("cannot keep the cache of payment keys in " + parent + ": " + e, e);
        }
    }

    /** Somebody may have deleted the cache under a running payer, and another process may have taken its place since. */
    Path path() {
        if (!isLocked()) {
            release(place);
            place = lockFreePlace(parent, name);
        }
        try {
            return Files.createDirectories(place.path());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isLocked() {
        try {
            return place.lock().isOpen() && lockFileKeyOf(place.path()).equals(place.lockFileKey());
        } catch (IOException _) {
            return false;
        }
    }

    void empty() {
        try {
            Folders.delete(path());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        release(place);
    }

    @Override
    public String toString() {
        return place.path().toString();
    }

    private static void release(Place place) {
        if (place.lock().isOpen()) {
            try {
                place.lock().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                HELD.remove(place.path());
            }
        }
    }

    private static Path lockFileOf(Path path) {
        return Path.of(path + ".lock");
    }

    private static Object lockFileKeyOf(Path path) throws IOException {
        return Files.readAttributes(lockFileOf(path), BasicFileAttributes.class).fileKey();
    }
}
