package granary.client.journal;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Keeps in the {@link MachineMemory} how far a journal has come: the generation of its last signing, and its floor. A
 * journal whose count is gone or differs may be on a snapshot of its disk. It then counts on from a random generation, so
 * that no other snapshot can match it later. This class is thread-safe.
 */
final class JournalCount {
    private record Count(long generation, long floor) implements Encodable {
        static Count read(LayoutReader in) {
            return new Count(in.i64(), in.i64());
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(generation).i64(floor);
        }
    }

    private final MachineMemory machine;
    private final String name;
    private final Path ownedFile;
    private final boolean placed;
    private final boolean matches;
    private Count count;
    private boolean kept;

    /**
     * A journal that is being created has no {@code stored} generation. One that is not {@code placed} would not be told
     * of another that stood in for it, so it keeps no count.
     */
    JournalCount(MachineMemory machine, long journal, boolean placed, Path ownedFile, OptionalLong stored)
            throws IOException {
        this.machine = machine;
        name = nameOf(journal);
        this.placed = placed;
        this.ownedFile = ownedFile;
        Optional<Count> noted = machine.recall(name, ownedFile, Count::read);
        long generation = stored.orElse(0);
        // A kill between the two writes leaves the database one ahead, and nothing of that generation has been sent.
        matches = noted.map(last -> placed && (generation == last.generation() || generation == last.generation() + 1))
                .orElse(stored.isEmpty());
        count = new Count(
                matches ? generation : new SecureRandom().nextLong(),
                noted.map(Count::floor).orElse(0L));
        kept = placed && machine.note(name, ownedFile, count);
    }

    /** Makes a journal's count match none of its copies. The note stays, so that no other user can take its name. */
    static void end(MachineMemory machine, long journal, Path ownedFile) throws IOException {
        Optional<Count> noted = machine.recall(nameOf(journal), ownedFile, Count::read);
        if (noted.isPresent()) {
            var _ = machine.note(
                    nameOf(journal),
                    ownedFile,
                    new Count(new SecureRandom().nextLong(), noted.get().floor()));
        }
    }

    private static String nameOf(long journal) {
        return "journal-%016x".formatted(journal);
    }

    /** Whether the journal was opened at the generation that the machine remembered. */
    boolean matches() {
        return matches;
    }

    /** Says what is wrong, if the machine could not keep the count. */
    synchronized Optional<String> problem() {
        return kept
                ? Optional.empty()
                : Optional.of(
                        "It cannot keep its count in %s, so every opening counts as a restore. That folder must be writable and have room, and no other user may have taken the count's name"
                                .formatted(machine.folder()));
    }

    synchronized long generation() {
        return count.generation();
    }

    synchronized long floor() {
        return count.floor();
    }

    synchronized void advance() throws IOException {
        note(new Count(count.generation() + 1, count.floor()));
    }

    synchronized void raiseFloor(long height) throws IOException {
        if (height > count.floor()) {
            note(new Count(count.generation(), height));
        }
    }

    private void note(Count next) throws IOException {
        kept = placed && machine.note(name, ownedFile, next);
        count = next;
    }
}
