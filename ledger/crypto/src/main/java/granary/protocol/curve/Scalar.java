package granary.protocol.curve;

/**
 * Accumulates a sum of scalar products modulo the group's order L = 2^252 + c, in limbs of 28 bits so that 2^252 is a
 * whole limb.
 */
final class Scalar {
    private static final int LIMB_BITS = 28;
    private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    private static final int PAIR_BYTES = 2 * LIMB_BITS / Byte.SIZE;
    private static final int LOW_LIMBS = 9;
    private static final long[] MINUS_C = {-0xcf5d3ed, -0x12631a5, -0x79cd658, -0xf9dea2f, -0x14de};

    /** Room for 2^31 products of 128 bits by 512. Every limb but the last is carried; the last has the sign. */
    private final long[] limbs = new long[24];

    /** The limbs of a little-endian number of 8 to 64 bytes. */
    static long[] limbs(byte[] bytes, int offset, int length) {
        // Seven bytes are two limbs. What is left over is read from the end of the number's last word.
        int pairs = (length - 1) / PAIR_BYTES;
        var limbs = new long[2 * pairs + 2];
        for (int pair = 0; pair < pairs; pair++) {
            long word = LittleEndian.wordAt(bytes, offset + pair * PAIR_BYTES);
            limbs[2 * pair] = word & LIMB_MASK;
            limbs[2 * pair + 1] = word >>> LIMB_BITS & LIMB_MASK;
        }
        int readBytes = Long.BYTES - length + pairs * PAIR_BYTES;
        long rest = LittleEndian.wordAt(bytes, offset + length - Long.BYTES) >>> (readBytes * Byte.SIZE);
        limbs[2 * pairs] = rest & LIMB_MASK;
        limbs[2 * pairs + 1] = rest >>> LIMB_BITS;
        return limbs;
    }

    /** The limbs of a number that fits 128 bits with its sign. */
    static long[] limbs(Weight small) {
        long low = small.word0();
        long high = small.word1();
        return new long[] {
            low & LIMB_MASK,
            low >>> 28 & LIMB_MASK,
            (low >>> 56 | high << 8) & LIMB_MASK,
            high >>> 20 & LIMB_MASK,
            high >> 48
        };
    }

    /** Adds a number of at most 128 bits times one of at most 512. */
    void addProduct(long[] small, long[] large) {
        addProduct(small, large, 0, large.length, limbs.length, limbs.length - 1);
    }

    /**
     * A number within 2^253 of zero that equals this one modulo L. Each fold replaces 2^252 by -c, which takes 127 bits
     * off: 672 bits become 546, 420, 294 and then 253.
     */
    Weight reduced() {
        fold(23, 19);
        fold(19, 14);
        fold(14, 10);
        fold(10, LOW_LIMBS);
        return new Weight(
                limbs[0] | limbs[1] << 28 | limbs[2] << 56,
                limbs[2] >>> 8 | limbs[3] << 20 | limbs[4] << 48,
                limbs[4] >>> 16 | limbs[5] << 12 | limbs[6] << 40,
                limbs[6] >>> 24 | limbs[7] << 4 | limbs[8] << 32 | limbs[9] << 60);
    }

    private void fold(int top, int newTop) {
        addProduct(MINUS_C, limbs, LOW_LIMBS, top + 1, LOW_LIMBS, newTop);
    }

    /**
     * Works a column at a time, with the last five limbs of the large number in registers. Loops within loops cost more than
     * their five products. The product must have no column beyond {@code top}.
     *
     * @param large has the number from {@code from} to {@code until}. Each limb is read before its place is written, so a fold needs no copy
     * @param kept how many of this number's own limbs count
     */
    private void addProduct(long[] small, long[] large, int from, int until, int kept, int top) {
        long s0 = small[0];
        long s1 = small[1];
        long s2 = small[2];
        long s3 = small[3];
        long s4 = small[4];
        long x1 = 0;
        long x2 = 0;
        long x3 = 0;
        long x4 = 0;
        long column = 0;
        for (int i = 0; i <= top; i++) {
            long x0 = from + i < until ? large[from + i] : 0;
            column = (column >> LIMB_BITS)
                    + ((i < kept ? limbs[i] : 0) + s0 * x0 + s1 * x1 + s2 * x2 + s3 * x3 + s4 * x4);
            limbs[i] = column & LIMB_MASK;
            x4 = x3;
            x3 = x2;
            x2 = x1;
            x1 = x0;
        }
        limbs[top] = column;
    }
}
