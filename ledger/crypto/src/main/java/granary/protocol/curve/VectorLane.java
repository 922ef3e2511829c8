package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;
import static granary.protocol.curve.Field.LIMB_BITS;
import static granary.protocol.curve.Field.LIMB_MASK;

import java.math.BigInteger;

/** Reads and writes one lane of a {@link Field} element. */
final class VectorLane {
    static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

    /** The length of a saved number. */
    static final int WORDS = 5;

    /** How many of the 255 bits the last limb holds. */
    private static final int TOP_BITS = 255 - (LIMBS - 1) * LIMB_BITS;

    private static final long TOP_MASK = (1L << TOP_BITS) - 1;

    private VectorLane() {}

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

    /** Packs the limbs two to a word. The code is unrolled, since a loop this short costs more than its body. */
    static void save(long[] element, int lane, long[] target, int start) {
        target[start] = element[lane] | element[lane + LANES] << Integer.SIZE;
        target[start + 1] = element[lane + 2 * LANES] | element[lane + 3 * LANES] << Integer.SIZE;
        target[start + 2] = element[lane + 4 * LANES] | element[lane + 5 * LANES] << Integer.SIZE;
        target[start + 3] = element[lane + 6 * LANES] | element[lane + 7 * LANES] << Integer.SIZE;
        target[start + 4] = element[lane + 8 * LANES];
    }

    /** Leaves the limbs packed. Every lane must be loaded, and then the element must go to {@link Field#unpack}. */
    static void load(long[] element, int lane, long[] source, int start) {
        element[lane] = source[start];
        element[lane + 2 * LANES] = source[start + 1];
        element[lane + 4 * LANES] = source[start + 2];
        element[lane + 6 * LANES] = source[start + 3];
        element[lane + 8 * LANES] = source[start + 4];
    }

    static boolean isZero(long[] element, int lane) {
        long carry = 19 * primesIn(element, lane);
        long bits = 0;
        for (int at = 0; at < (LIMBS - 1) * LANES; at += LANES) {
            carry += element[at + lane];
            bits |= carry & LIMB_MASK;
            carry >>= LIMB_BITS;
        }
        return (bits | ((carry + element[(LIMBS - 1) * LANES + lane]) & TOP_MASK)) == 0;
    }

    /** Whether the number is odd once it is fully reduced modulo the prime. */
    static boolean isOdd(long[] element, int lane) {
        return ((element[lane] + primesIn(element, lane)) & 1) == 1;
    }

    /**
     * Returns how often the prime goes into the number. The last limb gives an estimate q, which is exact or one too
     * low. It is too low exactly when adding 19 (q + 1) takes the number to the next multiple of 2^255.
     */
    private static long primesIn(long[] element, int lane) {
        long top = element[(LIMBS - 1) * LANES + lane];
        long carry = 19 * ((top >> TOP_BITS) + 1);
        for (int at = 0; at < (LIMBS - 1) * LANES; at += LANES) {
            carry = (carry + element[at + lane]) >> LIMB_BITS;
        }
        return (carry + top) >> TOP_BITS;
    }
}
