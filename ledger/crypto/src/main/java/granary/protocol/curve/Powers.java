package granary.protocol.curve;

import static granary.protocol.curve.Field.multiply;
import static granary.protocol.curve.Field.square;

/**
 * Computes the two fixed exponentiations, for square roots and inverses, on one field element in each vector lane. The
 * target must not be the base.
 */
final class Powers {
    private final double[][] ones10 = {Field.zero(), Field.zero()};
    private final double[][] ones50 = {Field.zero(), Field.zero()};
    private final double[][] shifted = {Field.zero(), Field.zero()};

    /** How many elements are being raised. Each squaring waits for the one before it, and a second element's fills that time. */
    private int chains;

    void nearRoot(double[] target, double[] base) {
        nearRoots(new double[][] {target}, new double[][] {base});
    }

    /** Raises one or two elements to (p-5)/8, which in binary is 250 ones, a zero and a one. Each step appends one run to another. */
    void nearRoots(double[][] target, double[][] base) {
        chains = base.length;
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
    void invert(double[] inverse, double[] element) {
        double[][] target = {inverse};
        double[][] base = {element};
        nearRoots(target, base);
        append(target, target, 2, base);
        append(target, target, 1, base);
    }

    private void append(double[][] target, double[][] high, int bits, double[][] low) {
        for (int i = 0; i < bits; i++) {
            for (int chain = 0; chain < chains; chain++) {
                square(shifted[chain], i == 0 ? high[chain] : shifted[chain]);
            }
        }
        for (int chain = 0; chain < chains; chain++) {
            multiply(target[chain], shifted[chain], low[chain]);
        }
    }
}
