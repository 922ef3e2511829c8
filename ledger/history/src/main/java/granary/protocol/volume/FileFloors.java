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
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * For each kind of file, the number below which the node has deleted them. Raising a floor is the one way to delete a listed file, and
 * takes effect with one synced row. Whatever a crash leaves below a floor, or brings back, is deleted at the next start.
 *
 * <p>A kind's numbers may form several <b>series</b>, as those of the key logs do. Each is named by its first file, and has its own floor.
 * A database that is lost or restored has lower floors, and its node fetches the files again.
 */
public final class FileFloors {
    /** The files that one task deletes. */
    private static final int FILES_PER_TASK = 1000;

    private static final byte TAG = 0x25;

    private final Disk disk;

    /** The floor of each series. Tasks read these. */
    private final NavigableMap<Name, Long> floors = new ConcurrentSkipListMap<>();

    public FileFloors(Disk disk) {
        this.disk = disk;
        for (Disk.Entry row : disk.scan(new byte[] {0, TAG}, new byte[] {0, TAG + 1}, Integer.MAX_VALUE)) {
            Map.Entry<Name, Long> floor = row.decode(in -> Map.entry(new Name(in.text(), in.i64()), in.i64()));
            floors.put(floor.getKey(), floor.getValue());
        }
    }

    /** Finishes the deletions of earlier incarnations, whose last floor may not have been synced. */
    public void start(Host host) {
        if (!floors.isEmpty()) {
            var found = new TreeMap<>(floors);
            disk.sync(new Writes(), () -> found.forEach((series, floor) -> deleteBelow(host, series, floor)));
        }
    }

    /** Deletes every file of the series that has a lower number. The writes take effect with that. No floor falls by this. */
    public void raise(Host host, Name series, long lowestKept, Writes writes, Runnable synced) {
        long floor = floors.merge(series, lowestKept, Math::max);
        writes.put(
                keyOf(series),
                new LayoutWriter()
                        .text(series.kind())
                        .i64(series.number())
                        .i64(floor)
                        .toArray());
        disk.sync(writes, () -> {
            synced.run();
            deleteBelow(host, series, floor);
        });
    }

    /** Forgets every floor, so that the deleted files can be made again. They must be on no list. */
    public void clear() {
        var writes = new Writes();
        floors.keySet().forEach(series -> writes.delete(keyOf(series)));
        floors.clear();
        disk.write(writes, () -> {});
    }

    public boolean isEmpty() {
        return floors.isEmpty();
    }

    public boolean isDeleted(Name name) {
        return name.number() < floorOver(name);
    }

    /** Returns the number below which this name's series has been deleted, or any lower one if nothing of it has. */
    public long floorOver(Name name) {
        Map.Entry<Name, Long> floor = floors.floorEntry(name);
        return floor != null && floor.getKey().kind().equals(name.kind()) ? floor.getValue() : 0;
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
                    after = new Name(reached.kind(), Math.max(reached.number(), floorOver(reached) - 1));
                }
                return kept;
            }

            @Override
            public boolean isOwn(Name name, ImmutableFiles.Reader file) {
                return listed.isOwn(name, file);
            }
        };
    }

    private static byte[] keyOf(Name series) {
        return new LayoutWriter()
                .u8(0)
                .u8(TAG)
                .text(series.kind())
                .i64(series.number())
                .toArray();
    }

    private void deleteBelow(Host host, Name series, long floor) {
        host.workers()
                .runInBackground(
                        () -> disk.files().numbers(series.kind(), series.number(), floor),
                        left -> delete(host, series.kind(), left));
    }

    private void delete(Host host, String kind, List<Long> numbers) {
        if (!numbers.isEmpty()) {
            int count = Math.min(numbers.size(), FILES_PER_TASK);
            host.workers()
                    .runInBackground(
                            () -> {
                                numbers.subList(0, count).stream()
                                        .map(number -> new Name(kind, number))
                                        .filter(this::isDeleted)
                                        .forEach(disk.files()::delete);
                                return numbers.subList(count, numbers.size());
                            },
                            left -> delete(host, kind, left));
        }
    }
}
