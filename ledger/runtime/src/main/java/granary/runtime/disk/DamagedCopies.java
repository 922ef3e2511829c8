package granary.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The databases that a node has set aside as damaged. They are kept for the operator, but the node never reads them again, so
 * they go when its own data needs their room.
 */
final class DamagedCopies {
    /** The first copy has the longest history, and so goes last. */
    static final String FIRST = "damaged-first";

    static final String LATEST = "damaged-latest";

    private static final Logger LOG = LoggerFactory.getLogger(DamagedCopies.class);

    private DamagedCopies() {}

    /** Deletes copies until so many bytes are free in the data folder, and returns how many are. */
    static synchronized long makeRoom(Path dataFolder, long bytes) throws IOException {
        long freeBytes = dataFolder.toFile().getUsableSpace();
        for (String copy : List.of(LATEST, FIRST)) {
            if (freeBytes < bytes && Files.exists(dataFolder.resolve(copy))) {
                LOG.warn("the disk is nearly full, so the damaged data in {} is deleted", copy);
                Folders.delete(dataFolder.resolve(copy));
                freeBytes = dataFolder.toFile().getUsableSpace();
            }
        }
        return freeBytes;
    }
}
