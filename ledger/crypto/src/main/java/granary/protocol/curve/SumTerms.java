package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

import granary.protocol.codec.LayoutWriter;
import org.jspecify.annotations.Nullable;

/**
 * The points of a multi-scalar multiplication, each with its weight. Encoded points are buffered until every vector
 * lane has one to decode.
 */
final class SumTerms {
    /** The {@linkplain Addends#load choice} that adds nothing: the first term is always the identity. */
    static final int NOTHING = 0;

    private final double[] table;
    private final Weights weights;

    private final PointDecoder decoder = new PointDecoder();
    private final PointDecoder secondDecoder = new PointDecoder();
    private final Points[] points = {new Points(), new Points()};
    private final Addends addends = new Addends();
    private final Waiting plain = new Waiting();
    private final Waiting newKeys = new Waiting();
    private final Waiting recentKeys = new Waiting();
    private final Waiting hintedKeys = new Waiting();
    private final Waiting hintedCommitments = new Waiting();
    private @Nullable LayoutWriter found;
    private boolean onCurve;

    /**
     * In the capacity, the identity counts as one term and a known point as two. A new instance must be cleared before
     * use.
     */
    SumTerms(int capacity) {
        table = new double[capacity * Addends.WORDS];
        weights = new Weights(capacity);
        addends.set(new Points());
        addends.save(0, table, 0);
    }

    void clear() {
        plain.count = 0;
        newKeys.count = 0;
        recentKeys.count = 0;
        hintedKeys.count = 0;
        hintedCommitments.count = 0;
        found = null;
        weights.clear();
        weights.add(Weight.of(0, 0));
        onCurve = true;
    }

    /** The sum is cheapest if the short weights come first. */
    void add(byte[] encoding, Weight weight) {
        plain.add(encoding, weight);
    }

    /** Has a hint written for each point whose root has to be found, until the terms are cleared. */
    void writeHintsTo(@Nullable LayoutWriter hints) {
        found = hints;
    }

    /** Adds a signature's R, for which the table has a hint. */
    void addHinted(byte[] signature, RootHints hints, Weight weight) {
        hintedCommitments.source = hints;
        hintedCommitments.add(signature, weight);
    }

    /** Adds a point that is likely to come again in another sum. The table has a hint for it, or is null. */
    void addKey(byte[] encoding, @Nullable RootHints hints, Weight weight) {
        Waiting keys = hints == null ? newKeys : hints.equals(RootHints.ofKeys()) ? recentKeys : hintedKeys;
        keys.source = hints;
        keys.memory = RootHints.ofKeys();
        keys.add(encoding, weight);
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
        recentKeys.decode();
        hintedKeys.decode();
        hintedCommitments.decode();
        return onCurve;
    }

    Weights weights() {
        return weights;
    }

    double[] table() {
        return table;
    }

    /** Encoded points that are all to be decoded in one way, two vectors at a time. */
    private final class Waiting {
        private final byte[][][] encodings = new byte[2][LANES][];
        private final int[] terms = new int[2 * LANES];
        private int count;

        /** Where their hints are, if they have any. */
        private @Nullable RootHints source;

        /** Where their roots are to be remembered, if anywhere. */
        private @Nullable RootHints memory;

        void add(byte[] encoding, Weight weight) {
            encodings[count / LANES][count % LANES] = encoding;
            terms[count++] = weights.count();
            weights.add(weight);
            if (count == terms.length) {
                decode();
            }
        }

        void decode() {
            int vectors = Math.ceilDiv(count, LANES);
            for (int spare = count; spare < vectors * LANES; spare++) {
                encodings[spare / LANES][spare % LANES] = encodings[0][0];
            }
            onCurve = onCurve && decodeVectors(vectors);
            for (int i = 0; onCurve && i < count; i++) {
                if (i % LANES == 0) {
                    addends.set(points[i / LANES]);
                }
                addends.save(i % LANES, table, terms[i]);
                byte[] encoding = encodings[i / LANES][i % LANES];
                if (memory != null) {
                    memory.save(encoding, points[i / LANES].x, i % LANES);
                }
                if (found != null && source == null) {
                    RootHints.write(found, encoding, points[i / LANES].x, i % LANES);
                }
            }
            count = 0;
        }

        private boolean decodeVectors(int vectors) {
            if (vectors == 2 && source == null) {
                return decoder.decodeTwo(points, encodings, secondDecoder);
            }
            boolean all = true;
            for (int i = 0; i < vectors; i++) {
                all &= source != null
                        ? decoder.decodeFromHints(points[i], encodings[i], source)
                        : decoder.decode(points[i], encodings[i]);
            }
            return all;
        }
    }
}
