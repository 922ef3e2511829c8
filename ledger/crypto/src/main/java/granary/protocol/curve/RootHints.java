package granary.protocol.curve;

/**
 * Remembers the x coordinates of recently decoded keys, since checking a square root takes two multiplications and finding one
 * takes 260. A hint is always checked, so all threads share the table without a lock: a torn or foreign hint costs only the
 * work that it would have saved.
 */
final class RootHints {
    private static final int ENTRIES = 1 << 18;

    /** An entry is a saved number, whose last word has room for a part of the key. The table takes 10 MiB, once it is first used. */
    private static final long[] TABLE = new long[ENTRIES * VectorLane.WORDS];

    private RootHints() {}

    static boolean has(byte[] key) {
        return (TABLE[startOf(key) + VectorLane.WORDS - 1] ^ tagOf(key)) >>> Integer.SIZE == 0;
    }

    /** Works as {@link VectorLane#load} does. Whatever is read, each limb is one that was saved, so the magnitude is 1. */
    static void load(byte[] key, long[] x, int lane) {
        VectorLane.load(x, lane, TABLE, startOf(key));
        x[(Field.LIMBS - 1) * Field.LANES + lane] &= 0xffffffffL;
    }

    static void save(byte[] key, long[] x, int lane) {
        VectorLane.save(x, lane, TABLE, startOf(key));
        TABLE[startOf(key) + VectorLane.WORDS - 1] |= tagOf(key);
    }

    private static int startOf(byte[] key) {
        return ((int) LittleEndian.bitsFrom(key, 0) & (ENTRIES - 1)) * VectorLane.WORDS;
    }

    private static long tagOf(byte[] key) {
        return LittleEndian.bitsFrom(key, Integer.SIZE) << Integer.SIZE;
    }
}
