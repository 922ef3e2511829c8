package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;

/**
 * Remembers the x coordinates of recently decoded keys, since checking a square root takes two multiplications and finding one
 * takes 260. A hint is always checked, so all threads share the table without a lock: a torn or foreign hint costs only the
 * work that it would have saved.
 */
final class RootHints {
    private static final int ENTRIES = 1 << 18;
    private static final int TAG_BITS = 12;

    /** A word is a limb, with a part of the key below it. The table takes 10 MiB, once it is first used. */
    private static final long[] TABLE = new long[ENTRIES * LIMBS];

    private RootHints() {}

    static boolean has(byte[] key) {
        return (TABLE[startOf(key)] ^ tagOf(key)) << (Long.SIZE - TAG_BITS) == 0;
    }

    /** Whatever is read, each limb is one that was saved, so the magnitude is 1. */
    static void load(byte[] key, double[] x, int lane) {
        int start = startOf(key);
        for (int limb = 0; limb < LIMBS; limb++) {
            x[limb * LANES + lane] = (double) (TABLE[start + limb] >> TAG_BITS);
        }
    }

    static void save(byte[] key, double[] x, int lane) {
        int start = startOf(key);
        long tag = tagOf(key);
        for (int limb = 0; limb < LIMBS; limb++) {
            TABLE[start + limb] = (long) x[limb * LANES + lane] << TAG_BITS | tag;
        }
    }

    private static int startOf(byte[] key) {
        return ((int) LittleEndian.bitsFrom(key, 0) & (ENTRIES - 1)) * LIMBS;
    }

    private static long tagOf(byte[] key) {
        return LittleEndian.bitsFrom(key, 0) >>> (Long.SIZE - TAG_BITS);
    }
}
