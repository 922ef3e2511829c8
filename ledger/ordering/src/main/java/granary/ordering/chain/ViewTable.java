package granary.ordering.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A table with a few entries for each view, of which only the highest views stay in memory. Only a finalization prunes
 * it, so it can grow without bound. While blocks keep becoming final all of it fits, and the disk is never read.
 */
public final class ViewTable<T extends Encodable> {
    /** How a value is filed: under its view, and then under a name that tells it from the view's other values. */
    public record Filing<T>(
            OrderingTable table,
            Function<LayoutReader, T> read,
            ToLongFunction<T> viewOf,
            Function<T, Encodable> nameOf) {
        byte[] keyOf(T value) {
            return table.key(viewOf.applyAsLong(value), nameOf.apply(value));
        }
    }

    private final Disk disk;
    private final Filing<T> filing;
    private final OrderingTable table;
    private final int capacity;
    private final Predicate<Disk.Entry> obsolete;

    /** The keys of the obsolete entries that were met on opening, until the next pruning deletes them. */
    private final List<byte[]> dropped = new ArrayList<>();

    /** Every value from {@link #lowestInMemory} up. */
    private final NavigableMap<Long, List<T>> byView = new TreeMap<>();

    /** The values that the disk need not show yet. */
    private final List<T> unwritten = new ArrayList<>();

    private long lowestInMemory;
    private int valuesInMemory;

    public ViewTable(Disk disk, Filing<T> filing, int capacity) {
        this(disk, filing, capacity, _ -> false);
    }

    /** Opens the table as if the obsolete entries were not there. They are never decoded. */
    ViewTable(Disk disk, Filing<T> filing, int capacity, Predicate<Disk.Entry> obsolete) {
        this.disk = disk;
        this.obsolete = obsolete;
        this.filing = filing;
        this.capacity = capacity;
        table = filing.table();
        Predicate<Disk.Entry> drop =
                entry -> obsolete.test(entry) && dropped.add(entry.key().array());
        long view = highestOnDiskBelow(Long.MAX_VALUE, drop);
        while (view >= 0 && valuesInMemory < capacity) {
            onDiskIn(view, drop).forEach(this::keep);
            view = highestOnDiskBelow(view, drop);
        }
        lowestInMemory = view + 1;
    }

    /**
     * Adds a new value to the table and to the writes.
     *
     * @param evicted is told of each value that is no longer in memory, which may be this one
     * @return what to run once the disk has taken the writes
     */
    public Runnable put(T value, Writes writes, Consumer<T> evicted) {
        writes.put(filing.keyOf(value), value.encode());
        unwritten.add(value);
        if (viewOf(value) < lowestInMemory) {
            evicted.accept(value);
        } else {
            keep(value);
        }
        while (valuesInMemory > capacity && byView.size() > 1) {
            Map.Entry<Long, List<T>> lowest = byView.pollFirstEntry();
            lowestInMemory = lowest.getKey() + 1;
            valuesInMemory -= lowest.getValue().size();
            lowest.getValue().forEach(evicted);
        }
        return () -> unwritten.remove(value);
    }

    public List<T> in(long view) {
        if (view >= lowestInMemory || view < 0) {
            return byView.getOrDefault(view, List.of());
        }
        return Stream.concat(
                        onDiskIn(view, obsolete).stream(), unwritten.stream().filter(value -> viewOf(value) == view))
                .distinct()
                .toList();
    }

    /** Returns the values from this view up, as far as they are in memory. */
    public Stream<T> recentFrom(long view) {
        return byView.tailMap(view, true).values().stream().flatMap(List::stream);
    }

    /** Returns the values from this view down, and those of one view in the given order. They are read as they are taken. */
    Stream<T> downFrom(long view, Comparator<T> order) {
        return LongStream.iterate(highestThrough(view), next -> next >= 0, last -> highestThrough(last - 1))
                .boxed()
                .flatMap(next -> in(next).stream().sorted(order));
    }

    /** Whether some values may be on disk alone. */
    boolean hasOlder() {
        return lowestInMemory > 0;
    }

    /** Deletes the settled values among those in memory. */
    public void deleteRecent(Predicate<T> settled, Writes writes) {
        dropped.forEach(writes::delete);
        dropped.clear();
        for (T value : recentFrom(0).filter(settled).toList()) {
            writes.delete(filing.keyOf(value));
            byView.computeIfPresent(viewOf(value), (_, values) -> {
                values.remove(value);
                return values.isEmpty() ? null : values;
            });
            valuesInMemory--;
        }
    }

    /** Deletes all the values that are on disk alone, if there are any and none is above this view, and says whether it did. */
    public boolean deleteOlderThrough(long view, Writes writes) {
        if (!hasOlder() || view < lowestInMemory - 1) {
            return false;
        }
        writes.deleteRange(table.key(), table.key(lowestInMemory));
        lowestInMemory = 0;
        return true;
    }

    /** Like the next method, this returns -1 if no such view has a value. */
    private long highestThrough(long view) {
        Long recent = byView.floorKey(view);
        if (recent != null || view < 0 || !hasOlder()) {
            return recent == null ? -1 : recent;
        }
        long untilView = Math.min(view, lowestInMemory - 1) + 1;
        return unwritten.stream()
                .mapToLong(this::viewOf)
                .filter(other -> other < untilView)
                .reduce(highestOnDiskBelow(untilView, obsolete), Math::max);
    }

    private long highestOnDiskBelow(long view, Predicate<Disk.Entry> skip) {
        Disk.Entry entry = disk.last(table.key(), table.key(view));
        while (entry != null && skip.test(entry)) {
            entry = disk.last(table.key(), entry.key().array());
        }
        return entry == null ? -1 : viewOf(decode(entry));
    }

    private List<T> onDiskIn(long view, Predicate<Disk.Entry> skip) {
        return disk.scan(table.key(view), table.key(view + 1), Integer.MAX_VALUE).stream()
                .filter(skip.negate())
                .map(this::decode)
                .toList();
    }

    private T decode(Disk.Entry entry) {
        T value = entry.decode(filing.read());
        if (!Arrays.equals(entry.key().array(), filing.keyOf(value))) {
            throw new UnreadableDataException("an entry of " + table + " is not filed under its own key");
        }
        return value;
    }

    private void keep(T value) {
        byView.computeIfAbsent(viewOf(value), _ -> new ArrayList<>()).add(value);
        valuesInMemory++;
    }

    private long viewOf(T value) {
        return filing.viewOf().applyAsLong(value);
    }
}
