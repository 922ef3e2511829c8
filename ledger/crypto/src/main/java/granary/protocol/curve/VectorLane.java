package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;
import static granary.protocol.curve.Field.LIMB_BITS;
import static granary.protocol.curve.Field.LIMB_MASK;
import static granary.protocol.curve.Field.WRAP;

import java.math.BigInteger;

/** Reads and writes one lane of a {@link Field} element. */
final class VectorLane {
    static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(WRAP));

    private VectorLane() {}

    /** An element with this value in every lane. */
    static double[] constant(BigInteger value) {
        double[] element = Field.zero();
        byte[] bytes = LittleEndian.bytes(value.mod(PRIME));
        for (int lane = 0; lane < LANES; lane++) {
            write(element, lane, bytes);
        }
        return element;
    }

    /** Takes the first 255 bits of a little-endian number. A limb whose top bit is set becomes negative, and carries 1. */
    static void write(double[] target, int lane, byte[] number) {
        write(target, lane, number, 0);
    }

    static void write(double[] target, int lane, byte[] number, int offset) {
        int first = offset * Byte.SIZE;
        long carry = WRAP * (LittleEndian.bitsFrom(number, first + LIMBS * LIMB_BITS - 1) & 1);
        for (int limb = 0; limb < LIMBS; limb++) {
            long bits = LittleEndian.bitsFrom(number, first + limb * LIMB_BITS) << (Long.SIZE - LIMB_BITS);
            target[limb * LANES + lane] = (double) ((bits >> (Long.SIZE - LIMB_BITS)) + carry);
            carry = bits >>> (Long.SIZE - 1);
        }
    }

    static void copy(double[] target, int lane, double[] source, int sourceLane) {
        for (int at = 0; at < LIMBS * LANES; at += LANES) {
            target[at + lane] = source[at + sourceLane];
        }
    }

    /** Lays the limbs side by side. The code is unrolled, since a loop this short costs more than its body. */
    static void save(double[] element, int lane, double[] target, int start) {
        target[start] = element[lane];
        target[start + 1] = element[lane + LANES];
        target[start + 2] = element[lane + 2 * LANES];
        target[start + 3] = element[lane + 3 * LANES];
        target[start + 4] = element[lane + 4 * LANES];
    }

    /** Reads a saved number, times a sign of 1 or -1. */
    static void load(double[] element, int lane, double[] source, int start, double sign) {
        element[lane] = sign * source[start];
        element[lane + LANES] = sign * source[start + 1];
        element[lane + 2 * LANES] = sign * source[start + 2];
        element[lane + 3 * LANES] = sign * source[start + 3];
        element[lane + 4 * LANES] = sign * source[start + 4];
    }

    /** Returns the number, fully reduced modulo the prime, as four words with the lowest first. */
    static long[] words(double[] element, int lane) {
        var limbs = new long[LIMBS];
        long carry = WRAP * primesIn(element, lane);
        for (int limb = 0; limb < LIMBS; limb++) {
            carry += raised(element, lane, limb);
            limbs[limb] = carry & LIMB_MASK;
            carry >>= LIMB_BITS;
        }
        return new long[] {
            limbs[0] | limbs[1] << 51,
            limbs[1] >>> 13 | limbs[2] << 38,
            limbs[2] >>> 26 | limbs[3] << 25,
            limbs[3] >>> 39 | limbs[4] << 12
        };
    }

    static boolean isZero(double[] element, int lane) {
        long carry = WRAP * primesIn(element, lane);
        long bits = 0;
        for (int limb = 0; limb < LIMBS; limb++) {
            carry += raised(element, lane, limb);
            bits |= carry & LIMB_MASK;
            carry >>= LIMB_BITS;
        }
        return bits == 0;
    }

    /** Whether the number is odd once it is fully reduced modulo the prime. */
    static boolean isOdd(double[] element, int lane) {
        return ((raised(element, lane, 0) + primesIn(element, lane)) & 1) == 1;
    }

    /** Returns a limb of the number plus four times the prime, all of whose limbs are positive. */
    private static long raised(double[] element, int lane, int limb) {
        return (long) element[limb * LANES + lane] + 4 * (LIMB_MASK + 1 - (limb == 0 ? WRAP : 1));
    }

    /**
     * Returns how often the prime goes into the raised number. The last limb gives an estimate q, which is exact or one too
     * low. It is too low exactly when adding 19 (q + 1) takes the number to the next multiple of 2^255.
     */
    private static long primesIn(double[] element, int lane) {
        long carry = WRAP * ((raised(element, lane, LIMBS - 1) >> LIMB_BITS) + 1);
        for (int limb = 0; limb < LIMBS; limb++) {
            carry = (carry + raised(element, lane, limb)) >> LIMB_BITS;
        }
        return carry;
    }
}
