package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;

import granary.protocol.codec.LayoutWriter;

/**
 * A table of the x coordinates of encoded points, since checking a square root takes two multiplications and finding one
 * takes 260. A hint is always checked, so all threads share the table without a lock: a torn or foreign hint costs only the
 * work that it would have saved. A table takes 10 MiB.
 */
public final class RootHints {
    /** A hint travels as the first four bytes of the point's encoding, and then its x. Both are little-endian. */
    private static final int HINT_BYTES = Integer.BYTES + 32;

    private static final int ENTRIES = 1 << 18;
    private static final int TAG_BITS = 12;

    /** A word is a limb, with a part of the encoding below it. */
    private final long[] table = new long[ENTRIES * LIMBS];

    /** The table is made when it is first used. */
    private static final class OfKeys {
        static final RootHints TABLE = new RootHints();
    }

    /** Returns the hints of the keys that this process has decoded lately. */
    static RootHints ofKeys() {
        return OfKeys.TABLE;
    }

    /** Takes hints that another process has written. They may be any bytes. */
    public void addAll(byte[] hints) {
        double[] x = Field.zero();
        for (int at = 0; at + HINT_BYTES <= hints.length; at += HINT_BYTES) {
            VectorLane.write(x, 0, hints, at + Integer.BYTES);
            save((int) LittleEndian.wordAt(hints, at), x, 0);
        }
    }

    static void write(LayoutWriter hints, byte[] encoding, double[] x, int lane) {
        hints.i32(Integer.reverseBytes(prefixOf(encoding)));
        for (long word : VectorLane.words(x, lane)) {
            hints.i64(Long.reverseBytes(word));
        }
    }

    boolean has(byte[] encoding) {
        int prefix = prefixOf(encoding);
        return (table[startOf(prefix)] ^ tagOf(prefix)) << (Long.SIZE - TAG_BITS) == 0;
    }

    /** Whatever is read, each limb is one that was saved, so the magnitude is 1. */
    void load(byte[] encoding, double[] x, int lane) {
        int start = startOf(prefixOf(encoding));
        for (int limb = 0; limb < LIMBS; limb++) {
            x[limb * LANES + lane] = (double) (table[start + limb] >> TAG_BITS);
        }
    }

    void save(byte[] encoding, double[] x, int lane) {
        save(prefixOf(encoding), x, lane);
    }

    private void save(int prefix, double[] x, int lane) {
        for (int limb = 0; limb < LIMBS; limb++) {
            table[startOf(prefix) + limb] = (long) x[limb * LANES + lane] << TAG_BITS | tagOf(prefix);
        }
    }

    private static int prefixOf(byte[] encoding) {
        return (int) LittleEndian.wordAt(encoding, 0);
    }

    private static int startOf(int prefix) {
        return (prefix & (ENTRIES - 1)) * LIMBS;
    }

    private static long tagOf(int prefix) {
        return Integer.toUnsignedLong(prefix) >>> (Integer.SIZE - TAG_BITS);
    }
}
