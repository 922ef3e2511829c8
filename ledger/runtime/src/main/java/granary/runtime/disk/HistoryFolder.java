package granary.runtime.disk;

import granary.protocol.port.ImmutableFiles;
import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Implements {@link ImmutableFiles} for one incarnation of a node, in the folder {@code files} beside its database. File 12,345
 * of a kind is {@code KIND/12/12345}, and drafts are in {@code .drafts}. Opening it costs the same however many files there are.
 */
public final class HistoryFolder implements ImmutableFiles, AutoCloseable {
    public static final String NAME = "files";

    private static final Logger LOG = LoggerFactory.getLogger(HistoryFolder.class);
    private static final String DRAFTS = ".drafts";
    private static final int FILES_PER_FOLDER = 1000;
    private static final Pattern NUMBER = Pattern.compile("0|[1-9][0-9]{0,17}");

    /** This is room for the database to flush while a draft is given up. */
    private static final long RESERVED_BYTES = 32 << 20;

    private final Path root;

    /** The data folder, or null if the files are only read. */
    private final @Nullable PinnedFolder pinned;

    private final ThrottledLog log = new ThrottledLog(LOG);
    private final BadSectors badSectors = new BadSectors();

    /** An earlier incarnation may have died between renaming a file and syncing its folder. */
    private final Set<Path> syncedFolders = ConcurrentHashMap.newKeySet();

    private final Set<DraftFile> drafts = ConcurrentHashMap.newKeySet();
    private final AtomicLong draftsBegun = new AtomicLong();

    /** A task of an ended machine may still be running, and must change nothing once the next has started. */
    private final ReadWriteLock closing = new ReentrantReadWriteLock();

    private boolean closed;

    private interface Call<T extends @Nullable Object> {
        T make() throws IOException;
    }

    private HistoryFolder(Path dataFolder, @Nullable PinnedFolder pinned) {
        root = dataFolder.resolve(NAME);
        this.pinned = pinned;
    }

    /** The result closes the folder. */
    static HistoryFolder open(PinnedFolder dataFolder) {
        return new HistoryFolder(dataFolder.path(), dataFolder);
    }

    static HistoryFolder openToRead(Path dataFolder) {
        return new HistoryFolder(dataFolder, null);
    }

    /** Deletes what a crash has left half written. The files must not be open. */
    static void deleteDrafts(Path dataFolder) throws IOException {
        Folders.delete(dataFolder.resolve(NAME).resolve(DRAFTS));
    }

    @Override
    public @Nullable Reader open(Name name) {
        return whileOpen(() -> find(name)).orElse(null);
    }

