package granary.protocol.rows;

import granary.protocol.crypto.Hash;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import granary.protocol.volume.BackgroundPace;
import granary.protocol.volume.DatabaseScrubber;
import granary.protocol.volume.FileScrubber;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's closed history in files. It works on one file at a time, of each kind in turn, and runs the scrubbers. */
public final class ClosedHistory {
    private static final Logger LOG = LoggerFactory.getLogger(ClosedHistory.class);

    /** How often a node that has nothing to file looks again. */
    private static final long IDLE_MILLIS = 1000;

    /** How often it looks again with little room, since a refill goes on unchecked meanwhile. */
    private static final long CRAMPED_IDLE_MILLIS = 250;

    /**
     * A file that cannot be finished is left alone for up to so many times as long as an attempt takes. The rest only doubles
     * towards that, since one attempt may have been stalled, and most repairs need two.
     */
    private static final int REST_FACTOR = 10;

    /** Rows that have proven false are checked again after this long. */
    private static final long WRONG_REST_MILLIS = 3_600_000;

    /** With less room than this, a node fetches old rows no faster than it files them. The database frees their space late. */
    private static final long AMPLE_ROOM_BYTES = 8L << 30;

    /** With more closed volumes than this in its database, a node files them at full pace on a crowded machine too. */
    private static final int MAX_UNFILED_VOLUMES = 3;

    private final Host host;
    private final TieredDisk disk;
    private final List<ClosedRows> kinds;
    private final BackgroundPace pace;
    private final FileScrubber fileScrubber;
    private final DatabaseScrubber databaseScrubber;
    private final DamagedFiles damaged;
    private final List<FilingQueue> queues;
    private final List<SetAsideRows> setAside;
    private boolean filedInRound;
    private boolean filedInLastRound;
    private boolean hasBacklog;
    private boolean hasAmpleRoom = true;

    /** The disk must already have each kind's layout. */
    public ClosedHistory(Host host, TieredDisk disk, List<ClosedRows> kinds) {
        this.host = host;
        this.disk = disk;
        this.kinds = kinds;
        pace = new BackgroundPace(host);
        Map<String, Hash> labels =
                kinds.stream().map(ClosedRows::layout).collect(Collectors.toMap(RowLayout::kind, RowLayout::label));
        fileScrubber = new FileScrubber(
                host,
                pace,
                disk.database(),
                disk.floors(),
                new FileInventory(disk.database(), labels),
                (name, _) -> damaged().add(List.of(name)));
        damaged = new DamagedFiles(disk, host.monitor(), fileScrubber.floors());
        databaseScrubber = new DatabaseScrubber(host, pace, disk.database(), disk);
        queues = kinds.stream()
                .map(kind -> new FilingQueue(host, disk, kind, damaged))
                .toList();
        setAside = kinds.stream()
                .filter(ClosedRows::isLastCopy)
                .map(kind -> new SetAsideRows(host, disk.database(), kind.layout()))
                .toList();
    }

    public void start() {
        exchangeWithReaders();
        databaseScrubber.start();
        databaseScrubber.repeat(host, new ChecksumCheck(disk, host.random()));
        host.clock().every(IDLE_MILLIS, this::exchangeWithReaders);
        startAfterListing(setAside);
    }

    private void startAfterListing(List<SetAsideRows> left) {
        if (left.isEmpty()) {
            fileScrubber.start();
            host.clock().after(IDLE_MILLIS, () -> takeTurn(0));
        } else {
            left.getFirst().start(() -> startAfterListing(left.subList(1, left.size())));
        }
    }

    public DamagedFiles damaged() {
        return damaged;
    }

    /**
     * Deletes the files of this name's kind that have lower numbers, and the database's rows that belong in them, in one step. Those rows
     * then read as lost, and are neither filed nor repaired.
     */
    public void deleteBelow(Name lowestKept) {
        deleteBetween(new Name(lowestKept.kind(), 0), lowestKept.number(), new Writes());
    }

