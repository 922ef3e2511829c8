package granary.gateway;

import granary.client.journal.JournalPlace;
import granary.client.journal.MachineMemory;
import granary.client.journal.PaymentJournal;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.runtime.SetupException;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Remembers which journal of keys last signed in a gateway's folder. Each has a secret of its own, so one that comes back
 * after another has signed could not give the outcomes of that one's keys. The choice is kept where a restore of the gateway's data
 * leaves it alone, and in the machine's memory. If they differ, the later one counts.
 *
 * @param folder that of the revoked tokens
 */
record ChosenJournal(Path folder, Hash network, MachineMemory machine) {
    private static final long NONE = 0;

    /** Stands for a signer whose choice was damaged, or for a successor that is yet to be made. */
    private static final long UNKNOWN = -1;

    /** The {@code successor} is a new journal that may take the place of the chosen one, and has not signed yet. */
    private record Choice(long journal, long successor, long madeMillis) implements Encodable {
        static Choice read(LayoutReader in) {
            var choice = new Choice(in.i64(), in.i64(), in.i64());
            MalformedException.require(in.i64() == choice.checksum(), "the checksum does not match");
            return choice;
        }

        long checksum() {
            return HashDomain.LEAF
                    .hash(out -> out.i64(journal).i64(successor).i64(madeMillis))
                    .word0();
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(journal).i64(successor).i64(madeMillis).i64(checksum());
        }
    }

    /** Must come before a new journal is made, so that a kill in between does not have that one refused. */
    void expectSuccessor() {
        try {
            long chosen = latest().map(Choice::journal).orElse(UNKNOWN);
            if (chosen != NONE) {
                choose(chosen, UNKNOWN);
            }
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    /**
     * Throws a {@link SetupException} if another journal has been chosen, unless this one is its successor. This one is
     * chosen at once if it has signed anywhere, and otherwise before it signs.
     */
    void require(PaymentJournal journal, Path place) {
        long own = journal.secretIds().fingerprint("journal") + 1;
        try {
            Choice chosen = latest().orElseThrow(() -> new SetupException(file()
                    + " is damaged. Delete it if the journal in " + place + " is the last that has signed here"));
            boolean hasSigned = journal.firstKeyFrom("").isPresent();
            boolean isExpected = chosen.successor() == UNKNOWN && !hasSigned;
            if (chosen.journal() != NONE && chosen.journal() != own && chosen.successor() != own && !isExpected) {
                throw new SetupException(
                        ("another journal has signed here since the one in %s, which lacks that one's keys and their"
                                        + " outcomes. Restore any copy of the later journal, or follow"
                                        + " 'A lost journal' in docs/gateway.md")
                                .formatted(place));
            }
            if (hasSigned || chosen.journal() == own) {
                choose(own, NONE);
            } else if (isExpected) {
                choose(chosen.journal(), own);
            }
        } catch (IOException e) {
            throw unusable(e);
        }
        journal.beforeFirstSigning(() -> {
            try {
                choose(own, NONE);
            } catch (IOException e) {
                throw new DiskFailedException("cannot write " + file() + ": " + e, e);
            }
        });
        journal.beforeEachSigning(() -> renew(own));
    }

    /** Dates the choice by this signing, unless another has been made. It is not synced: an older date only loses to more notes. */
    private void renew(long journal) {
        try {
            Choice last = LayoutReader.decode(Files.readAllBytes(file()), Choice::read);
            long now = System.currentTimeMillis();
            if (last.journal() == journal && last.madeMillis() < now) {
                Files.write(file(), new Choice(journal, last.successor(), now).encode(), StandardOpenOption.WRITE);
            }
        } catch (IOException | MalformedException _) {
            // The next start judges the file as it is.
        }
    }

    /** Returns the names of the notes in the machine's memory. */
    List<String> names() throws IOException {
        return JournalPlace.pathsTo(folder).stream()
                .map(path -> "keys-%016x"
                        .formatted(HashDomain.LEAF
                                .hash(out ->
                                        out.put(network).text(path.toString()).i64(machine.boot()))
                                .word0()))
                .toList();
    }

    /** Returns nothing if the file is damaged and the machine remembers no choice either. */
    private Optional<Choice> latest() throws IOException {
        Files.createDirectories(folder);
        var choices = new ArrayList<Choice>();
        try {
            choices.add(LayoutReader.decode(Files.readAllBytes(file()), Choice::read));
        } catch (NoSuchFileException _) {
            choices.add(new Choice(NONE, NONE, 0));
        } catch (MalformedException _) {
            // A note is written after the file, so it can stand in for it.
        }
        for (String name : names()) {
            machine.recall(name, folder, Choice::read).ifPresent(choices::add);
        }
        return choices.stream().max(Comparator.comparingLong(Choice::madeMillis));
    }

    private void choose(long journal, long successor) throws IOException {
        var choice = new Choice(
                journal,
                successor,
                Math.max(
                        System.currentTimeMillis(),
                        latest().map(Choice::madeMillis).orElse(0L) + 1));
        Path draft = folder.resolve("journal.draft");
        Folders.sync(Files.write(draft, choice.encode()));
        Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
        Folders.sync(folder);
        for (String name : names()) {
            var _ = machine.note(name, folder, choice);
        }
    }

    private SetupException unusable(IOException cause) {
        return new SetupException("cannot use " + file() + ": " + cause, cause);
    }

    private Path file() {
        return folder.resolve("journal.chosen");
    }
}
