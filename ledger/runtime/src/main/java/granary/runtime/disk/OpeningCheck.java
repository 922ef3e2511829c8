package granary.runtime.disk;

import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Decides whether a store is whole. That RocksDB opens it shows little: it takes a log or a list of files that ends
 * early for a crash, and goes on with what is left. A store is whole if it has every commit from the first to its last
 * ({@link CommitTally}), the last is not below the {@link SyncWatermark}, and every file that it lists is there.
 */
final class OpeningCheck {
    private static final String LIST_OF_FILES = "CURRENT";

    private final Path folder;
    private final SyncWatermark.@Nullable Reading mark;

    OpeningCheck(Path folder) throws IOException {
        this.folder = folder;
        mark = SyncWatermark.in(folder).orElse(null);
    }

    /** Whether RocksDB has yet to create the database. One that has merely lost the way to its files is not new. */
    boolean isNew() throws IOException {
        if (!Files.notExists(folder.resolve(LIST_OF_FILES))) {
            return false;
        }
        // A creation that was cut short leaves at most a mark at zero, and an unfinished list of files.
        if (mark == null ? holdsAny("{SYNCED,MANIFEST-*,*.log,*.sst,*.blob}") : mark.commit() > 0) {
            throw loss("the list of the database's files is missing");
        }
        return true;
    }

    /** Throws if RocksDB might never return from reading a log or the list of files. */
    void requireReadableRecords() throws IOException {
        if (!Files.isDirectory(folder)) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "{MANIFEST-*,[0-9]*.log}")) {
            for (Path file : files) {
                if (Files.isRegularFile(file) && LogRecords.hasRecycledRecord(file)) {
                    throw loss("a record in " + file.getFileName() + " is of a kind that was never written");
                }
            }
        }
    }

    /** Returns the commits that the database has, or throws if the database is not whole. */
    CommitTally commitsOf(RocksDB db, List<ColumnFamilyHandle> families) throws RocksDBException {
        CommitTally tally = CommitTally.made(db);
        if (mark == null) {
            boolean written = db.getLatestSequenceNumber() > 0;
            if (written && tally.commits() == 0) {
                throw new UnreadableDataException(
                        "the store is in an earlier format, which does not count its commits");
            }
            if (written || families.size() > 1) {
                throw loss("the record of what was synced is missing, or fails its checksum");
            }
        } else if (tally.commits() < mark.commit()) {
            throw loss("writes that were synced are missing: the store ends at commit %d of %d"
                    .formatted(tally.commits(), mark.commit()));
        }
        if (!CommitTally.present(db, families).equals(tally)) {
            throw loss("writes are missing from the middle: the store lacks some of its %d commits"
                    .formatted(tally.commits()));
        }
        return tally;
    }

    /** RocksDB itself would miss most of its files only when it first reads from them. */
    void requireListedFiles(RocksDB readOnly) throws RocksDBException {
        for (String file : readOnly.getLiveFiles(false).files) {
            if ((file.endsWith(".sst") || file.endsWith(".blob")) && Files.notExists(Path.of(folder + file))) {
                throw loss("the file " + file.substring(1) + " is missing");
            }
        }
    }

    /** This version has opened the store before, so a store that it cannot open now has changed. */
    RuntimeException diagnoseOpening(RocksDBException e) {
        return RocksErrors.diagnose(e, mark != null && mark.ofThisRocksDb());
    }

    /** A read may reach an old table that no opening has touched, so it matters who wrote the store earlier, too. */
    RuntimeException diagnoseLater(RocksDBException e) {
        return RocksErrors.diagnose(e, mark != null && !mark.inherited());
    }

    /** Another version of RocksDB may have written records that this one passes over, so its data is kept. */
    private RuntimeException loss(String problem) {
        return mark == null || mark.ofThisRocksDb()
                ? new DiskDamagedException(problem)
                : new UnreadableDataException("another version of RocksDB wrote the store, and to this one " + problem);
    }

    private boolean holdsAny(String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            return files.iterator().hasNext();
        }
    }
}
