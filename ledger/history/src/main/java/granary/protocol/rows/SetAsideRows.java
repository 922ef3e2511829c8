package granary.protocol.rows;

import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.TreeSet;

/**
 * Keeps the damaged files of a kind whose rows no peer has, and reads them again now and then. Rows that have become readable go back
 * into the database, and are filed from there. A kept file is deleted only once its successor has every row of it.
 */
final class SetAsideRows {
    /** How soon after a start or a repair the files that were set aside are read. The pause then doubles. */
    private static final long LEAST_PAUSE_MILLIS = 10_000;

    /** The longest such pause. A bad sector can hold up its disk for seconds. */
    private static final long MOST_PAUSE_MILLIS = 86_400_000;

    private record Survey(Writes listing, boolean hasAside) {}

    private final Host host;
    private final Disk database;
    private final RowLayout layout;
    private Clock.Timer timer = Clock.Timer.NONE;
    private long pauseMillis;
    private boolean isReading;

    SetAsideRows(Host host, Disk database, RowLayout layout) {
        this.host = host;
        this.database = database;
        this.layout = layout;
    }

    /** Runs as a task. */
    static void keep(ImmutableFiles files, Name name) {
        long from = name.aside(0).number();
        List<Long> earlier = files.numbers(name.aside(0).kind(), from, from + Name.COPIES - 1);
        files.setAside(name, earlier.isEmpty() ? 0 : Math.toIntExact(earlier.getLast() + 1 - from));
    }

    /** Lists the files that have outlived their database. Filing must wait for that, but no start does, since it takes longer with age. */
    void start(Runnable listed) {
        host.workers().runInBackground(this::survey, found -> {
            if (found.hasAside()) {
                readSoon();
            }
            if (found.listing().changes().isEmpty()) {
                listed.run();
            } else {
                database.write(found.listing(), listed);
            }
        });
    }

    /** Runs as a task. */
    private Survey survey() {
        var unlisted = new TreeSet<>(numbersOf(layout.kind()));
        FileCatalogue.FILED
                .between(database, layout.kind(), 0, Long.MAX_VALUE, Integer.MAX_VALUE)
                .forEach(name -> unlisted.remove(name.number()));
        var listing = new Writes();
        unlisted.forEach(number -> FileCatalogue.FILED.add(listing, layout.nameOf(number)));
        return new Survey(listing, !numbersOf(asideKind()).isEmpty());
    }

    void readSoon() {
        pauseMillis = LEAST_PAUSE_MILLIS;
        if (!isReading) {
            pause();
        }
    }

    private void pause() {
        isReading = false;
        timer.cancel();
        timer = host.clock().after(pauseMillis, () -> {
            isReading = true;
            pauseMillis = Math.min(2 * pauseMillis, MOST_PAUSE_MILLIS);
            String kind = asideKind();
            host.workers().runInBackground(() -> numbersOf(kind), numbers -> read(kind, numbers, 0));
        });
    }

    private String asideKind() {
        return layout.nameOf(0).aside(0).kind();
    }

    private List<Long> numbersOf(String kind) {
        return database.files().numbers(kind, 0, Long.MAX_VALUE);
    }

    private void read(String kind, List<Long> numbers, int index) {
        if (index == numbers.size()) {
            pause();
            return;
        }
        host.workers()
                .runInBackground(
                        () -> rowsOnlyIn(new Name(kind, numbers.get(index))),
                        rows -> database.write(rows, () -> read(kind, numbers, index + 1)));
    }

    /** Runs as a task. */
    private Writes rowsOnlyIn(Name aside) {
        ImmutableFiles files = database.files();
        var found = new Writes();
        boolean isSound = true;
        try (RowFile kept = RowFile.of(files.open(aside), layout.label());
                RowFile successor = RowFile.of(files.open(aside.original()), layout.label())) {
            for (byte[] next = {}; next != null; ) {
                RowFrame frame = kept.frameAt(next);
                for (Disk.Entry row : frame.rows()) {
                    byte[] key = row.key().array();
                    if (successor.frameAt(key).get(key) == null) {
                        found.put(key, row.value().array());
                    }
                }
                isSound &= frame.isSound();
                next = frame.until();
            }
        }
        if (isSound && found.changes().isEmpty()) {
            files.delete(aside);
        }
        return found;
    }
}