    private Optional<Reader> find(Name name) throws IOException {
        Path path = pathOf(name);
        if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS) || Files.isDirectory(path)) {
            return Optional.empty();
        }
        syncOnce(folderOf(name));
        try {
            return Optional.of(read(name, path));
        } catch (IOException e) {
            if (pinned == null) {
                throw e;
            }
            log.warn("open", () -> "the file of " + name + " cannot be opened, and is kept until it can be: " + e);
            return Optional.of(Reader.UNAVAILABLE);
        }
    }

    @Override
    public Draft create(Name name) {
        return whileOpen(() -> {
            requireInPlace();
            Path folder = Files.createDirectories(root.resolve(DRAFTS));
            var draft = new DraftFile(name, folder.resolve(name.kind() + "-" + draftsBegun.incrementAndGet()));
            drafts.add(draft);
            return draft;
        });
    }

    @Override
    public void setAside(Name name, int copy) {
        holding(closing.writeLock(), () -> {
            requireInPlace();
            if (Files.exists(pathOf(name))) {
                giveName(pathOf(name), name.aside(copy));
            }
            return name;
        });
    }

    @Override
    public void delete(Name name) {
        whileOpen(() -> {
            requireInPlace();
            return Files.deleteIfExists(pathOf(name));
        });
    }

    @Override
    public List<Long> numbers(String kind, long from, long until) {
        return whileOpen(() -> {
            var found = new ArrayList<Long>();
            for (long thousand : numbersIn(root.resolve(kind))) {
                if (thousand >= from / FILES_PER_FOLDER && thousand <= (until - 1) / FILES_PER_FOLDER) {
                    found.addAll(filesIn(kind, thousand));
                }
            }
            found.removeIf(number -> number < from || number >= until);
            return found;
        });
    }

    @Override
    public OptionalLong last(String kind) {
        return whileOpen(() -> {
            for (long thousand : numbersIn(root.resolve(kind)).reversed()) {
                List<Long> found = filesIn(kind, thousand);
                if (!found.isEmpty()) {
                    return OptionalLong.of(found.getLast());
                }
            }
            return OptionalLong.empty();
        });
    }

    /** The room of salvaged databases counts, since a write that needs it deletes them. */
    @Override
    public boolean hasRoomFor(long bytes) {
        return whileOpen(() -> pinned != null && DamagedCopies.canMakeRoom(pinned.path(), RESERVED_BYTES + bytes));
    }

    /** Deletes a salvaged database, before the present one fails for want of its room. The folder must be open. */
    void makeRoomForDatabase() {
        try {
            var _ = DamagedCopies.makeRoom(Objects.requireNonNull(pinned).path(), 2 * RESERVED_BYTES);
        } catch (IOException e) {
            throw new DiskFailedException(e.toString(), e);
        }
    }

    /** Waits for the calls in progress, and deletes the drafts. Later calls fail. */
    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            closed = true;
            drafts.forEach(DraftFile::delete);
            if (pinned != null) {
                pinned.close();
            }
        } finally {
            closing.writeLock().unlock();
        }
    }

    private Reader read(Name name, Path path) throws IOException {
        return new ChunkedFile(
                name.original(),
                path,
                badSectors,
                () -> log.warn("damage", () -> "the file of " + name + " is damaged; check the disk"));
    }

    private void giveName(Path file, Name name) throws IOException {
        Path folder = folderOf(name);
        if (!Files.isDirectory(folder)) {
            syncedFolders.remove(folder);
            Files.createDirectories(folder);
        }
        syncOnce(folder);
        Files.move(file, pathOf(name), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(folder);
        requireInPlace();
    }

    private Path folderOf(Name name) {
        return root.resolve(name.kind()).resolve(Long.toString(name.number() / FILES_PER_FOLDER));
    }

    private Path pathOf(Name name) {
        return folderOf(name).resolve(Long.toString(name.number()));
    }

    private List<Long> filesIn(String kind, long thousand) throws IOException {
        Path folder = root.resolve(kind).resolve(Long.toString(thousand));
        List<Long> found = numbersIn(folder).stream()
                .filter(number -> number / FILES_PER_FOLDER == thousand)
                .toList();
        if (!found.isEmpty()) {
            syncOnce(folder);
        }
        return found;
    }

    private static List<Long> numbersIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(NUMBER.asMatchPredicate())
                    .map(Long::valueOf)
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    private void syncOnce(Path folder) throws IOException {
        if (pinned != null && !syncedFolders.contains(folder)) {
            for (Path each : List.of(folder, folder.resolve(".."), root, pinned.path())) {
                Folders.sync(each);
            }
            syncedFolders.add(folder);
        }
    }

    /** What is written to a folder that has moved would be missing at the next start, so it must not be confirmed. */
    private void requireInPlace() {
        if (pinned == null) {
            throw new IllegalStateException("these files are only to be read");
        }
        if (!pinned.isInPlace()) {
            throw new DiskFailedException(pinned.name().normalize() + " has been moved, unmounted or mounted over");
        }
    }

    private <T extends @Nullable Object> T whileOpen(Call<T> call) {
        return holding(closing.readLock(), call);
    }

    private <T extends @Nullable Object> T holding(Lock lock, Call<T> call) {
        lock.lock();
        try {
            if (closed) {
                throw new DiskFailedException("the disk is closed");
            }
            return call.make();
        } catch (IOException | UncheckedIOException e) {
            throw new DiskFailedException(e.toString(), e);
        } finally {
            lock.unlock();
        }
    }

    private final class DraftFile implements Draft {
        private final Name name;
        private final Path path;
        private final ChunkWriter writer;
        private boolean synced;

        DraftFile(Name name, Path path) throws IOException {
            this.name = name;
            this.path = path;
            writer = new ChunkWriter(name, path);
        }

        @Override
        public void append(byte[] bytes) {
            whileOpen(() -> {
                var _ = DamagedCopies.makeRoom(Objects.requireNonNull(pinned).path(), RESERVED_BYTES + bytes.length);
                writer.append(bytes);
                return this;
            });
        }

        @Override
        public Reader sync() {
            return whileOpen(() -> {
                writer.finish();
                writer.close();
                PageCache.drop(path);
                synced = true;
                return read(name, path);
            });
        }

        /** It excludes all other calls, so that nobody finds the file before its name is durable. */
        @Override
        public void publish() {
            if (!synced) {
                throw new IllegalStateException(name + " has not been synced");
            }
            holding(closing.writeLock(), () -> {
                giveName(path, name);
                return drafts.remove(this);
            });
        }

        @Override
        public void discard() {
            whileOpen(() -> {
                delete();
                return this;
            });
        }

        private void delete() {
            drafts.remove(this);
            try {
                writer.close();
                Files.deleteIfExists(path);
            } catch (IOException e) {
                LOG.debug("the next start will delete the draft of {}: {}", name, e.toString());
            }
        }
    }
}
