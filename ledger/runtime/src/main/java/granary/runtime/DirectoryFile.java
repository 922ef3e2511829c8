package granary.runtime;

import granary.protocol.codec.MalformedException;
import granary.protocol.membership.Directory;
import granary.runtime.disk.AtomicFile;
import granary.runtime.disk.Folders;
import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Reads and writes the file that holds a {@link Directory}. All of it is public, and is checked whenever it is read. */
public final class DirectoryFile {
    /** This is room for several thousand epochs. */
    private static final int MAX_BYTES = 128 << 20;

    private static final ThrottledLog LOG = new ThrottledLog(LoggerFactory.getLogger(DirectoryFile.class));

    private DirectoryFile() {}

    /** The usual place of the file, beside a genesis file or a node's key. */
    public static Path beside(Path file) {
        return file.resolveSibling("directory");
    }

    /** Returns the known directory with whatever is newer in the file, or throws a {@link SetupException}. */
    public static Directory read(Path file, Directory known) {
        try (InputStream in = Files.newInputStream(file)) {
            return known.with(Directory.decode(in.readNBytes(MAX_BYTES)).asOf(System.currentTimeMillis()));
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        } catch (MalformedException e) {
            throw new SetupException(
                    "%s is not a directory of the network '%s': %s. Replace it with another member's copy, or delete it"
                            .formatted(file, known.epoch().name(), e.getMessage()),
                    e);
        }
    }

    /** As {@link #read}, but a file that is not there adds nothing. */
    public static Directory readIfThere(Path file, Directory known) {
        return Files.notExists(file) ? known : read(file, known);
    }

    /** As {@link #write}, but a failure is only logged, since a client can fetch the directory again. */
    public static void writeForClient(Path file, Directory directory) {
        try {
            write(file, directory);
        } catch (SetupException e) {
            LOG.warn(
                    "directory",
                    () -> e.getMessage() + ". What this client learns of the network is lost when it stops");
        }
    }

    /** Replaces the file whole, and syncs it. Throws a {@link SetupException} if it cannot. */
    public static void write(Path file, Directory directory) {
        try {
            Path folder = file.toAbsolutePath().resolveSibling("");
            if (Files.notExists(folder)) {
                Folders.sync(Files.createDirectory(folder).resolve(".."));
            }
            AtomicFile.publishToAll(file, directory.encode());
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }
}
