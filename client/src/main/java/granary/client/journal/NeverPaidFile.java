package granary.client.journal;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.HashDomain;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;

/**
 * The word that a folder is new. A folder with no journal looks the same as one that has gone back to before its first,
 * so it is taken for that unless whoever made it has said otherwise within the hour. The word lies in the machine's
 * memory, as one note for each use, which that use deletes. So no copy and no snapshot of a disk can repeat it. The file
 * only names those notes, and says nothing without them.
 *
 * @param dir the member's folder
 */
public record NeverPaidFile(Path dir, MachineMemory machine) {
    private static final Duration VALIDITY = Duration.ofHours(1);

    /** What a folder keeps, and a new one does not have yet. */
    public enum Use {
        JOURNAL_OF_PAY,
        JOURNAL_OF_FILES,
        JOURNAL_OF_KEYS,
        FLOOR
    }

    public NeverPaidFile(Path dir) {
        this(dir, MachineMemory.LOCAL);
    }

    /** Gives the word as of that time, and returns whether the machine has kept it. */
    public boolean declare(Instant time) {
        return declare(time, EnumSet.allOf(Use.class));
    }

    /** Gives it only for what the folder does not have yet. No use would end the rest, which could then vouch for a loss. */
    public boolean declare(Instant time, Set<Use> uses) {
        byte[] secret = new byte[16];
        new SecureRandom().nextBytes(secret);
        try {
            Files.writeString(file(), HexFormat.of().formatHex(secret) + "\n");
            boolean kept = true;
            for (Use use : uses) {
                kept &= machine.note(nameOf(use).orElseThrow(), dir, out -> out.i64(time.toEpochMilli()));
            }
            return kept;
        } catch (IOException e) {
            throw new SetupException("cannot write " + file() + ": " + e, e);
        }
    }

    /** Whether the folder has never had that. */
    public boolean vouchesFor(Use use) {
        return nameOf(use)
                .flatMap(name -> machine.recall(name, dir, LayoutReader::i64))
                .map(millis -> Duration.between(Instant.ofEpochMilli(millis), Instant.now()))
                .filter(age -> age.abs().compareTo(VALIDITY) < 0)
                .isPresent();
    }

    /**
     * Must be called once that has been created, and before anything is signed or shown from it. It ends every word that
     * was given in this place, since a restore could bring back the file of an earlier one.
     */
    public void spendOn(Use use) throws IOException {
        machine.forgetAll(prefixOf(use), dir);
    }

    private String prefixOf(Use use) throws IOException {
        String place = dir.toRealPath().toString();
        return "new-%016x-"
                .formatted(HashDomain.LEAF
                        .hash(out -> out.text(place).text(use.name()))
                        .word0());
    }

    private Optional<String> nameOf(Use use) {
        try {
            byte[] secret = Files.readAllBytes(file());
            long suffix = HashDomain.LEAF
                    .hash(out -> out.text(use.name()).sized(secret))
                    .word0();
            return Optional.of(prefixOf(use) + "%016x".formatted(suffix));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw SetupException.unreadable(file(), e);
        }
    }

    private Path file() {
        return dir.resolve("never-paid");
    }
}