    /** Does the same within the series that begins with that file. The given writes take effect with it, and follow its own. */
    public void deleteBetween(Name series, long lowestKept, Writes then) {
        long before = Math.max(series.number(), floorOver(series));
        if (lowestKept <= before) {
            return;
        }
        Writes writes = FileCatalogue.DAMAGED.removeBetween(new Writes(), series, lowestKept);
        FileCatalogue.FILED.removeBetween(writes, series, lowestKept);
        layoutOf(series.kind())
                .ifPresent(layout -> layout.tables()
                        .forEach(table -> writes.deleteRange(
                                layout.firstKey(table, series.number()), layout.firstKey(table, lowestKept))));
        disk.floors().raise(host, series, lowestKept, writes.append(then), () -> damaged.forget(series, lowestKept));
        layoutOf(series.kind())
                .ifPresent(layout -> disk.write(
                        new Writes(),
                        () -> layout.tables()
                                .forEach(table -> disk.reclaim(
                                        layout.firstKey(table, before), layout.firstKey(table, lowestKept)))));
    }

    /** Returns the lowest file of this kind that has not been deleted. */
    public long floorOf(String kind) {
        return floorOver(new Name(kind, 0));
    }

    public boolean listsFileBelow(String kind, long number) {
        return !FileCatalogue.FILED.between(disk, kind, 0, number, 1).isEmpty();
    }

    public boolean hasFloors() {
        return !disk.floors().isEmpty();
    }

    /** Lets the deleted rows be fetched again. They then read as absent, so the layer must count them among its gaps. */
    public void clearFloors() {
        disk.floors().clear();
    }

    /** Runs as a task. Returns the lowest file of this kind that has rows in the database. All lower ones were read back when they were filed. */
    public long firstUnfiled(String kind) {
        RowLayout layout = layoutOf(kind).orElseThrow();
        int table = layout.tables().getFirst();
        try {
            return disk.database().scan(layout.firstKey(table, 0), new byte[] {(byte) (table + 1)}, 1).stream()
                    .mapToLong(row -> layout.numberOf(row.key().array()))
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        } catch (DiskDamagedException _) {
            return 0;
        }
    }

    private long floorOver(Name name) {
        return disk.floors().floorOver(name);
    }

    private Optional<RowLayout> layoutOf(String kind) {
        return kinds.stream()
                .map(ClosedRows::layout)
                .filter(layout -> layout.kind().equals(kind))
                .findFirst();
    }

    public DatabaseScrubber databaseScrubber() {
        return databaseScrubber;
    }

    /** Whether the files and the database have been read whole since the start, so that all their damage is known. */
    boolean hasReadAll() {
        return fileScrubber.hasReadAll() && databaseScrubber.hasReadAll();
    }

    /** Whether a file or the database has been found damaged since the start, even if it has been repaired. */
    boolean hasMetDamage() {
        return damaged.hasHadAny() || databaseScrubber.hasMetDamage();
    }

    /** Whether further old rows could fill the disk, as when they are fetched again beside the files of a lost database. */
    public boolean isBackedUp() {
        return hasBacklog && !hasAmpleRoom;
    }

    private void exchangeWithReaders() {
        for (ClosedRows kind : kinds) {
            FiledRows rows = disk.rowsOf(kind.layout());
            rows.closeBelow(kind.closedBelow());
            damaged.add(rows.takeSuspects());
        }
    }

    private void takeTurn(int turn) {
        if (turn == queues.size()) {
            // One round without work may only mean that a search has reached its end, and begins again.
            hasBacklog = filedInRound || filedInLastRound;
            host.clock().after(hasBacklog ? 0 : hasAmpleRoom ? IDLE_MILLIS : CRAMPED_IDLE_MILLIS, () -> takeTurn(0));
            if (filedInRound && filedInLastRound) {
                host.workers()
                        .runInBackground(
                                () -> disk.files().hasRoomFor(AMPLE_ROOM_BYTES), ample -> hasAmpleRoom = ample);
            }
            filedInLastRound = filedInRound;
            filedInRound = false;
            return;
        }
        FilingQueue queue = queues.get(turn);
        Runnable next = () -> takeTurn(turn + 1);
        queue.next(chosen -> chosen.ifPresentOrElse(job -> begin(queue, job, next), next));
    }

    /** What the layer says it holds may still be on its way to the disk. */
    private void begin(FilingQueue queue, FilingJob job, Runnable next) {
        long beganMillis = host.clock().steadyMillis();
        disk.write(
                new Writes(),
                () -> advance(job, () -> conclude(queue, job, host.clock().steadyMillis() - beganMillis, next)));
    }

