package granary.cli.folder;

import granary.cli.terminal.AtomicFile;
import granary.client.journal.MachineMemory;
import granary.client.journal.NeverPaidFile;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.HashDomain;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/**
 * Stores the highest height that commands in one folder have seen, so that their reads are monotonic. The floor only
 * rises, however many commands run at once. A restore takes its file back, so it is in the machine's memory too. A file
 * of which the machine knows nothing may be a copy, and is in doubt until a later seal has been seen.
 *
 * @param isNew whether the lack of the file shows that nothing has been seen
 */
public record RememberedFloor(Path dir, MachineMemory machine, boolean isNew) {
    private static final long CERTAIN = 0;

    private record Floor(long height, long doubtedMillis) implements Encodable {
        static Floor read(LayoutReader in) {
            return new Floor(in.i64(), in.i64());
        }

        Floor atLeast(long other) {
            return new Floor(Math.max(height, other), doubtedMillis);
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(height).i64(doubtedMillis);
        }
    }

    RememberedFloor(Path dir) {
        this(dir, MachineMemory.LOCAL, false);
    }

    public static RememberedFloor of(LedgerAccess ledger) {
        return new RememberedFloor(
                ledger.dir(), MachineMemory.LOCAL, new NeverPaidFile(ledger.dir()).vouchesFor(NeverPaidFile.Use.FLOOR));
    }

    public long height() {
        return current().height();
    }

    /** The floor is on disk when this returns. It must be called before anything of that height is shown. */
    public void raise(long height) {
        var _ = update(floor -> floor.atLeast(height));
    }

    /** Returns a time by which all that the floor may have forgotten had been shown, if it may have. */
    OptionalLong doubtedMillis() {
        long millis = current().doubtedMillis() == CERTAIN
                ? CERTAIN
                : update(floor -> floor).doubtedMillis();
        return millis == CERTAIN ? OptionalLong.empty() : OptionalLong.of(millis);
    }

    /** Ends the doubt, by the height of a seal that was made after it began. */
    void secure(long height) {
        var _ = update(floor -> new Floor(floor.height(), CERTAIN).atLeast(height));
    }

    private Floor update(UnaryOperator<Floor> change) {
        // A file lock keeps out other processes, but not other threads.
        synchronized (RememberedFloor.class) {
            Floor next = change.apply(current());
            try (var lockFile = FileChannel.open(
                            dir.resolve("floor.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = lockFile.lock()) {
                next = change.apply(current());
                var _ = machine.note(name(), dir, next);
                if (isNew) {
                    new NeverPaidFile(dir, machine).spendOn(NeverPaidFile.Use.FLOOR);
                }
                if (next.height() > onFile().orElse(0)) {
                    AtomicFile.write(dir.resolve("floor"), next.height() + "\n");
                }
                return next;
            } catch (IOException e) {
                throw new SetupException("cannot remember height " + next.height() + " in " + dir + ": " + e, e);
            }
        }
    }

    /** The file is read first, since it is written last. */
    private Floor current() {
        OptionalLong onFile = onFile();
        Optional<Floor> noted = machine.recall(name(), dir, Floor::read);
        return noted.orElseGet(() -> new Floor(0, onFile.isEmpty() && isNew ? CERTAIN : System.currentTimeMillis()))
                .atLeast(onFile.orElse(0));
    }

    private OptionalLong onFile() {
        Path file = dir.resolve("floor");
        try {
            return OptionalLong.of(Long.parseLong(Files.readString(file).strip()));
        } catch (NoSuchFileException nothingSeenYet) {
            return OptionalLong.empty();
        } catch (IOException | NumberFormatException e) {
            throw new SetupException("cannot read the highest height seen from " + file + ": " + e, e);
        }
    }

    /** Another network may be made in the same place, and its heights begin again. */
    private String name() {
        Path genesis = dir.resolve("genesis.json");
        try {
            String place = dir.toRealPath().toString();
            byte[] network = Files.exists(genesis) ? Files.readAllBytes(genesis) : new byte[0];
            return "floor-%016x"
                    .formatted(HashDomain.LEAF
                            .hash(out -> out.text(place).sized(network).i64(machine.boot()))
                            .word0());
        } catch (IOException e) {
            throw SetupException.unreadable(genesis, e);
        }
    }
}
