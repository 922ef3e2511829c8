package granary.cli.folder;

import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Stores the highest height that commands in one folder have seen, so that their reads are monotonic. The floor only
 * rises, however many commands run at once. A copy of the folder has the floor of the moment at which it was made.
 */
public record RememberedFloor(Path dir) {
    public long height() {
        try {
            return Long.parseLong(Files.readString(file()).strip());
        } catch (NoSuchFileException nothingSeenYet) {
            return 0;
        } catch (IOException | NumberFormatException e) {
            throw new SetupException("cannot read the highest height seen from " + file() + ": " + e, e);
        }
    }

    /** The floor is on disk when this returns. It must be called before anything of that height is shown. */
    public void raise(long height) {
        // A file lock keeps out other processes, but not other threads.
        synchronized (RememberedFloor.class) {
            try (var lockFile = FileChannel.open(
                            dir.resolve("floor.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = lockFile.lock()) {
                if (height > height()) {
                    AtomicFile.write(file(), height + "\n");
                }
            } catch (IOException e) {
                throw new SetupException("cannot remember height " + height + " in " + dir + ": " + e, e);
            }
        }
    }

    private Path file() {
        return dir.resolve("floor");
    }
}
