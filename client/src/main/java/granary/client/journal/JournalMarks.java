package granary.client.journal;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Tells the journal that was last written from any copy of it, by two small files beside its database. The database
 * names one of them by its random content and its change time, which no copy of a file can reproduce. Each signing
 * makes the database name the other file, and then rewrites the first. So an older database names a file that has
 * changed, and a copied folder has files that are too new. The file that the database names is never written, so a kill
 * or a power cut at any moment leaves the two in agreement.
 *
 * <p>A snapshot of the disk keeps change times, so the database also names the machine's boot, and the generation
 * that the {@link JournalCount} has reached. A journal that was last written in another boot may be on a snapshot.
 */
final class JournalMarks {
    private static final SecureRandom RANDOM = new SecureRandom();

    private record Mark(int slot, long content, long changedNanos) implements Encodable {
        static Mark read(LayoutReader in) {
            return new Mark(in.u8(), in.i64(), in.i64());
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(slot).i64(content).i64(changedNanos);
        }
    }

    private record Stamp(Mark mark, long boot, long generation) implements Encodable {
        static Stamp read(LayoutReader in) {
            return new Stamp(Mark.read(in), in.i64(), in.i64());
        }

        @Override
        public void write(LayoutWriter out) {
            out.put(mark).i64(boot).i64(generation);
        }
    }

    private final Path folder;
    private final JournalDisk disk;
    private final MachineMemory machine;
    private final JournalCount count;
    private final boolean vouched;
    private final Queue<Writes> waiting = new ConcurrentLinkedQueue<>();
    private Mark spare;

    /** Within one boot, a journal has the same {@code name} as all its copies. */
    JournalMarks(Path folder, JournalDisk disk, MachineMemory machine, long name, JournalPlace place, Hash network) {
        this.folder = folder;
        this.disk = disk;
        this.machine = machine;
        Optional<Stamp> named = Optional.ofNullable(
                        disk.get(JournalTable.MARK.key().toArray()))
                .map(bytes -> UnreadableDataException.decodeStored(bytes, Stamp::read));
        try {
            spare = rewrite(named.map(stamp -> 1 - stamp.mark().slot()).orElse(0));
            count = new JournalCount(
                    machine,
                    name,
                    place.takeFor(name, network, machine, file(spare.slot())),
                    file(spare.slot()),
                    named.stream().mapToLong(Stamp::generation).findAny());
            vouched = count.matches() && (named.isEmpty() || isCurrent(named.get()));
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** Whether the journal was opened as it was last left. One that is being created has nothing to forget. */
    boolean vouched() {
        return vouched;
    }

    JournalCount count() {
        return count;
    }

    /** Returns once no snapshot of the disk can take the floor below this height unnoticed. */
    void raiseFloor(long height) {
        try {
            count.raiseFloor(height);
        } catch (IOException e) {
            DiskFailedException failure = failure(e);
            disk.fail(failure);
            throw failure;
        }
    }

    /** Returns once the writes are durable, and no database without them can pass. Callers that wait share the syncs. */
    void sync(Writes writes) {
        waiting.add(writes);
        synchronized (this) {
            disk.requireOpen();
            try {
                syncWaiting();
            } catch (IOException | RuntimeException e) {
                // Other callers' writes may be among these, and a retry would find what has no mark yet.
                DiskFailedException failure = failure(e);
                disk.fail(failure);
                throw failure;
            }
        }
    }

    private void syncWaiting() throws IOException {
        if (waiting.isEmpty()) {
            return;
        }
        var all = new Writes();
        for (Writes next = waiting.poll(); next != null; next = waiting.poll()) {
            all.append(next);
        }
        disk.sync(all.put(
                JournalTable.MARK.key().toArray(), new Stamp(spare, machine.boot(), count.generation() + 1).encode()));
        spare = rewrite(1 - spare.slot());
        count.advance();
    }

    private boolean isCurrent(Stamp stamp) throws IOException {
        return stamp.boot() == machine.boot() && isOnFile(stamp.mark());
    }

    private boolean isOnFile(Mark mark) throws IOException {
        try {
            byte[] content = Files.readAllBytes(file(mark.slot()));
            return content.length == Long.BYTES
                    && mark.equals(new Mark(
                            mark.slot(), LayoutReader.decode(content, LayoutReader::i64), changedNanos(mark.slot())));
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** A channel is not used, because an interrupt would close it. */
    private Mark rewrite(int slot) throws IOException {
        long content = RANDOM.nextLong();
        try (var file = new RandomAccessFile(file(slot).toFile(), "rw")) {
            boolean fresh = file.length() != Long.BYTES;
            if (fresh) {
                file.setLength(0);
                Folders.sync(folder);
            }
            file.write(new LayoutWriter().i64(content).toArray());
            file.getFD().sync();
        }
        return new Mark(slot, content, changedNanos(slot));
    }

    private long changedNanos(int slot) throws IOException {
        return ((FileTime) Files.getAttribute(file(slot), "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }

    private Path file(int slot) {
        return folder.resolve("mark-" + slot);
    }

    private DiskFailedException failure(Exception cause) {
        return cause instanceof DiskFailedException failed
                ? failed
                : new DiskFailedException("cannot keep the journal's marks in " + folder + ": " + cause, cause);
    }
}
