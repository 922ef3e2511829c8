package granary.protocol.curve;

import static granary.protocol.curve.Field.multiply;
import static granary.protocol.curve.Field.square;

/**
 * Computes the two fixed exponentiations, for square roots and inverses, on one field element in each vector lane. The
 * target must not be the base.
 */
final class Powers {
    private final long[] ones10 = Field.zero();
    private final long[] ones50 = Field.zero();
    private final long[] shifted = Field.zero();

    /** Raises to (p-5)/8, which in binary is 250 ones, a zero and a one. Each step appends one run to another. */
    void nearRoot(long[] target, long[] base) {
        append(target, base, 1, base);
        append(target, target, 2, target);
        append(target, target, 1, base);
        append(ones10, target, 5, target);
        append(target, ones10, 10, ones10);
        append(target, target, 20, target);
        append(ones50, target, 10, ones10);
        append(target, ones50, 50, ones50);
        append(target, target, 100, target);
        append(target, target, 50, ones50);
        append(target, target, 2, base);
    }

    /** Raises to p-2, which is (p-5)/8 followed by the bits 011. */
    void invert(long[] target, long[] base) {
        nearRoot(target, base);
        append(target, target, 2, base);
        append(target, target, 1, base);
    }

    private void append(long[] target, long[] high, int bits, long[] low) {
        Field.copy(shifted, high);
        for (int i = 0; i < bits; i++) {
            square(shifted, shifted);
        }
        multiply(target, shifted, low);
    }
}
