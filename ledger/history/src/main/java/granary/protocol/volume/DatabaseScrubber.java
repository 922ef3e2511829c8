package granary.protocol.volume;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import granary.protocol.port.Writes;
import granary.protocol.volume.BackgroundPace.Tally;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads the whole database after a start, and then runs the layer's slow {@link Check checks} of it, pass after pass.
 *
 * <p>After a start it waits a while before it lets the host hear of damage. Nodes often start together, and too many orderers that gave
 * up their votes at once would halt the ledger.
 */
public final class DatabaseScrubber {
    /** What one task reads after a start. */
    private static final long START_SLICE_BYTES = 4 << 20;

    /** The rows that are read at a time, until damage has been met. Only a few rows say where that lies. */
    private static final int ROWS_PER_READ = 2048;

    /** The bytes that are read at a time. */
    private static final int BYTES_PER_READ = 512 << 10;

    /** How soon damaged rows are read again, since filing may have replaced them. */
    private static final long RETRY_MILLIS = 1000;

    /** Damage is reported after between half of these tries and all of them. */
    private static final int MOST_TRIES = 120;

    private static final int LAST_TABLE = 0xfe;

    /** Says, in a task, which damage is repaired in place. By default none is. */
    public interface Repairs {
        Repairs NONE = new Repairs() {};

        /** Returns this key, or the first of its table that is not closed. */
        default byte[] firstOpenKeyFrom(byte[] key) {
            return key;
        }

        /** Whether filing will replace the damage that lies among so many closed rows from this key on. */
        default boolean replacesDamageFrom(byte[] key, int rows) {
            return false;
        }
    }

    /** One slow way to read the database. Its place is stored, so that a node that restarts often still comes to the end. */
    public interface Check {
        byte[] placeKey();

        /** Counts the passes. */
        String metric();

        /** Returns the place at which a pass that began now would begin. */
        byte[] firstPlace();

        /** Returns the pause before the slice that begins at this place. */
        long pauseMillis(byte[] place, boolean followsPass);

        /** Returns the task that checks one slice. It throws if the node cannot go on with what it has read. */
        Function<Tally, Checked> sliceFrom(byte[] place);
    }

    /** A check has come to this place, or to the end of its pass. The node then acts on what was found. */
    public record Checked(Optional<Bytes> next, Runnable acting) {
        public static Checked upTo(byte[] place) {
            return new Checked(Optional.of(Bytes.wrap(place)), () -> {});
        }

        public static Checked endOfPass() {
            return new Checked(Optional.empty(), () -> {});
        }

        public Checked then(Runnable action) {
            return new Checked(next, action);
        }
    }

    /** Damage at the next key may be of a kind that is repaired there. */
    private record Slice(Bytes next, long bytes, boolean metDamage, boolean isRepairable) {}

    private final Host host;
    private final BackgroundPace pace;
    private final Disk database;
    private final Repairs repairs;
    private int triesLeft = -1;
    private boolean hasReadAll;
    private boolean hasMetDamage;

    public DatabaseScrubber(Host host, BackgroundPace pace, Disk database, Repairs repairs) {
        this.host = host;
        this.pace = pace;
        this.database = database;
        this.repairs = repairs;
    }

    public void start() {
        readFrom(0, new byte[1]);
    }

    /** Runs the check until the scope is closed. */
    public void repeat(Host scope, Check check) {
        byte[] stored = database.get(check.placeKey());
        byte[] place = stored == null ? check.firstPlace() : stored;
        checkFrom(scope, check, place, check.pauseMillis(place, false));
    }

    /** Whether every row has been read since the start. */
    public boolean hasReadAll() {
        return hasReadAll;
    }

    /** Whether that reading has met damage, even if it has been repaired. */
    public boolean hasMetDamage() {
        return hasMetDamage;
    }

    /** Whether a walk by {@link #readRows} has passed the last table. */
    public static boolean isEnd(byte[] key) {
        return Byte.toUnsignedInt(key[0]) > LAST_TABLE;
    }

    public static byte[] endOfTable(byte[] key) {
        return new byte[] {(byte) (key[0] + 1)};
    }

    /** Reads some more rows against the store's checksums, and returns the key from which to go on. */
    public static byte[] readRows(Disk database, byte[] from, byte[] until, Tally tally) {
        return readRows(database, from, until, ROWS_PER_READ, tally);
    }

    private static byte[] readRows(Disk database, byte[] from, byte[] until, int limit, Tally tally) {
        Disk.Skimmed read = database.skim(from, until, limit, BYTES_PER_READ);
        tally.addRows(read.rows(), read.bytes());
        return read.next().array();
    }

    private void checkFrom(Host scope, Check check, byte[] place, long pauseMillis) {
        scope.clock()
                .after(
                        pauseMillis,
                        () -> pace.run(scope, 0, check.sliceFrom(place), checked -> onChecked(scope, check, checked)));
    }

    private void onChecked(Host scope, Check check, Checked checked) {
        checked.acting().run();
        boolean endsPass = checked.next().isEmpty();
        if (endsPass) {
            host.monitor().count(check.metric(), 1);
        }
        byte[] next = checked.next().map(Bytes::array).orElseGet(check::firstPlace);
        database.write(
                new Writes().put(check.placeKey(), next),
                () -> checkFrom(scope, check, next, check.pauseMillis(next, endsPass)));
    }

    private void readFrom(long pauseMillis, byte[] key) {
        boolean isLastTry = triesLeft == 0;
        pace.run(host, pauseMillis, tally -> readSlice(key, isLastTry, tally), this::onRead);
    }

    private void onRead(Slice slice) {
        host.monitor().count(StartStatus.BYTES_METRIC, slice.bytes());
        hasReadAll = isEnd(slice.next().array());
        hasMetDamage |= slice.metDamage();
        if (slice.metDamage() && !slice.isRepairable()) {
            triesLeft = triesLeft < 0 ? host.random().nextInt(MOST_TRIES / 2, MOST_TRIES) : triesLeft - 1;
        }
        if (!hasReadAll) {
            readFrom(slice.metDamage() ? RETRY_MILLIS : 0, slice.next().array());
        }
    }

    /** Runs as a task. */
    private Slice readSlice(byte[] from, boolean isLastTry, Tally tally) {
        byte[] key = from;
        int limit = ROWS_PER_READ;
        while (tally.bytes() < START_SLICE_BYTES && !isEnd(key)) {
            byte[] open = repairs.firstOpenKeyFrom(key);
            boolean isClosed = Arrays.compareUnsigned(key, open) < 0;
            try {
                key = readRows(database, key, isClosed ? open : endOfTable(key), limit, tally);
            } catch (DiskDamagedException e) {
                if (limit > Disk.Skimmed.FEW_ROWS) {
                    limit = Disk.Skimmed.FEW_ROWS;
                    continue;
                }
                boolean isRepairable = isClosed && repairs.replacesDamageFrom(key, limit);
                if (isLastTry && !isRepairable) {
                    throw e;
                }
                return new Slice(Bytes.wrap(key), tally.bytes(), true, isRepairable);
            }
        }
        return new Slice(Bytes.wrap(key), tally.bytes(), false, false);
    }
}
