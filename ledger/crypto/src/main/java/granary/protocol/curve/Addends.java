package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;

/**
 * One curve point in each vector lane, in the form that is cheapest to add to {@link Points}: (y+x)/2, (y-x)/2 and -dxy.
 */
final class Addends {
    /** The length of one saved point. */
    static final int WORDS = 3 * LIMBS;

    final double[] halfSum = Field.zero();
    final double[] halfDifference = Field.zero();
    final double[] minusDxy = Field.zero();

    /** The points must have z = 1. */
    void set(Points points) {
        Field.addAndSubtract(halfSum, halfDifference, points.y, points.x);
        Field.multiply(minusDxy, points.t, Curve.MINUS_D);
        Field.multiply(halfSum, halfSum, Curve.HALF);
        Field.multiply(halfDifference, halfDifference, Curve.HALF);
    }

    void save(int lane, double[] table, int entry) {
        int start = entry * WORDS;
        VectorLane.save(halfSum, lane, table, start);
        VectorLane.save(halfDifference, lane, table, start + LIMBS);
        VectorLane.save(minusDxy, lane, table, start + 2 * LIMBS);
    }

    /** Each lane gets entry {@code choice / 2}, negated if its choice is odd. Signs are random, so nothing branches on one. */
    void load(double[] table, int[] choices, int first) {
        for (int lane = 0; lane < LANES; lane++) {
            int start = (choices[first + lane] >> 1) * WORDS;
            int negated = choices[first + lane] & 1;
            VectorLane.load(halfSum, lane, table, start + negated * LIMBS, 1);
            VectorLane.load(halfDifference, lane, table, start + LIMBS - negated * LIMBS, 1);
            VectorLane.load(minusDxy, lane, table, start + 2 * LIMBS, 1 - 2 * negated);
        }
    }
}
