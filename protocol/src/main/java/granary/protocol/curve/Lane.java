package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;
import static granary.protocol.curve.Field.LIMB_BITS;
import static granary.protocol.curve.Field.LIMB_MASK;

import java.math.BigInteger;

/** Reads and writes one lane of a {@link Field} element. */
final class Lane {
    static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

    /** How many of the 255 bits the last limb holds. */
    private static final int TOP_BITS = 255 - (LIMBS - 1) * LIMB_BITS;

    private static final long TOP_MASK = (1L << TOP_BITS) - 1;

    private Lane() {}

    /** An element with this value in every lane. */
    static long[] constant(BigInteger value) {
        long[] element = Field.zero();
        byte[] bytes = LittleEndian.bytes(value.mod(PRIME));
        for (int lane = 0; lane < LANES; lane++) {
            write(element, lane, bytes);
        }
        return element;
    }

    /** Takes the first 255 bits of a little-endian number. */
    static void write(long[] target, int lane, byte[] number) {
        for (int limb = 0; limb < LIMBS; limb++) {
            long mask = limb < LIMBS - 1 ? LIMB_MASK : TOP_MASK;
            target[limb * LANES + lane] = LittleEndian.bitsFrom(number, limb * LIMB_BITS) & mask;
        }
    }

    static void copy(long[] target, int lane, long[] source, int sourceLane) {
        for (int at = 0; at < LIMBS * LANES; at += LANES) {
            target[at + lane] = source[at + sourceLane];
        }
    }

    /** Packs a number of magnitude 1 into nine ints. Written out, since a loop this short costs more than its body. */
    static void save(long[] element, int lane, int[] target, int start) {
        target[start] = (int) element[lane];
        target[start + 1] = (int) element[lane + LANES];
        target[start + 2] = (int) element[lane + 2 * LANES];
        target[start + 3] = (int) element[lane + 3 * LANES];
        target[start + 4] = (int) element[lane + 4 * LANES];
        target[start + 5] = (int) element[lane + 5 * LANES];
        target[start + 6] = (int) element[lane + 6 * LANES];
        target[start + 7] = (int) element[lane + 7 * LANES];
        target[start + 8] = (int) element[lane + 8 * LANES];
    }

    static void load(long[] element, int lane, int[] source, int start) {
        element[lane] = source[start];
        element[lane + LANES] = source[start + 1];
        element[lane + 2 * LANES] = source[start + 2];
        element[lane + 3 * LANES] = source[start + 3];
        element[lane + 4 * LANES] = source[start + 4];
        element[lane + 5 * LANES] = source[start + 5];
        element[lane + 6 * LANES] = source[start + 6];
        element[lane + 7 * LANES] = source[start + 7];
        element[lane + 8 * LANES] = source[start + 8];
    }

    static boolean isZero(long[] element, int lane) {
        long bits = 0;
        for (long limb : canonical(element, lane)) {
            bits |= limb;
        }
        return bits == 0;
    }

    static boolean isOdd(long[] element, int lane) {
        return (canonical(element, lane)[0] & 1) == 1;
    }

    /** The limbs of the one equal number from 0 to the prime less one. */
    static long[] canonical(long[] element, int lane) {
        var limbs = new long[LIMBS];
        for (int limb = 0; limb < LIMBS; limb++) {
            limbs[limb] = element[limb * LANES + lane];
        }
        // The first fold leaves the number within a little of [0, 2^255), and the second inside it.
        fold(limbs);
        fold(limbs);
        // With 19 more it overflows just if it was the prime or above, and the fold then gives those 19 back.
        limbs[0] += 19;
        fold(limbs);
        limbs[0] -= 19;
        overflow(limbs);
        return limbs;
    }

    private static void fold(long[] limbs) {
        long overflow = overflow(limbs);
        limbs[0] += 19 * overflow;
    }

    /** Carries, then removes and returns the multiple of 2^255. */
    private static long overflow(long[] limbs) {
        for (int limb = 0; limb < LIMBS - 1; limb++) {
            limbs[limb + 1] += limbs[limb] >> LIMB_BITS;
            limbs[limb] &= LIMB_MASK;
        }
        long overflow = limbs[LIMBS - 1] >> TOP_BITS;
        limbs[LIMBS - 1] &= TOP_MASK;
        return overflow;
    }
}
