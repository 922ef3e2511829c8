package granary.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native code. Unless that is on the library path, RocksDB copies it to a temporary file of 17 MB, which
 * only an orderly exit deletes. Here the copy is deleted as soon as it is loaded, so that crashes do not fill the disk.
 */
final class RocksLibrary {
    /** If this variable names a folder, RocksDB keeps a single copy there. */
    private static final String CHOSEN_FOLDER = "ROCKSDB_SHAREDLIB_DIR";

    private RocksLibrary() {}

    static void load() {
        if (System.getenv(CHOSEN_FOLDER) == null) {
            try {
                loadThrough(Files.createTempDirectory("granary-rocksdb"));
            } catch (IOException _) {
                // Code on the library path needs no temporary folder. If it is not there, RocksDB says what is wrong.
            }
        }
        RocksDB.loadLibrary();
    }

    private static void loadThrough(Path folder) throws IOException {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
        } finally {
            Folders.delete(folder);
        }
    }
}
