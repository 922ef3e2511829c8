package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.addAndSubtract;
import static granary.protocol.curve.Field.multiply;

/**
 * Decompresses curve points from their y coordinate and the sign of their x. That needs a square root, which all vector
 * lanes compute together.
 */
final class PointDecoder {
    private final Powers powers = new Powers();
    private final double[] u = Field.zero();
    private final double[] v = Field.zero();
    private final double[] power = Field.zero();
    private final double[] spare = Field.zero();

    /**
     * Returns whether all of them are on the curve.
     *
     * @param encodings one for each lane, in the first 32 bytes of its array
     */
    boolean decode(Points target, byte[][] encodings) {
        beginRoot(target, encodings);
        powers.nearRoot(power, spare);
        return endRoot(target, encodings);
    }

    /** Decodes two vectors of points, the second with the help of another decoder, sooner than one after the other. */
    boolean decodeTwo(Points[] targets, byte[][][] encodings, PointDecoder other) {
        beginRoot(targets[0], encodings[0]);
        other.beginRoot(targets[1], encodings[1]);
        powers.nearRoots(new double[][] {power, other.power}, new double[][] {spare, other.spare});
        return endRoot(targets[0], encodings[0]) && other.endRoot(targets[1], encodings[1]);
    }

    /** Gives the same as {@link #decode}, and far sooner if the {@link RootHints} of all the lanes are right. */
    boolean decodeFromHints(Points target, byte[][] encodings, RootHints hints) {
        begin(target, encodings);
        for (int lane = 0; lane < LANES; lane++) {
            hints.load(encodings[lane], target.x, lane);
        }
        if (!correctToRoot(target.x)) {
            return decode(target, encodings);
        }
        finish(target, encodings);
        return true;
    }

    private void begin(Points target, byte[][] encodings) {
        target.clear();
        for (int lane = 0; lane < LANES; lane++) {
            VectorLane.write(target.y, lane, encodings[lane]);
        }
        multiply(u, target.y, target.y);
        multiply(v, u, Curve.D);
        addAndSubtract(spare, u, u, Curve.ONE);
        addAndSubtract(v, spare, v, Curve.ONE);
    }

    private void finish(Points target, byte[][] encodings) {
        addAndSubtract(u, spare, Curve.ZERO, target.x);
        for (int lane = 0; lane < LANES; lane++) {
            if (VectorLane.isOdd(target.x, lane) != encodings[lane][31] < 0) {
                VectorLane.copy(target.x, lane, spare, lane);
            }
        }
        multiply(target.t, target.x, target.y);
    }

    /** If u/v has a root, then u (uv)^((p-5)/8) is a root of either u/v or -u/v. */
    private void beginRoot(Points target, byte[][] encodings) {
        begin(target, encodings);
        multiply(spare, u, v);
    }

    private boolean endRoot(Points target, byte[][] encodings) {
        multiply(target.x, power, u);
        boolean onCurve = correctToRoot(target.x);
        finish(target, encodings);
        return onCurve;
    }

    /** Turns each root of -u/v into one of u/v. Returns false if a lane has a root of neither. */
    private boolean correctToRoot(double[] x) {
        multiply(spare, x, Curve.ROOT_OF_MINUS_ONE);
        multiply(power, x, x);
        multiply(power, power, v);
        addAndSubtract(u, v, power, u);
        for (int lane = 0; lane < LANES; lane++) {
            if (VectorLane.isZero(u, lane)) {
                VectorLane.copy(x, lane, spare, lane);
            } else if (!VectorLane.isZero(v, lane)) {
                return false;
            }
        }
        return true;
    }
}
