package granary.runtime.disk;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;

/** Writes files atomically, so that none is seen half written even after a power cut. */
public final class AtomicFile {
    private static final String PRIVATE = "rw-------";

    /** Text that is written as it is made. */
    public interface Text {
        void writeTo(Writer out) throws IOException;
    }

    private interface Filling {
        void fill(Path partial) throws IOException;
    }

    private AtomicFile() {}

    /** Creates or replaces a file that only its owner can read. */
    public static void write(Path file, String text) throws IOException {
        write(file, out -> out.write(text));
    }

    public static void write(Path file, Text text) throws IOException {
        place(file, of(text), PRIVATE, true);
    }

    /** As {@link #write}, for a file that a user has named. A link is followed, and a file that exists keeps its readers. */
    public static void replace(Path named, Text text) throws IOException {
        Path file = targetOf(named);
        Filling contents = partial -> {
            of(text).fill(partial);
            if (Files.exists(file)) {
                copyAccess(file, partial);
            }
        };
        place(file, contents, PRIVATE, true);
    }

    /** Follows links, even to a file that does not exist yet. */
    public static Path targetOf(Path named) throws IOException {
        if (!Files.isSymbolicLink(named)) {
            return named;
        }
        return Files.notExists(named)
                ? targetOf(named.resolveSibling(Files.readSymbolicLink(named)))
                : named.toRealPath();
    }

    /** As {@link #write}, but throws a {@link java.nio.file.FileAlreadyExistsException} if the name is taken. */
    public static void create(Path file, String text) throws IOException {
        place(file, of(out -> out.write(text)), PRIVATE, false);
    }

    /** Creates or replaces a file that is as open as the umask allows. */
    public static void publish(Path file, byte[] contents) throws IOException {
        place(file, partial -> Files.write(partial, contents), "rw-rw-rw-", true);
    }

    /** Creates or replaces a file that anybody can read, whoever writes it and whatever their umask is. */
    public static void publishToAll(Path file, byte[] contents) throws IOException {
        Filling filling = partial -> Files.setPosixFilePermissions(
                Files.write(partial, contents), PosixFilePermissions.fromString("rw-r--r--"));
        place(file, filling, PRIVATE, true);
    }

    /** Unlike a move, this fails atomically if the name is taken. */
    static void nameUnlessTaken(Path partial, Path file) throws IOException {
        try {
            Files.createLink(file, partial);
        } catch (FileSystemException | UnsupportedOperationException _) {
            // A USB stick may have no hard links. The file is then empty for a moment.
            Files.move(
                    partial,
                    Files.createFile(file),
                    StandardCopyOption.ATOMIC_MOVE,
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private static void copyAccess(Path from, Path to) throws IOException {
        PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(to, PosixFileAttributeView.class);
        var permissions = new HashSet<>(old.permissions());
        try {
            view.setGroup(old.group());
        } catch (FileSystemException notInThatGroup) {
            permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
        }
        view.setPermissions(permissions);
    }

    private static Filling of(Text text) {
        return partial -> {
            try (Writer out = new BufferedWriter(
                    new OutputStreamWriter(Files.newOutputStream(partial), StandardCharsets.UTF_8))) {
                text.writeTo(out);
            }
        };
    }

    private static void place(Path file, Filling contents, String mode, boolean replacing) throws IOException {
        Path folder = file.toAbsolutePath().resolveSibling(".");
        Path partial = Files.createTempFile(
                folder, ".writing", null, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
        try {
            contents.fill(partial);
            Folders.sync(partial);
            if (replacing) {
                Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            } else {
                nameUnlessTaken(partial, file);
            }
        } finally {
            Files.deleteIfExists(partial);
        }
        Folders.sync(folder);
    }
}
