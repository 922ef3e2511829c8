package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;
import static granary.protocol.curve.Field.addAndSubtract;
import static granary.protocol.curve.Field.multiply;
import static granary.protocol.curve.Field.square;

/**
 * A SIMD vector of curve points, with point addition and doubling. They are in the extended coordinates of Hisil, Wong,
 * Carter and Dawson (2008), each of magnitude 1 as {@link Field} defines it. On this curve their formulas are complete:
 * they hold for any points, equal, opposite or of small order.
 */
final class Points {
    /** The length of one saved point. */
    static final int WORDS = 4 * LIMBS;

    final double[] x = Field.zero();
    final double[] y = Curve.ONE.clone();
    final double[] z = Curve.ONE.clone();
    final double[] t = Field.zero();

    private final double[] e = Field.zero();
    private final double[] f = Field.zero();
    private final double[] g = Field.zero();
    private final double[] h = Field.zero();

    /** Makes every lane the identity, as it is at first. */
    void clear() {
        Field.copy(x, Curve.ZERO);
        Field.copy(y, Curve.ONE);
        Field.copy(z, Curve.ONE);
        Field.copy(t, Curve.ZERO);
    }

    /** The addends hold -dxy so that e and g are the differences, and each last product has a factor of magnitude 1. */
    void add(Addends other) {
        addAndSubtract(h, e, y, x);
        multiply(t, t, other.minusDxy);
        multiply(x, e, other.halfDifference);
        multiply(y, h, other.halfSum);
        addAndSubtract(f, g, z, t);
        addAndSubtract(h, e, y, x);
        finish();
    }

    /** The other points must be a different object. The largest products have f, of magnitude 3. */
    void add(Points other) {
        addAndSubtract(f, e, y, x);
        carry(h, f);
        addAndSubtract(g, f, other.y, other.x);
        multiply(t, t, other.t);
        multiply(z, z, other.z);
        multiply(x, e, f);
        multiply(y, h, g);
        multiply(t, t, Curve.MINUS_TWICE_D);
        addAndSubtract(z, f, z, z);
        addAndSubtract(h, e, y, x);
        addAndSubtract(f, g, z, t);
        finish();
    }

    void timesTwoToThe(int power) {
        for (int i = 0; i < power; i++) {
            twice();
        }
    }

    private void twice() {
        addAndSubtract(f, e, x, y);
        carry(t, f);
        square(x, x);
        square(y, y);
        square(z, z);
        square(t, t);
        addAndSubtract(h, g, x, y);
        addAndSubtract(z, x, z, z);
        addAndSubtract(f, x, z, g);
        addAndSubtract(y, e, h, t);
        finish();
    }

    /** Makes z 1. */
    void normalise(Powers powers) {
        powers.invert(e, z);
        multiply(x, x, e);
        multiply(y, y, e);
        multiply(t, t, e);
        Field.copy(z, Curve.ONE);
    }

    boolean isIdentity(int lane) {
        addAndSubtract(h, e, y, z);
        return VectorLane.isZero(x, lane) && VectorLane.isZero(e, lane);
    }

    void save(int lane, double[] target, int entry) {
        VectorLane.save(x, lane, target, entry * WORDS);
        VectorLane.save(y, lane, target, entry * WORDS + LIMBS);
        VectorLane.save(z, lane, target, entry * WORDS + 2 * LIMBS);
        VectorLane.save(t, lane, target, entry * WORDS + 3 * LIMBS);
    }

    /** Lane 0 gets this entry, and the other lanes those that follow it. */
    void load(double[] source, int firstEntry) {
        load(x, source, firstEntry * WORDS);
        load(y, source, firstEntry * WORDS + LIMBS);
        load(z, source, firstEntry * WORDS + 2 * LIMBS);
        load(t, source, firstEntry * WORDS + 3 * LIMBS);
    }

    private static void load(double[] coordinate, double[] source, int start) {
        for (int lane = 0; lane < LANES; lane++) {
            VectorLane.load(coordinate, lane, source, start + lane * WORDS, 1);
        }
    }

    /** Gives the target the same value, at magnitude 1. */
    private static void carry(double[] target, double[] sum) {
        addAndSubtract(sum, target, sum, Curve.ZERO);
    }

    private void finish() {
        multiply(z, f, g);
        multiply(x, e, f);
        multiply(y, g, h);
        multiply(t, e, h);
    }
}