    /**
     * Each slice is followed by as long a pause, unless it was stalled, so the work takes half of one background thread. A node
     * that lacks a file counts as faulty, so only plain filing also yields to a crowded machine, and only while it keeps up.
     */
    private void advance(FilingJob job, Runnable ended) {
        long beganMillis = host.clock().steadyMillis();
        host.workers().runInBackground(job::runSlice, recomputed -> {
            Runnable goOn = () -> advance(job, ended);
            if (job.ending().isPresent()) {
                ended.run();
            } else if (recomputed.changes().isEmpty()) {
                long tookMillis = host.clock().steadyMillis() - beganMillis;
                long turnMillis = 0;
                if (job.purpose() == FilingJob.Purpose.FILE
                        && damaged.count() == 0
                        && job.kind().closedBelow() - job.name().number() <= MAX_UNFILED_VOLUMES) {
                    pace.charge(job.lastSlice(), tookMillis);
                    turnMillis = pace.waitMillis();
                }
                host.clock().after(Math.max(turnMillis, Math.min(tookMillis, IDLE_MILLIS)), goOn);
            } else {
                disk.write(recomputed, goOn);
            }
        });
    }

    private void conclude(FilingQueue queue, FilingJob job, long tookMillis, Runnable next) {
        long number = job.name().number();
        FilingJob.Ending ending = job.ending().orElseThrow();
        if (disk.floors().isDeleted(job.name())) {
            // Its rows went while the job ran, so whatever it found means nothing.
            queue.onFiled(number);
            next.run();
            return;
        }
        if (ending == FilingJob.Ending.FILED && stands(job)) {
            queue.onFiled(number);
            commit(job, next);
            return;
        }
        if (ending == FilingJob.Ending.NOT_DUE && job.purpose() == FilingJob.Purpose.FILE) {
            queue.passOver(number, chosen -> chosen.ifPresentOrElse(later -> begin(queue, later, next), next));
            return;
        }
        queue.backOff(number, IDLE_MILLIS, REST_FACTOR * tookMillis);
        switch (ending) {
            case INCOMPLETE -> {
                if (stands(job)) {
                    damaged.add(List.of(job.name()));
                    job.check().repair(queue.damagedFrom(number));
                }
            }
            case DAMAGED -> damaged.add(List.of(job.name()));
            case WRONG -> {
                queue.rest(number, WRONG_REST_MILLIS);
                host.monitor().count("alarm.wrong_file", 1);
                LOG.error(
                        "The rows of {} pass their checksums and are false: {}. They are kept. Report this.",
                        job.name(),
                        job.problem());
            }
            case UNAVAILABLE ->
                host.monitor()
                        .warn(
                                "A file of closed history cannot be read just now, and is kept. Check its owner and its mode, and the disk");
            case NO_ROOM -> host.monitor().warn("The disk has no room for another file of closed history");
            case FILED, NOT_DUE, POSTPONED -> {}
        }
        next.run();
    }

    private static boolean stands(FilingJob job) {
        return (job.purpose() == FilingJob.Purpose.ADOPT
                        || job.kind().holds(job.name().number()))
                && job.check().stillHolds();
    }

    private void commit(FilingJob job, Runnable next) {
        RowLayout layout = job.kind().layout();
        long number = job.name().number();
        disk.rowsOf(layout).onReplaced();
        fileScrubber.onReplaced(job.name());
        // Damage that was met in the old file must not be charged to the new one.
        exchangeWithReaders();
        Writes writes = damaged.onFiled(job.name(), job.fingerprint(), new Writes());
        layout.tables()
                .forEach(table ->
                        writes.deleteRange(layout.firstKey(table, number), layout.firstKey(table, number + 1)));
        filedInRound = true;
        if (job.leavesRowsBehind()) {
            setAside.forEach(SetAsideRows::readSoon);
        }
        host.monitor().count("history.files_filed", 1);
        disk.write(writes.append(job.check().onFiled()), () -> {
            layout.tables()
                    .forEach(table -> disk.reclaim(layout.firstKey(table, number), layout.firstKey(table, number + 1)));
            if (job.purpose() == FilingJob.Purpose.ADOPT && job.check().stillHolds()) {
                job.kind().onAdopted(number);
            }
            next.run();
        });
    }
}
