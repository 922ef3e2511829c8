package granary.protocol.volume;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the whole database at a start, before the node says that it is verified. It waits a while before it lets the host hear of damage.
 * Nodes often start together, and too many orderers that gave up their votes at once would halt the ledger.
 */
public final class DatabaseCheck {
    /** What one task reads. */
    private static final long SLICE_BYTES = 4 << 20;

    /** The rows that are read at a time. Some have a megabyte. */
    private static final int ROWS_PER_SCAN = 16;

    /** What a row counts beyond its bytes. */
    private static final int ROW_COST_BYTES = 256;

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

    private record Place(Bytes key) {
        int table() {
            return Byte.toUnsignedInt(key.array()[0]);
        }
    }

    /** Damage at the next place may be of a kind that is repaired there. */
    private record Slice(Place next, long bytes, boolean metDamage, boolean isRepairable) {}

    private final Host host;
    private final Disk database;
    private final Repairs repairs;
    private int triesLeft = -1;
    private boolean hasPassed;
    private boolean hasMetDamage;

    public DatabaseCheck(Host host, Disk database, Repairs repairs) {
        this.host = host;
        this.database = database;
        this.repairs = repairs;
    }

    public void start() {
        checkFrom(new Place(Bytes.wrap(new byte[1])));
    }

    public boolean hasPassed() {
        return hasPassed;
    }

    public boolean hasMetDamage() {
        return hasMetDamage;
    }

    private void checkFrom(Place place) {
        boolean isLastTry = triesLeft == 0;
        long beganMillis = host.clock().steadyMillis();
        host.workers().runInBackground(() -> readSlice(place, isLastTry), slice -> onRead(slice, beganMillis));
    }

    private void onRead(Slice slice, long beganMillis) {
        host.monitor().count(StartCheck.BYTES_METRIC, slice.bytes());
        hasPassed = slice.next().table() > LAST_TABLE;
        if (hasPassed) {
            return;
        }
        if (!slice.metDamage()) {
            StartCheck.afterSlice(host, beganMillis, () -> checkFrom(slice.next()));
            return;
        }
        hasMetDamage = true;
        if (!slice.isRepairable()) {
            triesLeft = triesLeft < 0 ? host.random().nextInt(MOST_TRIES / 2, MOST_TRIES) : triesLeft - 1;
        }
        host.clock().after(RETRY_MILLIS, () -> checkFrom(slice.next()));
    }

    /** Runs as a task. */
    private Slice readSlice(Place from, boolean isLastTry) {
        Place place = from;
        long spent = 0;
        while (spent < SLICE_BYTES && place.table() <= LAST_TABLE) {
            byte[] key = place.key().array();
            byte[] open = repairs.firstOpenKeyFrom(key);
            boolean isClosed = Arrays.compareUnsigned(key, open) < 0;
            byte[] until = isClosed ? open : new byte[] {(byte) (place.table() + 1)};
            try {
                List<Disk.Entry> rows = database.scan(key, until, ROWS_PER_SCAN);
                spent += rows.stream()
                        .mapToLong(row -> ROW_COST_BYTES + row.value().length())
                        .sum();
                place = new Place(Bytes.wrap(
                        rows.size() < ROWS_PER_SCAN ? until : rows.getLast().nextKey()));
            } catch (DiskDamagedException e) {
                boolean isRepairable = isClosed && repairs.replacesDamageFrom(key, ROWS_PER_SCAN);
                if (isLastTry && !isRepairable) {
                    throw e;
                }
                return new Slice(place, spent, true, isRepairable);
            }
        }
        return new Slice(place, spent, false, false);
    }
}
