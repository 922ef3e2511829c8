package granary.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The databases that a node has set aside as damaged. One begins as {@code unsalvaged-N}, from which nothing is ever deleted.
 * The files that {@link DatabaseSalvage} has read are kept for the operator as {@code damaged-*}, until the node needs their room.
 */
final class DamagedCopies {
    /** The first copy has the longest history, and so goes last. */
    private static final String FIRST = "damaged-first";

    private static final String LATEST = "damaged-latest";

    /** The files that the present salvage has finished with. */
    static final String PARTIAL = "damaged-partial";

    private static final String UNSALVAGED = "unsalvaged-";

    private static final Logger LOG = LoggerFactory.getLogger(DamagedCopies.class);

    private DamagedCopies() {}

    static void setAside(Path dataFolder, Path database) throws IOException {
        Path aside = dataFolder.resolve(UNSALVAGED + unsalvaged(dataFolder).size());
        Files.move(database, aside, StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(dataFolder);
    }

    /** There are several if the database was damaged again during a salvage. The last must be salvaged first. */
    static List<Path> unsalvaged(Path dataFolder) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> dataFolder.resolve(UNSALVAGED + number))
                .takeWhile(Files::exists)
                .toList();
    }

    /** Returns the name that the salvaged files get. Only the first copy and the latest are kept. */
    static synchronized String completePartial(Path dataFolder) throws IOException {
        String name = Files.exists(dataFolder.resolve(FIRST)) ? LATEST : FIRST;
        Folders.delete(dataFolder.resolve(name));
        Path partial = Files.createDirectories(dataFolder.resolve(PARTIAL));
        Files.move(partial, dataFolder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        return name;
    }

    /** Deletes salvaged copies until so many bytes are free in the data folder, and returns how many are. */
    static synchronized long makeRoom(Path dataFolder, long bytes) throws IOException {
        long freeBytes = dataFolder.toFile().getUsableSpace();
        for (String copy : List.of(LATEST, PARTIAL, FIRST)) {
            if (freeBytes < bytes && Files.exists(dataFolder.resolve(copy))) {
                LOG.warn("the disk is nearly full, so {}, which has been salvaged, is deleted", copy);
                Folders.delete(dataFolder.resolve(copy));
                freeBytes = dataFolder.toFile().getUsableSpace();
            }
        }
        return freeBytes;
    }
}
