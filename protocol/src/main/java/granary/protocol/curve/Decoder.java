package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.add;
import static granary.protocol.curve.Field.multiply;
import static granary.protocol.curve.Field.subtract;

/** Recovers points from their y and the sign of their x. It takes a square root, which all lanes take in step. */
final class Decoder {
    private final long[] u = Field.zero();
    private final long[] v = Field.zero();
    private final long[] base = Field.zero();
    private final long[] ones10 = Field.zero();
    private final long[] ones50 = Field.zero();
    private final long[] power = Field.zero();
    private final long[] spare = Field.zero();

    /**
     * @param encodings one for each lane, in the first 32 bytes of its array
     * @return false if any of them is not on the curve
     */
    boolean decode(Points target, byte[][] encodings) {
        target.clear();
        for (int lane = 0; lane < LANES; lane++) {
            Lane.write(target.y, lane, encodings[lane]);
        }
        multiply(u, target.y, target.y);
        multiply(v, u, Curve.D);
        subtract(u, u, Curve.ONE);
        add(v, v, Curve.ONE);
        if (!rootOfRatio(target.x)) {
            return false;
        }
        for (int lane = 0; lane < LANES; lane++) {
            if (Lane.isOdd(target.x, lane) != encodings[lane][31] < 0) {
                Lane.negate(target.x, lane);
            }
        }
        multiply(target.t, target.x, target.y);
        return true;
    }

    /** If u/v has a root, then u (uv)^((p-5)/8) is a root of either u/v or -u/v. */
    private boolean rootOfRatio(long[] x) {
        multiply(base, u, v);
        raiseBase();
        multiply(x, power, u);
        multiply(spare, x, Curve.ROOT_OF_MINUS_ONE);
        multiply(power, x, x);
        multiply(power, power, v);
        subtract(v, power, u);
        add(u, power, u);
        for (int lane = 0; lane < LANES; lane++) {
            if (Lane.isZero(u, lane)) {
                Lane.copy(x, lane, spare, lane);
            } else if (!Lane.isZero(v, lane)) {
                return false;
            }
        }
        return true;
    }

    /** In binary (p-5)/8 is 250 ones, a zero and a one. Each step appends one run of ones to another. */
    private void raiseBase() {
        append(power, base, 1, base);
        append(power, power, 2, power);
        append(power, power, 1, base);
        append(ones10, power, 5, power);
        append(power, ones10, 10, ones10);
        append(power, power, 20, power);
        append(ones50, power, 10, ones10);
        append(power, ones50, 50, ones50);
        append(power, power, 100, power);
        append(power, power, 50, ones50);
        append(power, power, 2, base);
    }

    private void append(long[] target, long[] high, int bits, long[] low) {
        Field.copy(spare, high);
        for (int i = 0; i < bits; i++) {
            multiply(spare, spare, spare);
        }
        multiply(target, spare, low);
    }
}
