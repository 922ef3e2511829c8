package granary.protocol.curve;

import static granary.protocol.curve.Field.LIMBS;

/** One point in each lane, in the form that is cheapest to add to {@link Points}: (y+x)/2, (y-x)/2 and dxy. */
final class Addends {
    /** The length of one saved point, which has -dxy too. Its negation is then the same numbers in another order. */
    static final int INTS = 4 * LIMBS;

    final long[] halfSum = Curve.HALF.clone();
    final long[] halfDifference = Curve.HALF.clone();
    final long[] dxy = Field.zero();
    private final long[] minusDxy = Field.zero();

    /** The points must have z = 1. Until this is called, every lane is the identity. */
    void set(Points points) {
        Field.addAndSubtract(halfSum, halfDifference, points.y, points.x);
        Field.multiply(dxy, points.t, Curve.D);
        Field.addAndSubtract(dxy, minusDxy, Curve.ZERO, dxy);
        Field.multiply(halfSum, halfSum, Curve.HALF);
        Field.multiply(halfDifference, halfDifference, Curve.HALF);
    }

    void save(int lane, int[] table, int entry) {
        int start = entry * INTS;
        Lane.save(halfSum, lane, table, start);
        Lane.save(halfDifference, lane, table, start + LIMBS);
        Lane.save(dxy, lane, table, start + 2 * LIMBS);
        Lane.save(minusDxy, lane, table, start + 3 * LIMBS);
    }

    /** Loads entry {@code choice / 2}, negated if the choice is odd. Signs are random, so nothing branches on one. */
    void load(int lane, int[] table, int choice) {
        int start = (choice >> 1) * INTS;
        int swap = (choice & 1) * LIMBS;
        Lane.load(halfSum, lane, table, start + swap);
        Lane.load(halfDifference, lane, table, start + LIMBS - swap);
        Lane.load(dxy, lane, table, start + 2 * LIMBS + swap);
    }
}
