package granary.cli.folder;

import granary.client.SeenHeight;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/**
 * Stores the highest height that commands in one folder have seen, so that their reads are monotonic. Within an epoch it only
 * rises, however many commands run at once. A copy of the folder has the floor of the moment at which it was made.
 *
 * @param knownEpoch the newest that the folder knows, which stands in for that of a floor which an earlier release stored
 */
public record RememberedFloor(Path dir, long knownEpoch) {
    private static final String HEIGHT = "floor";

    /** It is written last and read first, so no height is ever paired with a later epoch than its own. */
    private static final String EPOCH = "floor.epoch";

    public static RememberedFloor of(LedgerAccess ledger) {
        return new RememberedFloor(ledger.dir(), ledger.epoch().number());
    }

    public SeenHeight seen() {
        return new SeenHeight(read(EPOCH).orElse(knownEpoch), read(HEIGHT).orElse(0));
    }

    /** The floor is on disk when this returns. It must be called before anything of that height is shown. */
    public void raise(SeenHeight next) {
        // A file lock keeps out other processes, but not other threads.
        synchronized (RememberedFloor.class) {
            try (var lockFile = FileChannel.open(
                            dir.resolve("floor.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = lockFile.lock()) {
                if (next.isAfter(seen())) {
                    AtomicFile.write(dir.resolve(HEIGHT), next.height() + "\n");
                    if (!read(EPOCH).equals(OptionalLong.of(next.epoch()))) {
                        AtomicFile.write(dir.resolve(EPOCH), next.epoch() + "\n");
                    }
                }
            } catch (IOException e) {
                throw new SetupException.Unwritten(
                        "cannot remember height " + next.height() + " in " + dir + ": " + e, e);
            }
        }
    }

    private OptionalLong read(String name) {
        Path file = dir.resolve(name);
        try {
            return OptionalLong.of(Long.parseLong(Files.readString(file).strip()));
        } catch (NoSuchFileException nothingSeenYet) {
            return OptionalLong.empty();
        } catch (IOException | NumberFormatException e) {
            throw new SetupException("cannot read the highest height seen from " + file + ": " + e, e);
        }
    }
}
