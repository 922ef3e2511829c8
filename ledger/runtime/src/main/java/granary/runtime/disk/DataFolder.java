package granary.runtime.disk;

import granary.protocol.genesis.Layer;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.salvage.SalvageRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Locks the data folder of a node or client for this process, opens the database in it, and sets a damaged database
 * aside. The lock lasts until it is closed or the process dies.
 *
 * <p>Only the folder that was locked is ever changed, even if its path leads elsewhere by then: see {@link
 * PinnedFolder}.
 */
public final class DataFolder implements AutoCloseable {
    /** This is enough to recover the log and go on for a while, so that a node on a nearly full disk does not flap. */
    private static final long ROOM_TO_START_BYTES = 64 << 20;
    /** Closing any descriptor of a file drops the process's lock on it, so a held one must not be opened again. */
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    static final String DATABASE = "db";
    private static final String LOCK = "lock";
    private static final String WRITE_TEST = "write-test";
    private static final String DATABASE_LOCK = DATABASE + "/LOCK";

    private final Path path;
    private final Layer layer;
    private final Path descriptors;
    private final BadSectors badSectors = new BadSectors();
    /** This is null while the folder is away. */
    private @Nullable Locked locked;

    private boolean closed;

    private record Locked(PinnedFolder folder, FileChannel lock) {}

    private DataFolder(Path path, Layer layer, Path descriptors) {
        this.path = path;
        this.layer = layer;
        this.descriptors = descriptors;
    }

    /** Locks the folder, and creates it if it is missing. */
    public static DataFolder hold(Path folder, Layer layer) {
        return hold(folder, layer, "another node", PinnedFolder.DESCRIPTORS);
    }

    static DataFolder hold(Path folder, Layer layer, String rival, Path descriptors) {
        try {
            var held = new DataFolder(Files.createDirectories(folder).toRealPath(), layer, descriptors);
            if (HELD.add(held.path)) {
                try {
                    held.locked = tryLock(PinnedFolder.of(held.path, descriptors));
                } finally {
                    if (held.locked == null) {
                        held.close();
                    }
                }
            }
            if (held.locked == null) {
                throw new DiskFailedException("the data folder " + folder + " is in use by " + rival);
            }
            return held;
        } catch (IOException e) {
            throw new DiskFailedException("cannot use the data folder " + folder + ": " + e, e);
        }
    }

    /**
     * Takes a shared lock, which keeps a node from starting until the channel is closed, and writes nothing. It returns
     * null if no node has ever locked the folder.
     */
    static @Nullable FileChannel share(Path realPath) throws IOException {
        if (Files.notExists(realPath.resolve(LOCK))) {
            if (!HELD.contains(realPath) && !isLocked(realPath.resolve(DATABASE_LOCK))) {
                return null;
            }
        } else if (!HELD.contains(realPath)) {
            FileChannel file = FileChannel.open(realPath.resolve(LOCK), StandardOpenOption.READ);
            if (file.tryLock(0, Long.MAX_VALUE, true) != null) {
                return file;
            }
            file.close();
        }
        throw new DiskFailedException(
                "a node is running on " + realPath + ". Stop it first, or ask it with: granary status");
    }

    private static boolean isLocked(Path lock) throws IOException {
        if (!Files.isRegularFile(lock)) {
            return false;
        }
        try (FileChannel file = FileChannel.open(lock, StandardOpenOption.READ)) {
            return file.tryLock(0, Long.MAX_VALUE, true) == null;
        }
    }

    public static boolean holdsData(Path folder) {
        return Files.exists(folder.resolve(DATABASE).resolve("CURRENT"));
    }

    public Path path() {
        return path;
    }

    public boolean isEmpty() {
        return Files.notExists(pinned().path().resolve(DATABASE));
    }

    /**
     * Makes sure that the folder at the path is locked, and returns whether it had to be locked anew. If the old one has
     * gone, this lets go of it, so that its file system can be mended, and throws until a folder with a database is
     * there. An empty one is never taken, since a bare mount point is empty. The store must be closed.
     */
    public boolean regain() {
        if (closed) {
            throw away();
        }
        if (locked != null && locked.folder().isInPlace()) {
            replaceDeletedLock(locked);
            return false;
        }
        try {
            release();
            if (!Files.isDirectory(path.resolve(DATABASE))) {
                throw away();
            }
            var found = PinnedFolder.of(path, descriptors);
            if (!Files.isDirectory(found.path().resolve(DATABASE))) {
                found.close();
                throw away();
            }
            locked = tryLock(found);
            if (locked == null) {
                throw new DiskFailedException("the data folder " + path + " is in use by another process");
            }
            return true;
        } catch (IOException e) {
            throw new DiskFailedException("cannot use the data folder " + path + ": " + e, e);
        }
    }

    /** Opens the store, and creates an empty one if the folder holds none. */
    public BlockingStore open() {
        try {
            PinnedFolder folder = pinned();
            HistoryFolder.deleteDrafts(folder.path());
            long freeBytes = DamagedCopies.makeRoom(folder.path(), ROOM_TO_START_BYTES);
            if (freeBytes < ROOM_TO_START_BYTES) {
                throw new DiskFailedException("the disk is full: %d MiB are free under %s, and the node needs %d"
                        .formatted(freeBytes >> 20, path, ROOM_TO_START_BYTES >> 20));
            }
            return openWithAnyRoom();
        } catch (IOException e) {
            throw new DiskFailedException(e.toString(), e);
        }
    }

