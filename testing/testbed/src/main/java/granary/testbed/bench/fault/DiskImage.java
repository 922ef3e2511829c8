package granary.testbed.bench.fault;

import granary.runtime.disk.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies and empties the data folder of a node that is dead or paused. */
public final class DiskImage {
    private DiskImage() {}

    /** The database never changes a finished table, so those are linked, and a copy takes little time or room. */
    public static void copy(Path from, Path to) {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                copyOne(path, to.resolve(from.relativize(path)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Deletes a file or a whole folder, if it is there. */
    public static void delete(Path root) {
        try {
            Folders.delete(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Leaves the folder itself, as a new disk would be mounted there. */
    public static void empty(Path folder) {
        delete(folder);
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void copyOne(Path path, Path copy) throws IOException {
        String name = path.getFileName().toString();
        if (Files.isDirectory(path)) {
            Files.createDirectories(copy);
        } else if (name.endsWith(".sst") || name.endsWith(".blob")) {
            Files.createLink(copy, path);
        } else {
            Files.copy(path, copy);
        }
    }
}
