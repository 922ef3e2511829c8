package granary.client.journal;

import granary.protocol.genesis.Genesis;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * The operator's word that a folder is new. A folder with no journal looks the same as one that has gone back to before
 * its first, so it is taken for that unless the ledger has only just been founded, or this file holds a recent time. The
 * word lapses, so that a copy of the folder cannot repeat it.
 *
 * @param dir the member's folder
 */
public record NeverPaidFile(Path dir) {
    private static final Duration VALIDITY = Duration.ofHours(1);

    /** Whether a journal or a floor that the folder lacks has never existed. */
    public boolean vouches(Genesis genesis) {
        return isRecent(Instant.ofEpochMilli(genesis.createdMillis())) || isRecent(declared());
    }

    private Instant declared() {
        Path file = dir.resolve("never-paid");
        try {
            return Instant.ofEpochSecond(Integer.toUnsignedLong(
                    Integer.parseUnsignedInt(Files.readString(file).strip())));
        } catch (NoSuchFileException _) {
            return Instant.EPOCH;
        } catch (IOException | NumberFormatException e) {
            throw new SetupException("cannot read a time from " + file + ". Write it with 'date +%s', or delete it", e);
        }
    }

    private static boolean isRecent(Instant time) {
        return Duration.between(time, Instant.now()).abs().compareTo(VALIDITY) < 0;
    }
}
