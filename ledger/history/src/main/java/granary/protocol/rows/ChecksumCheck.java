package granary.protocol.rows;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.volume.BackgroundPace.Tally;
import granary.protocol.volume.DatabaseScrubber;
import granary.protocol.volume.DatabaseScrubber.Checked;
import java.util.Arrays;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Reads the whole database slowly, so that the store meets any damage while the node's peers still have their copies. It
 * passes over closed rows, which filing reads.
 */
record ChecksumCheck(TieredDisk disk, RandomGenerator random) implements DatabaseScrubber.Check {
    /** The pause between two slices. */
    private static final long SLICE_MILLIS = 1000;

    /** The least that is read of the database in a slice. */
    private static final int SLICE_BYTES = 512 << 10;

    /** A slice reads at least this fraction of what its pass has read, so even ten terabytes take under three weeks. */
    private static final long GROWTH_SLICES = 3 * 86_400;

    /** The pause before each pass over the database is between half of this and all of it, so that nodes do not read together. */
    private static final long REST_MILLIS = 120_000;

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

    @Override
    public byte[] placeKey() {
        return new byte[] {0, 0x23};
    }

    @Override
    public String metric() {
        return "database_scrub_passes";
    }

    @Override
    public byte[] firstPlace() {
        return Place.START.encode();
    }

    @Override
    public long pauseMillis(byte[] place, boolean followsPass) {
        return Arrays.equals(place, firstPlace()) ? random.nextLong(REST_MILLIS / 2, REST_MILLIS) : SLICE_MILLIS;
    }

    @Override
    public Function<Tally, Checked> sliceFrom(byte[] place) {
        Place from = UnreadableDataException.decodeStored(place, Place::read);
        return tally -> {
            byte[] key = from.nextKey.array();
            while (tally.bytes() < Math.max(SLICE_BYTES, from.passBytes / GROWTH_SLICES)) {
                if (DatabaseScrubber.isEnd(key)) {
                    return Checked.endOfPass();
                }
                key = DatabaseScrubber.readRows(
                        disk.database(), disk.firstOpenKeyFrom(key), DatabaseScrubber.endOfTable(key), tally);
            }
            return Checked.upTo(new Place(Bytes.wrap(key), from.passBytes + tally.bytes()).encode());
        };
    }
}
