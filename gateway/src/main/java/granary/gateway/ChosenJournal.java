package granary.gateway;

import granary.client.journal.MachineMemory;
import granary.client.journal.PaymentJournal;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/**
 * Remembers which journal of keys a gateway has. Each has a secret of its own, so one that comes back after a new one was
 * made could not find what that one has paid. The choice is kept where a restore of the gateway's data leaves it alone,
 * and in the machine's memory.
 *
 * @param folder that of the revoked tokens
 */
record ChosenJournal(Path folder, Hash network, MachineMemory machine) {
    private static final long NONE = 0;

    /** Must come before a new journal is made, so that a kill in between leaves no choice of the old one. */
    void clear() {
        keep(NONE);
    }

    /** Chooses the journal, or throws a {@link SetupException} if another has been chosen. */
    void require(PaymentJournal journal, Path place) {
        long own = journal.secretIds().fingerprint("journal") + 1;
        try {
            Files.createDirectories(folder);
            Optional<Long> onFile = Files.exists(file())
                    ? Optional.of(Long.parseLong(Files.readString(file()).strip()))
                    : Optional.empty();
            Optional<Long> noted = machine.recall(name(), folder, LayoutReader::i64);
            if (isOther(onFile, own) || isOther(noted, own)) {
                throw new SetupException(
                        ("another journal has been made since the one in %s, which cannot find what that one paid. So a"
                                        + " retry could pay twice. Restore any copy of the later journal, or follow"
                                        + " 'A lost journal' in docs/gateway.md")
                                .formatted(place));
            }
            if (!onFile.equals(Optional.of(own)) || !noted.equals(onFile)) {
                keep(own);
            }
        } catch (IOException | NumberFormatException e) {
            throw new SetupException("cannot read " + file() + ": " + e, e);
        }
    }

    private static boolean isOther(Optional<Long> chosen, long own) {
        return chosen.filter(journal -> journal != NONE && journal != own).isPresent();
    }

    private void keep(long journal) {
        try {
            Files.createDirectories(folder);
            Path draft = folder.resolve("journal.draft");
            Folders.sync(Files.writeString(draft, journal + "\n"));
            Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(folder);
            var _ = machine.note(name(), folder, out -> out.i64(journal));
        } catch (IOException e) {
            throw new SetupException("cannot write " + file() + ": " + e, e);
        }
    }

    /** Returns the name of the note in the machine's memory. */
    String name() throws IOException {
        String place = folder.toRealPath().toString();
        return "keys-%016x"
                .formatted(HashDomain.LEAF
                        .hash(out -> out.put(network).text(place).i64(machine.boot()))
                        .word0());
    }

    private Path file() {
        return folder.resolve("journal.chosen");
    }
}
