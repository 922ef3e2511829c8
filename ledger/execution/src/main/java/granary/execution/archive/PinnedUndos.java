package granary.execution.archive;

import granary.execution.ledger.register.LeafPatches;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Stores the undo patches of the heights that peers are downloading, by pin and page. They are written in numbered
 * runs and never synced, since no pin outlives the process.
 */
public final class PinnedUndos {
    private final Disk disk;
    private long nextPin;

    PinnedUndos(Disk disk) {
        this.disk = disk;
        byte[] from = ArchiveTable.PINNED_UNDO.key(0);
        byte[] until = ArchiveTable.PINNED_UNDO.key(Long.MAX_VALUE);
        if (!disk.scan(from, until, 1).isEmpty()) {
            disk.write(new Writes().deleteRange(from, until), () -> {});
        }
    }

    /** Returns a number above that of every earlier pin of this process. */
    public long newPin() {
        return nextPin++;
    }

    /** Runs as a task. The pin's own key marks that its runs have not been deleted. */
    public static Writes encode(long pin, int run, SortedMap<Integer, List<LeafPatches>> byPage) {
        var writes = new Writes().put(ArchiveTable.PINNED_UNDO.key(pin), new byte[1]);
        byPage.forEach((page, patches) ->
                writes.put(ArchiveTable.PINNED_UNDO.key(pin, page, run), CheckpointDeltas.encode(patches)));
        return writes;
    }

    /** Runs as a task. Returns a page's patches in the first runs, earliest first, unless the pin has been deleted. */
    public static Optional<List<LeafPatches>> read(ArchiveReader reader, long pin, int page, int runs) {
        if (runs == 0) {
            return Optional.of(List.of());
        }
        List<Disk.Entry> stored = reader.disk()
                .scan(ArchiveTable.PINNED_UNDO.key(pin, page, 0), ArchiveTable.PINNED_UNDO.key(pin, page, runs), runs);
        return reader.disk().get(ArchiveTable.PINNED_UNDO.key(pin)) == null
                ? Optional.empty()
                : Optional.of(
                        stored.stream().flatMap(run -> decode(run).stream()).toList());
    }

    public void write(Writes run, Runnable written) {
        disk.write(run, written);
    }

    public void delete(long pin) {
        disk.write(
                new Writes().deleteRange(ArchiveTable.PINNED_UNDO.key(pin), ArchiveTable.PINNED_UNDO.key(pin + 1)),
                () -> {});
    }

    private static List<LeafPatches> decode(Disk.Entry run) {
        return UnreadableDataException.unlessMalformed(
                "a pinned height's patches do not hold together",
                () -> CheckpointDeltas.decode(run.value().array()));
    }
}
