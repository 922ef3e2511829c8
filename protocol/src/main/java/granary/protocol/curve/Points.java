package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.add;
import static granary.protocol.curve.Field.multiply;
import static granary.protocol.curve.Field.subtract;

/**
 * One point in each lane, in the extended coordinates of Hisil, Wong, Carter and Dawson (2008), each of weight 1. On
 * this curve their formulas are complete: they hold for any points, equal, opposite or of small order.
 */
final class Points {
    /** Room for intermediate values, which the points of one thread share. */
    static final class Scratch {
        private final long[] e = Field.zero();
        private final long[] f = Field.zero();
        private final long[] g = Field.zero();
        private final long[] h = Field.zero();
    }

    final long[] x = Field.zero();
    final long[] y = Curve.ONE.clone();
    final long[] z = Curve.ONE.clone();
    final long[] t = Field.zero();

    private final Scratch scratch;

    /** Starts as the identity. */
    Points(Scratch scratch) {
        this.scratch = scratch;
    }

    void clear() {
        Field.copy(x, Curve.ZERO);
        Field.copy(y, Curve.ONE);
        Field.copy(z, Curve.ONE);
        Field.copy(t, Curve.ZERO);
    }

    void plus(Addends other) {
        subtract(scratch.e, y, x);
        add(scratch.h, y, x);
        multiply(x, scratch.e, other.yMinusX);
        multiply(y, scratch.h, other.yPlusX);
        multiply(t, t, other.twiceDt);
        multiply(z, z, other.twiceZ);
        subtract(scratch.e, y, x);
        add(scratch.h, y, x);
        subtract(scratch.f, z, t);
        add(scratch.g, z, t);
        finish();
    }

    /** Has the heaviest product in the package: e of weight 3 times f of weight 4. */
    void twice() {
        add(t, x, y);
        multiply(t, t, t);
        multiply(x, x, x);
        multiply(y, y, y);
        multiply(z, z, z);
        add(scratch.h, x, y);
        subtract(scratch.e, scratch.h, t);
        subtract(scratch.g, x, y);
        add(z, z, z);
        add(scratch.f, z, scratch.g);
        finish();
    }

    void timesTwoToThe(int power) {
        for (int i = 0; i < power; i++) {
            twice();
        }
    }

    /** Leaves in each of the first {@code width} lanes the sum of all lanes that equal it modulo that power of two. */
    void foldLanes(int width, Addends spare) {
        for (int half = LANES / 2; half >= width; half /= 2) {
            spare.set(this);
            for (int lane = 0; lane < half; lane++) {
                spare.copyLane(lane, lane + half);
            }
            plus(spare);
        }
    }

    boolean isIdentity(int lane) {
        subtract(scratch.e, y, z);
        return Lane.isZero(x, lane) && Lane.isZero(scratch.e, lane);
    }

    private void finish() {
        multiply(x, scratch.e, scratch.f);
        multiply(y, scratch.g, scratch.h);
        multiply(z, scratch.f, scratch.g);
        multiply(t, scratch.e, scratch.h);
    }
}
