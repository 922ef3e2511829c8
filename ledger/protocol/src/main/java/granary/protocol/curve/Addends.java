package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

/**
 * One curve point in each vector lane, in the form that is cheapest to add to {@link Points}: (y+x)/2, (y-x)/2 and dxy.
 */
final class Addends {
    /** The length of a saved point's three numbers, rounded up to whole vectors. */
static final int ROW_WORDS = 16;

/** A point is saved together with its negation. */
static final int WORDS = 2 * ROW_WORDS;

    final long[] halfSum = Field.zero();
    final long[] halfDifference = Field.zero();
    final long[] dxy = Field.zero();
    private final long[] minusDxy = Field.zero();
private final Transposer transposer = new Transposer();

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
        VectorLane.save(halfDifference, lane, table, start + ROW_WORDS);
VectorLane.save(halfSum, lane, table, start + ROW_WORDS + VectorLane.WORDS);
VectorLane.save(minusDxy, lane, table, start + ROW_WORDS + 2 * VectorLane.WORDS);
    }

    /** Each lane gets entry {@code choice / 2}, negated if its choice is odd. Signs are random, so nothing branches on one. */
    void load(long[] table, int[] choices) {
        long[] columns = transposer.gather(table, choices);
Field.unpack(halfSum, columns, 0);
Field.unpack(halfDifference, columns, VectorLane.WORDS * LANES);
Field.unpack(dxy, columns, 2 * VectorLane.WORDS * LANES);
    }
}
