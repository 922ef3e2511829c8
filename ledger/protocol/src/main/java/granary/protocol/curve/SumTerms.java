package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

import java.util.Arrays;
import java.util.function.BiPredicate;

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
    private final Waiting plain = new Waiting(decoder::decode, false);
    private final Waiting newKeys = new Waiting(decoder::decode, true);
    private final Waiting hintedKeys = new Waiting(decoder::decodeFromHints, true);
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
        plain.count = 0;
        newKeys.count = 0;
        hintedKeys.count = 0;
        weights.clear();
        weights.add(Weight.of(0, 0));
        onCurve = true;
    }

    /** The sum is cheapest if the short weights come first. */
    void add(byte[] encoding, Weight weight) {
        plain.add(encoding, weight);
    }

    /** Adds a point that is likely to come again in another sum. */
    void addKey(byte[] encoding, boolean hasHint, Weight weight) {
        (hasHint ? hintedKeys : newKeys).add(encoding, weight);
    }

    void add(KnownPoint point, Weight weight) {
        System.arraycopy(point.addends(), 0, table, weights.count() * Addends.WORDS, 2 * Addends.WORDS);
        weights.add(weight.lowHalf());
        weights.add(weight.highHalf());
    }

    /** Returns whether every point is on the curve. If not, the terms must not be used. */
    boolean finish() {
        plain.decode();
        newKeys.decode();
        hintedKeys.decode();
        return onCurve;
    }

    Weights weights() {
        return weights;
    }

    long[] table() {
        return table;
    }

    /** Encoded points that are all to be decoded in one way. */
    private final class Waiting {
        private final BiPredicate<Points, byte[][]> decoding;
        private final boolean leavesHints;
        private final byte[][] encodings = new byte[LANES][];
        private final int[] terms = new int[LANES];
        private int count;

        Waiting(BiPredicate<Points, byte[][]> decoding, boolean leavesHints) {
            this.decoding = decoding;
            this.leavesHints = leavesHints;
        }

        void add(byte[] encoding, Weight weight) {
            encodings[count] = encoding;
            terms[count++] = weights.count();
            weights.add(weight);
            if (count == LANES) {
                decode();
            }
        }

        void decode() {
            if (count == 0) {
                return;
            }
            Arrays.fill(encodings, count, LANES, encodings[0]);
            onCurve = onCurve && decoding.test(points, encodings);
            addends.set(points);
            for (int lane = 0; lane < count; lane++) {
                addends.save(lane, table, terms[lane]);
                if (leavesHints && onCurve) {
                    RootHints.save(encodings[lane], points.x, lane);
                }
            }
            count = 0;
        }
    }
}
