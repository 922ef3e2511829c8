package granary.client.journal;

import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Genesis;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;

/**
 * The operator's word that a folder is new. A folder with no journal looks the same as one that has gone back to before
 * its first, so it is taken for that unless the ledger has only just been founded, or this file holds a recent time. So
 * that a restore cannot repeat the word, it lapses, a copy of the file does not count, and the machine remembers each
 * journal that it has been used for. A reboot takes that memory, and so ends the word too.
 *
 * @param dir the member's folder
 * @param booted when the machine's memory began
 */
public record NeverPaidFile(Path dir, Instant booted) {
    private static final Duration VALIDITY = Duration.ofHours(1);

    /** The longest that may pass between reading the clock and the last change of the file. */
    private static final Duration WRITING_TIME = Duration.ofSeconds(15);

    public NeverPaidFile(Path dir) {
        this(dir, localBootTime());
    }

    /** Whether a floor that the folder lacks has never existed, unless the machine remembers one. */
    public boolean vouches(Genesis genesis) {
        return isRecent(Instant.ofEpochMilli(genesis.createdMillis())) || isRecent(declared());
    }

    /** Whether the folder has never had the journal of this name. */
    public boolean vouchesFor(String journal, Genesis genesis) {
        return vouches(genesis) && MachineMemory.LOCAL.isUnflagged(flag(journal, genesis));
    }

    /** Must be called once the journal of this name has been created, and before it signs. */
    public void spendOn(String journal, Genesis genesis) {
        MachineMemory.LOCAL.flag(flag(journal, genesis));
    }

    private String flag(String journal, Genesis genesis) {
        try {
            String place = dir.toRealPath().toString();
            return "had-%016x"
                    .formatted(HashDomain.LEAF
                            .hash(out -> out.text(place).text(journal).put(genesis.network()))
                            .word0());
        } catch (IOException e) {
            throw SetupException.unreadable(dir, e);
        }
    }

    private Instant declared() {
        Path file = dir.resolve("never-paid");
        try {
            Instant time = Instant.ofEpochSecond(Integer.toUnsignedLong(
                    Integer.parseUnsignedInt(Files.readString(file).strip())));
            Instant changed = ((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant();
            return changed.isAfter(time.plus(WRITING_TIME)) ? Instant.EPOCH : time;
        } catch (NoSuchFileException _) {
            return Instant.EPOCH;
        } catch (IOException | NumberFormatException e) {
            throw new SetupException("cannot read a time from " + file + ". Write it with 'date +%s', or delete it", e);
        }
    }

    private boolean isRecent(Instant time) {
        return !time.isBefore(booted)
                && Duration.between(time, Instant.now()).abs().compareTo(VALIDITY) < 0;
    }

    /** A machine that does not say may have started just now. */
    private static Instant localBootTime() {
        try {
            return Files.readAllLines(Path.of("/proc/stat")).stream()
                    .filter(line -> line.startsWith("btime "))
                    .map(line -> Instant.ofEpochSecond(
                            Long.parseLong(line.substring("btime ".length()).strip())))
                    .findFirst()
                    .orElseGet(Instant::now);
        } catch (IOException _) {
            return Instant.now();
        }
    }
}
