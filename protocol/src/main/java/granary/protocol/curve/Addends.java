package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

/** One point in each lane, in the form that is cheapest to add to {@link Points}: (y+x)/2, (y-x)/2 and dxy. */
final class Addends {
    /** The length of one saved point, which has -dxy too. Its negation is then the same numbers in another order. */
    static final int WORDS = 4 * Lane.WORDS;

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
        Lane.save(halfSum, lane, table, start);
        Lane.save(halfDifference, lane, table, start + Lane.WORDS);
        Lane.save(dxy, lane, table, start + 2 * Lane.WORDS);
        Lane.save(minusDxy, lane, table, start + 3 * Lane.WORDS);
    }

    /** Each lane gets entry {@code choice / 2}, negated if its choice is odd. Signs are random, so nothing branches on one. */
    void load(long[] table, int[] choices) {
        for (int lane = 0; lane < LANES; lane++) {
            int start = (choices[lane] >> 1) * WORDS;
            int swap = (choices[lane] & 1) * Lane.WORDS;
            Lane.load(halfSum, lane, table, start + swap);
            Lane.load(halfDifference, lane, table, start + Lane.WORDS - swap);
            Lane.load(dxy, lane, table, start + 2 * Lane.WORDS + swap);
        }
        Field.unpack(halfSum);
        Field.unpack(halfDifference);
        Field.unpack(dxy);
    }
}
