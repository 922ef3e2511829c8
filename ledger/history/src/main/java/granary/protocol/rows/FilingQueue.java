package granary.protocol.rows;

import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import granary.protocol.rows.FilingJob.Purpose;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Chooses the next file of one kind to work on: a damaged one, then one that the layer wants, then rows in the database. */
final class FilingQueue {
    /** How many damaged files are considered at a time. */
    private static final int MAX_CONSIDERED = 1024;

    private final Host host;
    private final TieredDisk disk;
    private final ClosedRows kind;
    private final RowLayout layout;
    private final NavigableSet<Long> damaged;

    /** Until when each file that could not be finished is left alone. */
    private final Map<Long, Long> resting = new TreeMap<>();

    /** How long each file that has yet to be finished was last left alone. */
    private final Map<Long, Long> lastRestMillis = new TreeMap<>();

    private long nextNumber;
    private long lastWanted = -1;

    FilingQueue(Host host, TieredDisk disk, ClosedRows kind, DamagedFiles damagedFiles) {
        this.host = host;
        this.disk = disk;
        this.kind = kind;
        layout = kind.layout();
        damagedFiles.watch(layout.kind());
        damaged = damagedFiles.numbersOf(layout.kind());
    }

    void rest(long number, long millis) {
        resting.put(number, host.clock().steadyMillis() + millis);
    }

    /** Rests the file twice as long as last time, within these limits. */
    void backOff(long number, long leastMillis, long mostMillis) {
        long millis = Math.max(leastMillis, Math.min(2 * lastRestMillis.getOrDefault(number, 0L), mostMillis));
        lastRestMillis.put(number, millis);
        rest(number, millis);
    }

    void onFiled(long number) {
        lastRestMillis.remove(number);
    }

    /** Returns the lowest of the consecutive damaged files that end with this one. */
    long damagedFrom(long number) {
        long lowest = number;
        while (damaged.contains(lowest - 1) && kind.holds(lowest - 1)) {
            lowest--;
        }
        return lowest;
    }

    void next(Consumer<Optional<FilingJob>> chosen) {
        resting.values().removeIf(untilMillis -> untilMillis <= host.clock().steadyMillis());
        Optional<FilingJob> urgent = repair().or(this::adoption);
        if (urgent.isPresent() || !kind.hasClosedRows()) {
            chosen.accept(urgent);
        } else {
            search(chosen);
        }
    }

    /** Chooses again, after a file has proven not to be due. */
    void passOver(long number, Consumer<Optional<FilingJob>> chosen) {
        nextNumber = kind.nextIfNotDue(number).orElse(0);
        if (nextNumber == 0) {
            chosen.accept(Optional.empty());
        } else {
            search(chosen);
        }
    }

    /** Gaps are filled from the top down, so the highest files are the first to be complete again. */
    private Optional<FilingJob> repair() {
        return damaged.descendingSet().stream()
                .limit(MAX_CONSIDERED)
                .filter(this::isWorkable)
                .findFirst()
                .map(number -> new FilingJob(disk, kind, number, Purpose.REPAIR));
    }

    private Optional<FilingJob> adoption() {
        long before = lastWanted;
        lastWanted = kind.wantedFile().orElse(-1);
        return lastWanted < 0
                        || lastWanted == before
                        || disk.floors().isDeleted(layout.nameOf(lastWanted))
                        || damaged.contains(lastWanted)
                ? Optional.empty()
                : Optional.of(new FilingJob(disk, kind, lastWanted, Purpose.ADOPT));
    }

    private void search(Consumer<Optional<FilingJob>> chosen) {
        long from = nextNumber;
        long closedBelow = kind.closedBelow();
        host.workers().runInBackground(() -> firstInDatabase(from, closedBelow), found -> {
            nextNumber = found.orElse(-1) + 1;
            if (found.isEmpty()) {
                chosen.accept(Optional.empty());
            } else if (isWorkable(found.getAsLong()) && !damaged.contains(found.getAsLong())) {
                chosen.accept(Optional.of(new FilingJob(disk, kind, found.getAsLong(), Purpose.FILE)));
            } else if (found.getAsLong() >= closedBelow && closedBelow > 0) {
                nextNumber = 0;
                chosen.accept(Optional.empty());
            } else {
                search(chosen);
            }
        });
    }

    private boolean isWorkable(long number) {
        return !resting.containsKey(number) && !disk.floors().isDeleted(layout.nameOf(number)) && kind.holds(number);
    }

    /** Runs as a task. Damage hides its key, so it is then looked for in one closed file after another. */
    private OptionalLong firstInDatabase(long from, long closedBelow) {
        int table = layout.tables().getFirst();
        try {
            return disk.database().scan(layout.firstKey(table, from), new byte[] {(byte) (table + 1)}, 1).stream()
                    .mapToLong(row -> layout.numberOf(row.key().array()))
                    .findFirst();
        } catch (DiskDamagedException e) {
            return OptionalLong.of(LongStream.range(from, closedBelow)
                    .filter(number -> beginsWithDamage(table, number))
                    .findFirst()
                    .orElseThrow(() -> e));
        }
    }

    private boolean beginsWithDamage(int table, long number) {
        try {
            var _ = disk.database().scan(layout.firstKey(table, number), layout.firstKey(table, number + 1), 1);
            return false;
        } catch (DiskDamagedException e) {
            return true;
        }
    }
}
