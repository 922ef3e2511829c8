package granary.protocol.rows;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.List;

/**
 * Reads the whole database slowly, so that the store meets any damage while the node's peers still have their copies. It
 * passes over closed rows, which filing reads.
 */
final class DatabaseScrubber {
    /** The pause between two slices of scrubbing the database. */
    private static final long SLICE_MILLIS = 1000;

    /** The least that is read of the database in a slice. */
    private static final int SLICE_BYTES = 512 << 10;

    /** A slice reads at least this fraction of what its pass has read, so even ten terabytes take under three weeks. */
    private static final long GROWTH_SLICES = 3 * 86_400;

    /** The pause before each pass over the database is between half of this and all of it, so that nodes do not read together. */
    private static final long REST_MILLIS = 120_000;

    /** The rows that the scrubber reads at a time. Some have a megabyte. */
    private static final int ROWS_PER_SCAN = 16;

    /** What a row counts beyond its bytes. */
    private static final int ROW_COST_BYTES = 128;

    private static final byte[] PLACE_KEY = {0, 0x23};
    private static final int LAST_TABLE = 0xff;

    private record Place(Bytes nextKey, long passBytes) implements Encodable {
        static final Place START = new Place(Bytes.wrap(new byte[1]), 0);

        static Place read(LayoutReader in) {
            return new Place(Bytes.wrap(in.sized()), in.i64());
        }

        @Override
        public void write(LayoutWriter out) {
            out.sized(nextKey.array()).i64(passBytes);
        }
    }

    private final Host host;
    private final TieredDisk disk;

    DatabaseScrubber(Host host, TieredDisk disk) {
        this.host = host;
        this.disk = disk;
    }

    void start() {
        byte[] stored = disk.get(PLACE_KEY);
        scrubFrom(stored == null ? Place.START : UnreadableDataException.decodeStored(stored, Place::read));
    }

    private void scrubFrom(Place place) {
        Runnable scrub = () -> host.workers().runInBackground(() -> readSlice(place), next -> {
            if (next.equals(Place.START)) {
                host.monitor().count("database_scrub_passes", 1);
            }
            disk.write(new Writes().put(PLACE_KEY, next.encode()), () -> scrubFrom(next));
        });
        if (place.equals(Place.START)) {
            host.clock()
                    .after(
                            REST_MILLIS / 2,
                            () -> host.clock().after(host.random().nextLong(REST_MILLIS / 2), scrub));
        } else {
            host.clock().after(SLICE_MILLIS, scrub);
        }
    }

    /** Runs as a task. */
    private Place readSlice(Place from) {
        long endBytes = from.passBytes + Math.max(SLICE_BYTES, from.passBytes / GROWTH_SLICES);
        long bytes = from.passBytes;
        byte[] key = from.nextKey.array();
        while (bytes < endBytes) {
            int table = Byte.toUnsignedInt(key[0]);
            byte[] until = table == LAST_TABLE ? new byte[] {-1, -1} : new byte[] {(byte) (table + 1)};

            List<Disk.Entry> rows = disk.database().scan(disk.firstOpenKeyFrom(key), until, ROWS_PER_SCAN);
            for (Disk.Entry row : rows) {
                bytes += ROW_COST_BYTES + row.value().length();
            }
            if (rows.size() < ROWS_PER_SCAN && table == LAST_TABLE) {
                return Place.START;
            }
            key = rows.size() < ROWS_PER_SCAN ? until : rows.getLast().nextKey();
        }
        return new Place(Bytes.wrap(key), bytes);
    }
}
