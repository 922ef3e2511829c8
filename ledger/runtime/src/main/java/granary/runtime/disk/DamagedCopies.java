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
 * One that may hold history which the new database lacks has a note beside it, and stays until that history is known to be elsewhere.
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

    private static final String DAMAGED_NOTE = ".keep";
    private static final String UNREAD_NOTE = ".unread" + DAMAGED_NOTE;

    /** What the salvage of a file has left in it. */
    enum Remainder {
        NONE,
        DAMAGED,
        /** Sectors that could not be read, and may be sound. */
        UNREAD
    }

    private DamagedCopies() {}

    static void setAside(Path dataFolder, Path database) throws IOException {
        Path aside = dataFolder.resolve(UNSALVAGED + unsalvaged(dataFolder).size());
        Files.move(database, aside, StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(dataFolder);
    }

    /** Also resumes a copy with sectors that can be read again. The node has run without these, so one that it cannot read is left for a later start. */
    static synchronized void resumeThoseNeverSalvaged(Path dataFolder, BadSectors sectors) throws IOException {
        for (String name : DELETABLE) {
            Path copy = dataFolder.resolve(name);
            File[] files = copy.toFile().listFiles();
            if (files != null
                    && Files.isWritable(copy)
                    && Stream.of(files).allMatch(File::canRead)
                    && (!isSalvaged(copy) || Stream.of(files).anyMatch(file -> notesWhatReadsAgain(file, sectors)))) {
                setAside(dataFolder, copy);
            }
        }
    }

    private static boolean notesWhatReadsAgain(File note, BadSectors sectors) {
        try {
            return note.getName().endsWith(UNREAD_NOTE)
                    && !sectors.areIn(
                            note.toPath().resolveSibling(note.getName().replace(UNREAD_NOTE, "")));
        } catch (IOException _) {
            return false;
        }
    }

    /** Moves a file whose sound rows are synced. The folder may still have another database's file of that name. */
    static synchronized void addToPartial(Path dataFolder, Path file, Remainder remainder) throws IOException {
        if (isNote(file.toFile())) {
            Files.delete(file);
            return;
        }
        Path partial = Files.createDirectories(dataFolder.resolve(PARTIAL));
        String name = String.valueOf(file.getFileName());
        Path target = partial.resolve(name);
        for (int copy = 1; Files.exists(target); copy++) {
            target = partial.resolve(copy + name);
        }
        if (remainder != Remainder.NONE) {
            Files.write(Path.of(target + (remainder == Remainder.UNREAD ? UNREAD_NOTE : DAMAGED_NOTE)), new byte[0]);
            Folders.sync(partial);
        }
        Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
    }

    static synchronized List<File> notesIn(Path dataFolder) {
        return DELETABLE.stream()
                .flatMap(copy -> filesIn(dataFolder.resolve(copy)))
                .filter(DamagedCopies::isNote)
                .toList();
    }

    /** Says that all the history in the copies is also elsewhere. */
    static synchronized void onReplaced(Path dataFolder) throws IOException {
        for (File note : notesIn(dataFolder)) {
            Files.deleteIfExists(note.toPath());
        }
    }

    /** There are several if the database was damaged again during a salvage. The last must be salvaged first. */
    static List<Path> unsalvaged(Path dataFolder) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> dataFolder.resolve(UNSALVAGED + number))
                .takeWhile(Files::exists)
                .toList();
    }

    /** Returns the name that the salvaged files get. The copies between the first and the latest go, once nothing in them must stay. */
    static synchronized String completePartial(Path dataFolder) throws IOException {
        String name = Files.exists(dataFolder.resolve(FIRST)) ? LATEST : FIRST;
        Path partial = Files.createDirectories(dataFolder.resolve(PARTIAL));
        if (Files.exists(dataFolder.resolve(name))
                && (!isSalvaged(dataFolder.resolve(name)) || hasNotes(dataFolder.resolve(name)))) {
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
                        .flatMap(copy -> spareFilesIn(dataFolder.resolve(copy)).stream())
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
            Path folder = dataFolder.resolve(copy);
            if (freeBytes < bytes && !spareFilesIn(folder).isEmpty()) {
                LOG.warn("the disk is nearly full, so the files in {} whose history is elsewhere are deleted", copy);
                for (File spare : hasNotes(folder) ? spareFilesIn(folder) : List.of(folder.toFile())) {
                    Folders.delete(spare.toPath());
                }
                freeBytes = dataFolder.toFile().getUsableSpace();
            }
        }
        return freeBytes;
    }

    private static List<File> spareFilesIn(Path copy) {
        return !isSalvaged(copy)
                ? List.of()
                : filesIn(copy)
                        .filter(file -> !isNote(file) && !file.getName().equals(SALVAGED))
                        .filter(file -> Stream.of(DAMAGED_NOTE, UNREAD_NOTE)
                                .allMatch(note -> Files.notExists(Path.of(file + note))))
                        .toList();
    }

    /** A folder that cannot be listed may have some. */
    private static boolean hasNotes(Path copy) throws IOException {
        try (Stream<Path> files = Files.list(copy)) {
            return files.map(Path::toFile).anyMatch(DamagedCopies::isNote);
        }
    }

    private static boolean isNote(File file) {
        return file.getName().endsWith(DAMAGED_NOTE);
    }

    private static Stream<File> filesIn(Path copy) {
        return Stream.ofNullable(copy.toFile().listFiles()).flatMap(Stream::of);
    }

    private static boolean isSalvaged(Path copy) {
        return Files.exists(copy.endsWith(PARTIAL) ? copy : copy.resolve(SALVAGED));
    }
}
