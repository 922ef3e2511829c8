package granary.protocol.volume;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * For each kind of file, the number below which the node has deleted them. Raising a floor is the one way to delete a listed file, and
 * takes effect with one synced row. Whatever a crash leaves below a floor, or brings back, is deleted at the next start.
 *
 * <p>The files stay in their catalogue, so a reader that knows nothing of floors finds rows lost, and never absent. A database that is
 * lost or restored has lower floors, and its node fetches the files again.
 */
public final class FileFloors {
    /** The files that one task deletes. */
    private static final int FILES_PER_TASK = 1000;

    private static final byte TAG = 0x25;

    private final Disk disk;

    /** Tasks read these. */
    private final Map<String, Long> floors = new ConcurrentSkipListMap<>();

    public FileFloors(Disk disk) {
        this.disk = disk;
        for (Disk.Entry row : disk.scan(new byte[] {0, TAG}, new byte[] {0, TAG + 1}, Integer.MAX_VALUE)) {
            Name floor = row.decode(in -> new Name(in.text(), in.i64()));
            floors.put(floor.kind(), floor.number());
        }
    }

    /** Finishes the deletions of earlier incarnations, whose last floor may not have been synced. */
    public void start(Host host) {
        if (!floors.isEmpty()) {
            var found = new TreeMap<>(floors);
            disk.sync(new Writes(), () -> found.forEach((kind, floor) -> deleteBelow(host, kind, floor)));
        }
    }

    /** Deletes every file of this name's kind that has a lower number. The writes take effect with that. A floor never falls. */
    public void raiseTo(Host host, Name lowestKept, Writes writes) {
        String kind = lowestKept.kind();
        long floor = floors.merge(kind, lowestKept.number(), Math::max);
        writes.put(
                new LayoutWriter().u8(0).u8(TAG).text(kind).toArray(),
                new LayoutWriter().text(kind).i64(floor).toArray());
        disk.sync(writes, () -> deleteBelow(host, kind, floor));
    }

    public boolean isDeleted(Name name) {
        return name.number() < floorOf(name.kind());
    }

    /** Returns the list without the files that have been deleted. */
    public ClosedFiles keptOf(ClosedFiles listed) {
        return new ClosedFiles() {
            @Override
            public List<Name> after(@Nullable Name last, int limit) {
                var kept = new ArrayList<Name>();
                for (Name after = last; kept.size() < limit; ) {
                    List<Name> names = listed.after(after, limit - kept.size());
                    if (names.isEmpty()) {
                        break;
                    }
                    names.stream().filter(name -> !isDeleted(name)).forEach(kept::add);
                    Name reached = names.getLast();
                    after = new Name(reached.kind(), Math.max(reached.number(), floorOf(reached.kind()) - 1));
                }
                return kept;
            }

            @Override
            public boolean isOwn(Name name, ImmutableFiles.Reader file) {
                return listed.isOwn(name, file);
            }
        };
    }

    private long floorOf(String kind) {
        return floors.getOrDefault(kind, 0L);
    }

    private void deleteBelow(Host host, String kind, long floor) {
        host.workers().runInBackground(() -> disk.files().numbers(kind, 0, floor), left -> delete(host, kind, left));
    }

    private void delete(Host host, String kind, List<Long> numbers) {
        if (!numbers.isEmpty()) {
            int count = Math.min(numbers.size(), FILES_PER_TASK);
            host.workers()
                    .runInBackground(
                            () -> {
                                numbers.subList(0, count)
                                        .forEach(number -> disk.files().delete(new Name(kind, number)));
                                return numbers.subList(count, numbers.size());
                            },
                            left -> delete(host, kind, left));
        }
    }
}
