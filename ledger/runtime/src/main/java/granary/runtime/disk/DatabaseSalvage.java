package granary.runtime.disk;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvageRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Copies the sound history of a damaged database into the new one, before any machine runs on that. It reads each file by itself,
 * so the database need not open. A file moves to where it may be deleted only once its rows are synced. So a crash loses nothing,
 * and the disk needs room for one file only.
 */
public final class DatabaseSalvage implements AutoCloseable {
    private static final int WRITE_BYTES = 1 << 20;

    /** Room for the new database's log and a compaction, beyond the rows of one file. */
    private static final long SPARE_BYTES = 128 << 20;

    private static final Pattern BLOB_FILE = Pattern.compile("[0-9]{1,18}\\.blob");

    private final Path dataFolder;
    private final Path damaged;
    private final SalvageRule rule;
    private final BadSectors badSectors;
    private final BlockingStore store;
    private final List<TableRows.Range> ranges;

    /** Blob files come first, since reading one may need the tables. */
    private final Queue<Path> files = new ArrayDeque<>();

    private Writes unwritten = new Writes();
    private int unwrittenBytes;
    private long rows;

    /** The salvage closes the store, and so does this constructor if it fails. */
    DatabaseSalvage(Path dataFolder, Path damaged, SalvageRule rule, BadSectors badSectors, BlockingStore store)
            throws IOException {
        this.dataFolder = dataFolder;
        this.damaged = damaged;
        this.rule = rule;
        this.badSectors = badSectors;
        this.store = store;
        ranges = rule.tables().stream()
                .map(table -> new TableRows.Range(Bytes.wrap(table.from()), Bytes.wrap(table.until())))
                .toList();
        try (Stream<Path> listed = Files.list(damaged)) {
            listed.sorted(Comparator.comparing((Path file) -> !isBlobFile(file)).thenComparing(file -> file))
                    .forEach(files::add);
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    public int filesLeft() {
        return files.size();
    }

    /** The rows that have been copied. */
    public long rows() {
        return rows;
    }

    /** Throws as a {@link BlockingStore} does. */
    public void salvageNextFile() {
        Path file = files.element();
        try {
            var _ = DamagedCopies.deleteUntilFree(dataFolder, 2 * Files.size(file) + SPARE_BYTES);
            DamagedCopies.Remainder remainder = copyRowsOf(file);
            write(true);
            DamagedCopies.addToPartial(dataFolder, file, remainder);
            files.remove();
        } catch (IOException | UncheckedIOException e) {
            throw new DiskFailedException("cannot salvage " + damaged.relativize(file) + ": " + e, e);
        }
    }

    /** Returns the name of the folder in which the files are kept for the operator. No file may be left. */
    public String finish() {
        try {
            String name = DamagedCopies.completePartial(dataFolder);
            Files.delete(damaged);
            Folders.sync(dataFolder);
            return name;
        } catch (IOException e) {
            throw new DiskFailedException("cannot set the damaged data aside: " + e, e);
        }
    }

    @Override
    public void close() {
        store.close();
    }

    private DamagedCopies.Remainder copyRowsOf(Path file) throws IOException {
        if (!isBlobFile(file) && !isTableFile(file) && !file.toString().endsWith(".log")) {
            return DamagedCopies.Remainder.NONE;
        }
        Consumer<Disk.Entry> sound = row -> keep(rule.keep(row));
        Consumer<Disk.Entry> unchecked = row -> keep(rule.keepUnchecked(row));
        Path readable = readable(file);
        boolean isSound;
        if (isBlobFile(file)) {
            isSound = SoundRows.inBlobFile(readable, () -> recordStartsIn(file), sound, unchecked);
        } else if (isTableFile(file)) {
            isSound = TableRows.read(readable, ranges, sound, _ -> {});
            if (!isSound) {
                write(false);
                UnindexedRows.inTable(readable, unchecked);
            }
        } else {
            isSound = SoundRows.inLog(readable, sound);
        }
        if (!readable.equals(file)) {
            return DamagedCopies.Remainder.UNREAD;
        }
        return isSound ? DamagedCopies.Remainder.NONE : DamagedCopies.Remainder.DAMAGED;
    }

    /** A row that is already there is skipped, or each attempt on a full disk would leave less room for the next. */
    private void keep(List<Disk.Entry> found) {
        found.stream().filter(row -> store.get(row.key().array()) == null).forEach(row -> {
            unwritten.put(row.key().array(), row.value().array());
            unwrittenBytes += row.value().length();
            rows++;
        });
        if (unwrittenBytes >= WRITE_BYTES) {
            write(false);
        }
    }

    private void write(boolean sync) {
        store.apply(List.of(unwritten), sync);
        unwritten = new Writes();
        unwrittenBytes = 0;
    }

    private NavigableSet<Long> recordStartsIn(Path blobFile) {
        long number = Long.parseLong(damaged.relativize(blobFile).toString().replace(".blob", ""));
        var starts = new TreeSet<Long>();
        for (Path table : files.stream().filter(DatabaseSalvage::isTableFile).toList()) {
            try {
                var _ = TableRows.read(readable(table), ranges, _ -> {}, start -> {
                    if (start.fileNumber() == number) {
                        starts.add(start.offset());
                    }
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return starts;
    }

    /** Returns the file, or a copy with zeros for its bad sectors. A reader would give up at the first of those. */
    private Path readable(Path file) throws IOException {
        if (!badSectors.areIn(file)) {
            return file;
        }
        Path copy = Files.createDirectories(dataFolder.resolve(DamagedCopies.PARTIAL))
                .resolve(file.getFileName() + ".readable");
        badSectors.copyAround(file, copy);
        return copy;
    }

    private static boolean isBlobFile(Path file) {
        return BLOB_FILE.matcher(String.valueOf(file.getFileName())).matches();
    }

    private static boolean isTableFile(Path file) {
        return file.toString().endsWith(".sst");
    }
}
