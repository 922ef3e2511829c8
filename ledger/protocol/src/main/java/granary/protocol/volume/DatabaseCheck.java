package granary.protocol.volume;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Reads the database at a start, before the node says that it is ready. It waits a while before it lets the host hear of damage.
 * Nodes often start together, and too many orderers that gave up their votes at once would halt the ledger.
 */
public final class DatabaseCheck {
    /** How much a start reads of each table. A few grow with history, and the scrubbers read the rest of those. */
    private static final long TABLE_BYTES = 256 << 20;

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

    private record Place(Bytes key, long tableBytes) {
        int table() {
            return Byte.toUnsignedInt(key.array()[0]);
        }
    }

    private final Host host;
    private final Disk database;
    private final UnaryOperator<byte[]> firstToRead;
    private int triesLeft = -1;
    private boolean hasPassed;

    /** The function runs in a task, and returns its key, or a higher one of that table if damage below it is repaired in place. */
    public DatabaseCheck(Host host, Disk database, UnaryOperator<byte[]> firstToRead) {
        this.host = host;
        this.database = database;
        this.firstToRead = firstToRead;
    }

    public void start() {
        checkFrom(new Place(Bytes.wrap(new byte[1]), 0));
    }

    public boolean hasPassed() {
        return hasPassed;
    }

    private void checkFrom(Place place) {
        hasPassed = place.table() > LAST_TABLE;
        if (!hasPassed) {
            boolean isLastTry = triesLeft == 0;
            host.workers()
                    .runInBackground(
                            () -> readSlice(place, isLastTry),
                            next -> next.ifPresentOrElse(this::checkFrom, () -> retry(place)));
        }
    }

    private void retry(Place place) {
        triesLeft = triesLeft < 0 ? host.random().nextInt(MOST_TRIES / 2, MOST_TRIES) : triesLeft - 1;
        host.clock().after(RETRY_MILLIS, () -> checkFrom(place));
    }

    /** Runs as a task, and returns nothing if it meets damage. */
    private Optional<Place> readSlice(Place from, boolean isLastTry) {
        Place place = from;
        try {
            for (long spent = 0; spent < SLICE_BYTES && place.table() <= LAST_TABLE; ) {
                byte[] until = {(byte) (place.table() + 1)};
                List<Disk.Entry> rows =
                        database.scan(firstToRead.apply(place.key().array()), until, ROWS_PER_SCAN);
                long bytes = rows.stream()
                        .mapToLong(row -> ROW_COST_BYTES + row.value().length())
                        .sum();
                spent += bytes;
                place = rows.size() < ROWS_PER_SCAN || place.tableBytes() >= TABLE_BYTES
                        ? new Place(Bytes.wrap(until), 0)
                        : new Place(Bytes.wrap(rows.getLast().nextKey()), place.tableBytes() + bytes);
            }
            return Optional.of(place);
        } catch (DiskDamagedException e) {
            if (isLastTry) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
