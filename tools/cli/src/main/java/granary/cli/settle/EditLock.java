package granary.cli.settle;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.Supplier;

/**
 * Lets the processes that read and then replace one file take turns. A read-only file cannot be locked exclusively, so they
 * lock another beside it, which is there only meanwhile.
 */
final class EditLock {
    private EditLock() {}

    /** It is synchronized because a file lock keeps out other processes, but not other threads. */
    static synchronized <T> T holding(Path file, Supplier<T> edit) throws IOException {
        Path path = AtomicFile.targetOf(file).resolveSibling(".granary-edit.lock");
        while (true) {
            createForEveryone(path);
            try (var channel = FileChannel.open(path, WRITE, NOFOLLOW_LINKS);
                    var _ = channel.lock();
                    var present = FileChannel.open(path, WRITE, NOFOLLOW_LINKS)) {
                if (isLockedHere(present)) {
                    try {
                        return edit.get();
                    } finally {
                        // In a sticky folder only its owner can delete it, and one that stays does no harm.
                        var _ = path.toFile().delete();
                    }
                }
            } catch (NoSuchFileException _) {
                // Whoever had the lock before has deleted its file.
            }
        }
    }

    private static void createForEveryone(Path path) throws IOException {
        try {
            Files.createFile(path);
        } catch (FileAlreadyExistsException _) {
            return;
        }
        try {
            Files.getFileAttributeView(path, PosixFileAttributeView.class, NOFOLLOW_LINKS)
                    .setPermissions(PosixFilePermissions.fromString("rw-rw-rw-"));
        } catch (FileSystemException _) {
            // A USB stick may have no permissions, or another process has had its turn already.
        }
    }

    /** Whether the name still leads to the file that this process has locked. */
    private static boolean isLockedHere(FileChannel present) throws IOException {
        try (var _ = present.tryLock()) {
            return false;
        } catch (OverlappingFileLockException _) {
            return true;
        }
    }
}
