package granary.runtime.disk;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Looks for the files that an open database lists, a page at a time, since RocksDB goes on using a deleted one. */
final class ListedFiles {
    private static final int PAGE = 1_000;

    private final RocksDB db;
    private final Path folder;
    private final Queue<String> unchecked = new ArrayDeque<>();

    ListedFiles(RocksDB db, Path folder) {
        this.db = db;
        this.folder = folder;
    }

    /** RocksDB deletes only what it no longer lists, and reuses no name. So a file is lost if it is absent, and then listed. */
    Optional<String> lostFromNextPage() throws RocksDBException {
        if (unchecked.isEmpty()) {
            unchecked.addAll(listed());
        }
        var absent = new ArrayList<String>();
        for (int looked = 0; looked < PAGE && !unchecked.isEmpty(); looked++) {
            String file = unchecked.remove();
            if (Files.notExists(folder.resolve(file))) {
                absent.add(file);
            }
        }
        return absent.isEmpty()
                ? Optional.empty()
                : listed().stream().filter(Set.copyOf(absent)::contains).findFirst();
    }

    /** No opening needs the record of the options. */
    private List<String> listed() throws RocksDBException {
        return db.getLiveFiles(false).files.stream()
                .map(file -> file.substring(1))
                .filter(file -> !file.startsWith("OPTIONS"))
                .toList();
    }
}
