package granary.protocol.curve;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A curve point P that is decoded once and kept, with 2^128 P beside it. A weight on it splits into two of half the
 * length, so a sum of known points and short weights needs half the doublings.
 *
 * @param addends the two points, as {@link Addends} saves them
 */
record KnownPoint(double[] addends) {
    /** Returns null if the encoding is not on the curve. */
    static @Nullable KnownPoint of(byte[] encoding) {
        var encodings = new byte[Field.LANES][];
        Arrays.fill(encodings, encoding);
        var points = new Points();
        if (!new PointDecoder().decode(points, encodings)) {
            return null;
        }
        var saved = new double[2 * Addends.WORDS];
        var addends = new Addends();
        addends.set(points);
        addends.save(0, saved, 0);
        points.timesTwoToThe(Weight.HALF_BITS);
        points.normalise(new Powers());
        addends.set(points);
        addends.save(0, saved, 1);
        return new KnownPoint(saved);
    }
}
