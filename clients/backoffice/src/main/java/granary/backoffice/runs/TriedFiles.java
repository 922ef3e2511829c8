package granary.backoffice.runs;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A folder's notes of the files that were given to one run, and have opened no version of it. A note that cannot be written or
 * read stops nothing, since stopping would leave the same file without a note.
 */
final class TriedFiles {
    private static final String FOLDER = "tried-files";

    private final Map<String, FileDates> notes = new HashMap<>();
    private final Optional<Path> folder;
    private final String prefix;

    private TriedFiles(Optional<Path> folder, String prefix) {
        this.folder = folder;
        this.prefix = prefix;
    }

    static TriedFiles inMemory() {
        return new TriedFiles(Optional.empty(), "");
    }

    /** @param readOnly whether changes stay in memory */
    static TriedFiles read(Path dir, String run, boolean readOnly) {
        Path folder = dir.resolve(FOLDER);
        var tried = new TriedFiles(Optional.of(folder).filter(_ -> !readOnly), run + "@");
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, tried.prefix + "*")) {
            files.forEach(tried::load);
        } catch (IOException _) {
            // The folder is made with its first note.
        }
        return tried;
    }

    Map<String, FileDates> all() {
        return Map.copyOf(notes);
    }

    Optional<FileDates> get(String digest) {
        return Optional.ofNullable(notes.get(digest));
    }

    void put(String digest, FileDates dates) {
        if (!dates.equals(notes.put(digest, dates)) && folder.isPresent()) {
            try {
                AtomicFile.publish(Files.createDirectories(folder.get()).resolve(prefix + digest), dates.encode());
            } catch (IOException _) {
                // The file's time of change still dates it.
            }
        }
    }

    void remove(String digest) {
        if (notes.remove(digest) != null && folder.isPresent()) {
            try {
                Files.deleteIfExists(folder.get().resolve(prefix + digest));
            } catch (IOException _) {
                // The next try removes it.
            }
        }
    }

    private void load(Path note) {
        try {
            notes.put(
                    note.getFileName().toString().substring(prefix.length()),
                    LayoutReader.decode(Files.readAllBytes(note), FileDates::read));
        } catch (IOException | MalformedException _) {
            // Another process may have removed it.
        }
    }
}
