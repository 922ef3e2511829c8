package granary.protocol.curve;

/** A sum of products modulo the group's order L = 2^252 + c, in limbs of 28 bits so that 2^252 is a whole limb. */
final class Scalar {
    /** A scalar is written as this many signed digits of {@link #DIGIT_BITS} bits. */
    static final int DIGITS = 64;

    static final int DIGIT_BITS = 4;
    static final int MAX_DIGIT = 8;

    private static final int LIMB_BITS = 28;
    private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    private static final int LOW_LIMBS = 9;
    private static final long[] C = {0xcf5d3ed, 0x12631a5, 0x79cd658, 0xf9dea2f, 0x14de};

    /** Room for 2^31 products of 128 bits by 512. Every limb but the last is carried; the last has the sign. */
    private final long[] limbs = new long[24];

    /** The limbs of a little-endian number of at most 64 bytes. */
    static long[] limbs(byte[] bytes, int offset, int length) {
        int bits = length * Byte.SIZE;
        var limbs = new long[Math.ceilDiv(bits, LIMB_BITS)];
        for (int i = 0; i < limbs.length; i++) {
            long mask = (1L << Math.min(LIMB_BITS, bits - i * LIMB_BITS)) - 1;
            limbs[i] = LittleEndian.bitsFrom(bytes, offset * Byte.SIZE + i * LIMB_BITS) & mask;
        }
        return limbs;
    }

    static Scalar of(long[] number) {
        var scalar = new Scalar();
        System.arraycopy(number, 0, scalar.limbs, 0, number.length);
        return scalar;
    }

    /** Adds a number of at most 128 bits times one of at most 512. */
    void addProduct(long[] small, long[] large) {
        for (int i = 0; i < small.length; i++) {
            for (int j = 0; j < large.length; j++) {
                limbs[i + j] += small[i] * large[j];
            }
        }
        carry(limbs.length - 1);
    }

    /** Digits from -8 to 7, lowest first, of a number that equals this one modulo L. */
    byte[] digits() {
        reduce();
        var digits = new byte[DIGITS];
        int perLimb = LIMB_BITS / DIGIT_BITS;
        long rest = 0;
        for (int i = 0; i < DIGITS; i++) {
            if (i % perLimb == 0) {
                rest += limbs[i / perLimb];
            }
            long raised = rest + MAX_DIGIT;
            digits[i] = (byte) ((raised & (2 * MAX_DIGIT - 1)) - MAX_DIGIT);
            rest = raised >> DIGIT_BITS;
        }
        return digits;
    }

    /**
     * Replaces 2^252 by -c, which takes 127 bits off each time: 672 bits become 546, 420, 294 and then 253. The result
     * may be negative, which signed digits do not mind.
     */
    private void reduce() {
        fold(23, 19);
        fold(19, 14);
        fold(14, 10);
        fold(10, LOW_LIMBS);
    }

    private void fold(int top, int newTop) {
        for (int i = LOW_LIMBS; i <= top; i++) {
            long high = limbs[i];
            limbs[i] = 0;
            for (int j = 0; j < C.length; j++) {
                limbs[i - LOW_LIMBS + j] -= high * C[j];
            }
        }
        carry(newTop);
    }

    private void carry(int top) {
        for (int i = 0; i < top; i++) {
            limbs[i + 1] += limbs[i] >> LIMB_BITS;
            limbs[i] &= LIMB_MASK;
        }
    }
}