    /** Opens the files of closed history, which are never set aside. */
    public HistoryFolder openFiles() {
        try {
            return HistoryFolder.open(pinned().child("."));
        } catch (IOException e) {
            throw new DiskFailedException(e.toString(), e);
        }
    }

    /** Opens the store that {@link #holdsData} has found, without changing any file. */
    public BlockingStore openToRead() {
        try {
            return RocksStore.openToRead(path.resolve(DATABASE));
        } catch (IOException e) {
            throw new DiskFailedException(e.toString(), e);
        }
    }

    /**
     * Reads the files of the closed store that a failure may have been about. It throws a {@link DiskDamagedException} if one has a bad
     * sector although the disk takes writes, and a {@link DiskFailedException} while one merely cannot be read.
     */
    public void requireReadableAfter(String failure) {
        requireReadableAfter(failure, badSectors);
    }

    void requireReadableAfter(String failure, BadSectors sectors) {
        Path folder = pinned().path();
        if (isEmpty()) {
            return;
        }
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(folder.resolve(DATABASE), "{CURRENT,SYNCED,MANIFEST-*,*.log,*.sst,*.blob}")) {
            for (Path file : files) {
                String name = String.valueOf(file.getFileName());
                // Only RocksDB reads the tables and blob files, which are many, and its errors name them.
                boolean isSuspect = failure.contains(name) || !(name.endsWith(".sst") || name.endsWith(".blob"));
                if (isSuspect && Files.isRegularFile(file) && sectors.areIn(file)) {
                    Folders.sync(Files.write(folder.resolve(WRITE_TEST), new byte[1]));
                    Files.delete(folder.resolve(WRITE_TEST));
                    throw new DiskDamagedException("a sector of " + name + " stays unreadable");
                }
            }
        } catch (IOException e) {
            throw new DiskFailedException(e.toString(), e);
        }
    }

    /** Moves the closed store out of the way, to be {@linkplain #salvage salvaged}. */
    public void setAside() {
        try {
            if (!isEmpty()) {
                DamagedCopies.setAside(pinned().path(), pinned().path().resolve(DATABASE));
            }
        } catch (IOException e) {
            throw new DiskFailedException("cannot set the damaged data aside: " + e, e);
        }
    }

    /** Begins or resumes the salvage of a store that was set aside, or returns null if there is none. The store must be closed. */
    public @Nullable DatabaseSalvage salvage(SalvageRule rule) {
        return salvage(rule, badSectors);
    }

    /** A salvage frees room as it goes, so it needs none to begin. */
    @Nullable
    DatabaseSalvage salvage(SalvageRule rule, BadSectors sectors) {
        Path folder = pinned().path();
        try {
            DamagedCopies.resumeThoseNeverSalvaged(folder, sectors);
            List<Path> waiting = DamagedCopies.unsalvaged(folder);
            return waiting.isEmpty()
                    ? null
                    : new DatabaseSalvage(folder, waiting.getLast(), rule, sectors, openWithAnyRoom());
        } catch (IOException e) {
            throw new DiskFailedException("cannot salvage the damaged data: " + e, e);
        }
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            release();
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

    private BlockingStore openWithAnyRoom() throws IOException {
        PinnedFolder folder = pinned();
        if (isEmpty()) {
            Files.createDirectory(folder.path().resolve(DATABASE));
            Folders.sync(folder.path());
            Folders.sync(folder.path().resolve(".."));
        }
        return RocksStore.open(folder.child(DATABASE), layer);
    }

    /** The lock on a deleted file keeps nobody out. */
    private void replaceDeletedLock(Locked held) {
        Path lock = held.folder().path().resolve(LOCK);
        if (!Files.notExists(lock)) {
            return;
        }
        try {
            held.lock().close();
            var file = FileChannel.open(lock, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
            locked = new Locked(held.folder(), file);
            if (file.tryLock() == null) {
                release();
                throw new DiskFailedException("the data folder " + path + " is in use by another process");
            }
        } catch (IOException e) {
            throw new DiskFailedException("cannot use the data folder " + path + ": " + e, e);
        }
    }

    PinnedFolder pinned() {
        if (locked == null || !locked.folder().isInPlace()) {
            throw away();
        }
        return locked.folder();
    }

    private DiskFailedException away() {
        return new DiskFailedException(
                "the data folder " + path
                        + " has been moved or unmounted. Put it back; or, if its data is really lost, restart on an empty folder");
    }

    private void release() throws IOException {
        Locked last = locked;
        locked = null;
        if (last != null) {
            last.folder().close();
            last.lock().close();
        }
    }

    /** Closes the folder unless it has locked it. */
    private static @Nullable Locked tryLock(PinnedFolder folder) throws IOException {
        FileChannel file = null;
        Locked locked = null;
        try {
            file = FileChannel.open(folder.path().resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (file.tryLock() != null) {
                folder.deleteOtherLinks();
                locked = new Locked(folder, file);
            }
            return locked;
        } finally {
            if (locked == null) {
                folder.close();
                if (file != null) {
                    file.close();
                }
            }
        }
    }
}
