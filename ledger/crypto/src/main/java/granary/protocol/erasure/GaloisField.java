package granary.protocol.erasure;

/** Arithmetic in GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. Addition is exclusive or. */
final class GaloisField {
    static final int SIZE = 256;

    private static final int POLYNOMIAL = 0x11d;
    static final int GROUP_ORDER = SIZE - 1;
    private static final long TOP_BITS = 0x8080808080808080L;
    private static final long REDUCTIONS = 0x1d1d1d1d1d1d1d1dL;

    /** The powers of x, listed three times, so that a sum of three logarithms needs no remainder. */
    private static final int[] POWERS = new int[3 * GROUP_ORDER];

    private static final int[] LOGARITHMS = new int[SIZE];

    static {
        int power = 1;
        for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
            POWERS[exponent] = power;
            POWERS[exponent + GROUP_ORDER] = power;
            POWERS[exponent + 2 * GROUP_ORDER] = power;
            LOGARITHMS[power] = exponent;
            power <<= 1;
            if (power >= SIZE) {
                power ^= POLYNOMIAL;
            }
        }
    }

    private GaloisField() {}

    static int power(int exponent) {
        return POWERS[exponent];
    }

    /** Zero has no logarithm, and gets that of one, which leaves it out of a product. */
    static int logarithm(int element) {
        return LOGARITHMS[element];
    }

    /** Multiplies each of a word's eight bytes by x. It has no branch or lookup, so loops over it vectorise. */
    static long timesX(long word) {
        long overflows = word & TOP_BITS;
        return ((word ^ overflows) << 1) ^ ((overflows - (overflows >>> 7)) & REDUCTIONS);
    }
}
