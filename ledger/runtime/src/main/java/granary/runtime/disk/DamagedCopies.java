package granary.runtime.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /** A copy without this file was set aside by an earlier release, which salvaged nothing. */
    private static final String SALVAGED = "SALVAGED";

    /** The copies in the order in which they are given up. */
    private static final List<String> DELETABLE = List.of(LATEST, PARTIAL, FIRST);

    private static final Logger LOG = LoggerFactory.getLogger(DamagedCopies.class);

    private DamagedCopies() {}

    static void setAside(Path dataFolder, Path database) throws IOException {
        Path aside = dataFolder.resolve(UNSALVAGED + unsalvaged(dataFolder).size());
        Files.move(database, aside, StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(dataFolder);
    }

    /** The node has run without such a copy, so one that it cannot read is left for a later start. */
    static void resumeThoseNeverSalvaged(Path dataFolder) throws IOException {
        for (Path copy : List.of(dataFolder.resolve(LATEST), dataFolder.resolve(FIRST))) {
            File[] files = copy.toFile().listFiles();
            if (files != null
                    && !isSalvaged(copy)
                    && Files.isWritable(copy)
                    && Stream.of(files).allMatch(File::canRead)) {
                setAside(dataFolder, copy);
            }
        }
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
        Path partial = Files.createDirectories(dataFolder.resolve(PARTIAL));
        if (Files.exists(dataFolder.resolve(name)) && !isSalvaged(dataFolder.resolve(name))) {
            return PARTIAL;
        }
        Folders.delete(dataFolder.resolve(name));
        Files.write(partial.resolve(SALVAGED), new byte[0]);
        Files.move(partial, dataFolder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        return name;
    }

    /** Whether so many bytes are free in the data folder, or would be without the salvaged copies. */
    static synchronized boolean canMakeRoom(Path dataFolder, long bytes) {
        return dataFolder.toFile().getUsableSpace() >= bytes || mostRoom(dataFolder) >= bytes;
    }

    private static long mostRoom(Path dataFolder) {
        return dataFolder.toFile().getUsableSpace()
                + DELETABLE.stream()
                        .filter(copy -> isSalvaged(dataFolder.resolve(copy)))
                        .flatMap(copy -> Stream.ofNullable(
                                dataFolder.resolve(copy).toFile().listFiles()))
                        .flatMap(Stream::of)
                        .mapToLong(File::length)
                        .sum();
    }

    /** Deletes salvaged copies until so many bytes are free in the data folder, if that can be reached, and returns how many are. */
    static synchronized long makeRoom(Path dataFolder, long bytes) throws IOException {
        return deleteUntilFree(dataFolder, canMakeRoom(dataFolder, bytes) ? bytes : 0);
    }

    /** Comes as near to so many free bytes as it can, and returns how many there are. */
    static synchronized long deleteUntilFree(Path dataFolder, long bytes) throws IOException {
        long freeBytes = dataFolder.toFile().getUsableSpace();
        for (String copy : DELETABLE) {
            if (freeBytes < bytes && isSalvaged(dataFolder.resolve(copy))) {
                LOG.warn("the disk is nearly full, so {}, which has been salvaged, is deleted", copy);
                Folders.delete(dataFolder.resolve(copy));
                freeBytes = dataFolder.toFile().getUsableSpace();
            }
        }
        return freeBytes;
    }

    private static boolean isSalvaged(Path copy) {
        return Files.exists(copy.endsWith(PARTIAL) ? copy : copy.resolve(SALVAGED));
    }
}
