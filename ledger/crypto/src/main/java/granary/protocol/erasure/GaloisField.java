package granary.protocol.erasure;

/** Arithmetic in GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. Addition is exclusive or. */
final class GaloisField {
    static final int SIZE = 256;

    private static final int POLYNOMIAL = 0x11d;
    private static final int GROUP_ORDER = SIZE - 1;
    private static final long TOP_BITS = 0x8080808080808080L;
    private static final long REDUCTIONS = 0x1d1d1d1d1d1d1d1dL;

    /** The powers of x, listed twice, so that a sum of two logarithms needs no remainder. */
    private static final int[] POWERS = new int[2 * GROUP_ORDER];

    private static final int[] LOGARITHMS = new int[SIZE];

    static {
        int power = 1;
        for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
            POWERS[exponent] = power;
            POWERS[exponent + GROUP_ORDER] = power;
            LOGARITHMS[power] = exponent;
            power <<= 1;
            if (power >= SIZE) {
                power ^= POLYNOMIAL;
            }
        }
    }

    private GaloisField() {}

    static int multiply(int left, int right) {
        return left == 0 || right == 0 ? 0 : POWERS[LOGARITHMS[left] + LOGARITHMS[right]];
    }

    static int inverse(int element) {
        if (element == 0) {
            throw new ArithmeticException("zero has no inverse");
        }
        return POWERS[GROUP_ORDER - LOGARITHMS[element]];
    }

    /** Multiplies each of a word's eight bytes by x. It has no branch or lookup, so loops over it vectorise. */
    static long timesX(long word) {
        long overflows = word & TOP_BITS;
        return ((word ^ overflows) << 1) ^ ((overflows - (overflows >>> 7)) & REDUCTIONS);
    }
}
