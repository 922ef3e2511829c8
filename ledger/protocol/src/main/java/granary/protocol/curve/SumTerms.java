package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

import java.util.Arrays;

/**
 * The points of a multi-scalar multiplication, each with its weight. Encoded points are buffered until every vector
 * lane has one to decode.
 */
final class SumTerms {
    /** The {@linkplain Addends#load choice} that adds nothing: the first term is always the identity. */
    static final int NOTHING = 0;

    private final long[] table;
    private final Weights weights;

    private final PointDecoder decoder = new PointDecoder();
    private final Points points = new Points();
    private final Addends addends = new Addends();
    private final byte[][] waiting = new byte[LANES][];
    private final int[] waitingTerms = new int[LANES];
    private int waitingCount;
    private boolean onCurve;

    /**
     * In the capacity, the identity counts as one term and a known point as two. A new instance must be cleared before
     * use.
     */
    SumTerms(int capacity) {
        table = new long[capacity * Addends.WORDS];
        weights = new Weights(capacity);
        addends.set(new Points());
        addends.save(0, table, 0);
    }

    void clear() {
        weights.clear();
        weights.add(Weight.of(0, 0));
        waitingCount = 0;
        onCurve = true;
    }

    /** The sum is cheapest if the short weights come first. */
    void add(byte[] encoding, Weight weight) {
        waiting[waitingCount] = encoding;
        waitingTerms[waitingCount++] = weights.count();
        weights.add(weight);
        if (waitingCount == LANES) {
            decodeWaiting();
        }
    }

    void add(KnownPoint point, Weight weight) {
        System.arraycopy(point.addends(), 0, table, weights.count() * Addends.WORDS, 2 * Addends.WORDS);
        weights.add(weight.lowHalf());
        weights.add(weight.highHalf());
    }

    /** Returns whether every point is on the curve. If not, the terms must not be used. */
    boolean finish() {
        if (waitingCount > 0) {
            Arrays.fill(waiting, waitingCount, LANES, waiting[0]);
            decodeWaiting();
        }
        return onCurve;
    }

    Weights weights() {
        return weights;
    }

    long[] table() {
        return table;
    }

    private void decodeWaiting() {
        onCurve = onCurve && decoder.decode(points, waiting);
        addends.set(points);
        for (int lane = 0; lane < waitingCount; lane++) {
            addends.save(lane, table, waitingTerms[lane]);
        }
        waitingCount = 0;
    }
}
