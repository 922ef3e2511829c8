package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

/**
 * One curve point in each vector lane, in the form that is cheapest to add to {@link Points}: (y+x)/2, (y-x)/2 and dxy.
 */
final class Addends {
    /** The length of one saved point, which includes -dxy. Its negation is then the same numbers in another order. */
    static final int WORDS = 4 * VectorLane.WORDS;

    final long[] halfSum = Field.zero();
    final long[] halfDifference = Field.zero();
    final long[] dxy = Field.zero();
    private final long[] minusDxy = Field.zero();

    /** The points must have z = 1. */
    void set(Points points) {
        Field.addAndSubtract(halfSum, halfDifference, points.y, points.x);
        Field.multiply(dxy, points.t, Curve.D);
        Field.addAndSubtract(dxy, minusDxy, Curve.ZERO, dxy);
        Field.multiply(halfSum, halfSum, Curve.HALF);
        Field.multiply(halfDifference, halfDifference, Curve.HALF);
    }

    void save(int lane, long[] table, int entry) {
        int start = entry * WORDS;
        VectorLane.save(halfSum, lane, table, start);
        VectorLane.save(halfDifference, lane, table, start + VectorLane.WORDS);
        VectorLane.save(dxy, lane, table, start + 2 * VectorLane.WORDS);
        VectorLane.save(minusDxy, lane, table, start + 3 * VectorLane.WORDS);
    }

    /** Each lane gets entry {@code choice / 2}, negated if its choice is odd. Signs are random, so nothing branches on one. */
    void load(long[] table, int[] choices) {
        for (int lane = 0; lane < LANES; lane++) {
            int start = (choices[lane] >> 1) * WORDS;
            int swap = (choices[lane] & 1) * VectorLane.WORDS;
            VectorLane.load(halfSum, lane, table, start + swap);
            VectorLane.load(halfDifference, lane, table, start + VectorLane.WORDS - swap);
            VectorLane.load(dxy, lane, table, start + 2 * VectorLane.WORDS + swap);
        }
        Field.unpack(halfSum);
        Field.unpack(halfDifference);
        Field.unpack(dxy);
    }
}
