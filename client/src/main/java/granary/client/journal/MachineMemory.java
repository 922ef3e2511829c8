package granary.client.journal;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.HashDomain;
import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * What the running machine knows, and no snapshot of a disk takes back: which boot this is, and how far each journal has
 * come during it. A note may be gone at any time, and whoever misses one must assume the worst.
 *
 * @param boot tells this boot from any other
 * @param folder is kept in memory, and may be open to all users
 */
public record MachineMemory(long boot, Path folder) {
    public static final MachineMemory LOCAL = new MachineMemory(localBoot(), Path.of("/dev/shm"));

    private static final String PREFIX = "granary-";
    private static final ThrottledLog LOG = new ThrottledLog(LoggerFactory.getLogger(MachineMemory.class));

    /**
     * Returns what was last noted under the name, unless that is gone.
     *
     * @param ownedFile belongs to the user whose notes count
     */
    public <T> Optional<T> recall(String name, Path ownedFile, Function<LayoutReader, T> read) {
        try {
            return isOwn(place(name), ownedFile)
                    ? Optional.of(LayoutReader.decode(Files.readAllBytes(place(name)), read))
                    : Optional.empty();
        } catch (IOException | MalformedException _) {
            return Optional.empty();
        }
    }

    /**
     * Returns whether the note was kept. If it was not, that is logged, and no earlier one can be recalled either. If that
     * cannot be ensured, this throws. All notes of one name must have the same length.
     */
    public boolean note(String name, Path ownedFile, Encodable note) throws IOException {
        boolean kept = write(place(name), ownedFile, note);
        if (!kept) {
            LOG.warn(
                    "note",
                    () -> ("cannot keep the note %s, by which a restore of %s would be noticed. Another user has taken"
                                    + " that name, or its folder is full or cannot be written")
                            .formatted(place(name), ownedFile));
        }
        return kept;
    }

    private static boolean write(Path file, Path ownedFile, Encodable note) throws IOException {
        if (Files.exists(file, NOFOLLOW_LINKS) ? !isOwn(file, ownedFile) : !create(file, ownedFile)) {
            return false;
        }
        // Unlike a channel, this stream is not closed by an interrupt.
        try (OutputStream out = Files.newOutputStream(file, WRITE, NOFOLLOW_LINKS)) {
            out.write(note.encode());
            return true;
        } catch (IOException _) {
            if (Files.isRegularFile(file, NOFOLLOW_LINKS) && isOwn(file, ownedFile)) {
                Files.delete(file);
            }
            return false;
        }
    }

    /** Whether anybody has put anything under the name. */
    public boolean isTaken(String name) {
        return Files.exists(place(name), NOFOLLOW_LINKS);
    }

    /** Returns once no note whose name begins so can be recalled. */
    void forgetAll(String prefix, Path ownedFile) throws IOException {
        for (String name : namesWith(prefix, ownedFile)) {
            Files.deleteIfExists(place(name));
        }
    }

    /** Returns the names of that user's notes that begin so. */
    List<String> namesWith(String prefix, Path ownedFile) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        var names = new ArrayList<String>();
        try (DirectoryStream<Path> notes =
                Files.newDirectoryStream(folder, place(prefix).getFileName() + "*")) {
            for (Path note : notes) {
                try {
                    if (isOwn(note, ownedFile)) {
                        names.add(note.getFileName().toString().substring(PREFIX.length()));
                    }
                } catch (NoSuchFileException _) {
                    // Somebody else has deleted it.
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException(e);
        }
        return names;
    }

    /** A note that its writer kept for itself would count for nobody, and would take the place of the owner's. */
    private static boolean create(Path file, Path ownedFile) throws IOException {
        try {
            Files.newOutputStream(file, CREATE_NEW, WRITE).close();
        } catch (IOException _) {
            return Files.exists(file, NOFOLLOW_LINKS) && isOwn(file, ownedFile);
        }
        try {
            if (!isOwn(file, ownedFile)) {
                Files.setAttribute(file, "unix:uid", Files.getAttribute(ownedFile, "unix:uid"), NOFOLLOW_LINKS);
            }
            return true;
        } catch (IOException _) {
            Files.delete(file);
            return false;
        }
    }

    /** Another user's file could say anything. */
    private static boolean isOwn(Path file, Path ownedFile) throws IOException {
        return Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS).equals(Files.getAttribute(ownedFile, "unix:uid"));
    }

    private Path place(String name) {
        return folder.resolve(PREFIX + name);
    }

    private static long localBoot() {
        try {
            return HashDomain.LEAF
                    .hash(Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id")))
                    .word0();
        } catch (IOException _) {
            return 0;
        }
    }
}
