package granary.protocol.rows;

import static java.util.Objects.requireNonNull;

import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.volume.FileFloors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one layout, from the database and then from the listed files. That order finds a row which is being moved.
 * Tasks share it: its cache affects no answer, and it only collects the names of the files in which reads meet damage.
 */
final class FiledRows {
    /** The frames of each kind of file that stay in memory, since neighbouring rows are mostly read together. */
    private static final int CACHED_FRAMES = 8;

    private record Cached(long number, RowFrame frame) {}

    private final Disk database;
    private final RowLayout layout;
    private final FileFloors floors;
    private final NavigableSet<Long> suspects = new ConcurrentSkipListSet<>();
    private volatile AtomicReference<List<Cached>> cache = new AtomicReference<>(List.of());
    private volatile long closedBelow;

    FiledRows(Disk database, RowLayout layout, FileFloors floors) {
        this.floors = floors;
        this.database = database;
        this.layout = layout;
    }

    /** From now on, damage to the database's rows of lower files costs only those rows. */
    void closeBelow(long number) {
        closedBelow = number;
    }

    /** Returns this key, or the first in its table that is not closed, whichever is higher. */
    byte[] firstOpenKeyFrom(byte[] key) {
        long open = closedBelow;
        return layout.numberOf(key) < open ? layout.firstKey(Byte.toUnsignedInt(key[0]), open) : key;
    }

    /**
     * Whether there is damage among the next so many rows of the closed files that have yet to be written. Filing finds those by
     * their first table. It never comes back to the rows that a written file has left in the database.
     */
    boolean hasUnfiledDamageFrom(byte[] key, int rows) {
        int table = Byte.toUnsignedInt(key[0]);
        int firstTable = layout.tables().getFirst();
        long from = layout.numberOf(key);
        long open = closedBelow;
        try {
            for (long next = from, left = rows; next < open && left > 0; next++) {
                List<Disk.Entry> unfiled =
                        database.scan(layout.firstKey(firstTable, next), layout.firstKey(firstTable, open), 1);
                if (unfiled.isEmpty()) {
                    break;
                }
                next = layout.numberOf(unfiled.getFirst().key().array());
                left -= database.scan(
                                next == from ? key : layout.firstKey(table, next),
                                layout.firstKey(table, next + 1),
                                rows)
                        .size();
            }
            return false;
        } catch (DiskDamagedException _) {
            return true;
        }
    }

    /** A task that is still reading the old file adds its frame to the old cache. */
    void onReplaced() {
        cache = new AtomicReference<>(List.of());
    }

    List<Name> takeSuspects() {
        return Stream.generate(suspects::pollFirst)
                .takeWhile(Objects::nonNull)
                .map(layout::nameOf)
                .toList();
    }

    byte @Nullable [] get(byte[] key, boolean lossIsAbsence) {
        try {
            byte[] value = database.get(key);
            if (value != null) {
                return value;
            }
        } catch (DiskDamagedException e) {
            onDatabaseDamage(e, key, lossIsAbsence);
        }
        long number = layout.numberOf(key);
        byte[] filed = FileCatalogue.FILED.has(database, layout.nameOf(number))
                ? frameAt(number, key, lossIsAbsence).get(key)
                : null;
        requireUnpruned(number, lossIsAbsence);
        return filed;
    }

    List<Disk.Entry> scan(byte[] from, byte[] until, int limit, boolean lossIsAbsence) {
        List<Disk.Entry> unfiled = List.of();
        try {
            unfiled = database.scan(from, until, limit);
        } catch (DiskDamagedException e) {
            onDatabaseDamage(e, from, lossIsAbsence);
        }
        byte[] end =
                limit > 0 && unfiled.size() == limit ? unfiled.getLast().key().array() : until;
        List<Disk.Entry> filed =
                Arrays.compareUnsigned(from, end) < 0 ? scanFiles(from, end, limit, lossIsAbsence) : List.of();
        requireUnpruned(layout.numberOf(from), lossIsAbsence);
        return merge(filed, unfiled, limit);
    }

    /** This follows the read, since a floor rises before the rows below it go. */
    private void requireUnpruned(long number, boolean lossIsAbsence) {
        if (!lossIsAbsence && !layout.readsLossAsAbsence() && floors.isDeleted(layout.nameOf(number))) {
            throw new PrunedRowsException(layout.nameOf(number));
        }
    }

    /** Where both have a key, the database's row counts. */
    static List<Disk.Entry> merge(List<Disk.Entry> filed, List<Disk.Entry> unfiled, int limit) {
        if (filed.isEmpty() || unfiled.isEmpty()) {
            return filed.isEmpty() ? unfiled : filed;
        }
        var byKey = new TreeMap<byte[], Disk.Entry>(Arrays::compareUnsigned);
        Stream.concat(filed.stream(), unfiled.stream())
                .forEach(row -> byKey.put(row.key().array(), row));
        return byKey.values().stream().limit(limit).toList();
    }

    private List<Disk.Entry> scanFiles(byte[] from, byte[] until, int limit, boolean lossIsAbsence) {
        var found = new ArrayList<Disk.Entry>();
        long end = until[0] == from[0] ? layout.numberOf(until) + 1 : Long.MAX_VALUE;
        for (long next = layout.numberOf(from); next < end && found.size() < limit; ) {
            List<Name> listed = FileCatalogue.FILED.between(database, layout.kind(), next, end, 1);
            if (listed.isEmpty()) {
                break;
            }
            long number = listed.getFirst().number();
            found.addAll(RowFrame.scan(key -> frameAt(number, key, lossIsAbsence), from, until, limit - found.size()));
            next = number + 1;
        }
        return found;
    }

    private RowFrame frameAt(long number, byte[] key, boolean lossIsAbsence) {
        AtomicReference<List<Cached>> shared = cache;
        List<Cached> known = requireNonNull(shared.get());
        for (Cached cached : known) {
            if (cached.number == number && cached.frame.covers(key)) {
                return cached.frame;
            }
        }
        try (RowFile file = RowFile.listedIn(database, layout, number)) {
            RowFrame frame = file.frameAt(key);
            if (frame.isSound()) {
                shared.set(Stream.concat(Stream.of(new Cached(number, frame)), known.stream())
                        .limit(CACHED_FRAMES)
                        .toList());
            } else {
                onLoss(number, lossIsAbsence, null);
            }
            return frame;
        }
    }

    private void onDatabaseDamage(DiskDamagedException damage, byte[] key, boolean lossIsAbsence) {
        if (layout.numberOf(key) >= closedBelow) {
            throw damage;
        }
        onLoss(layout.numberOf(key), lossIsAbsence, damage);
    }

    private void onLoss(long number, boolean lossIsAbsence, @Nullable DiskDamagedException inDatabase) {
        requireUnpruned(number, lossIsAbsence);
        suspects.add(number);
        if (!lossIsAbsence && !layout.readsLossAsAbsence()) {
            throw new LostRowsException(layout.nameOf(number), inDatabase);
        }
    }
}
