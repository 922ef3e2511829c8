package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

import java.util.Arrays;

/** The points of a sum, each with its weight. Encoded points wait until there is one for each lane. */
final class Terms {
    /** The {@linkplain Addends#load choice} that adds nothing: the first term is always the identity. */
    static final int NOTHING = 0;

    private final int[] table;
    private final Weight[] weights;
    private int count;

    private final Decoder decoder = new Decoder();
    private final Points points = new Points();
    private final Addends addends = new Addends();
    private final byte[][] waiting = new byte[LANES][];
    private final int[] waitingTerms = new int[LANES];
    private int waitingCount;
    private boolean onCurve = true;

    /** A known point counts as two. */
    Terms(int capacity) {
        table = new int[(capacity + 1) * Addends.INTS];
        weights = new Weight[capacity + 1];
        addends.save(0, table, 0);
        weights[count++] = Weight.of(0, 0);
    }

    void add(byte[] encoding, Weight weight) {
        waiting[waitingCount] = encoding;
        waitingTerms[waitingCount++] = count;
        weights[count++] = weight;
        if (waitingCount == LANES) {
            decodeWaiting();
        }
    }

    void add(KnownPoint point, Weight weight) {
        System.arraycopy(point.addends(), 0, table, count * Addends.INTS, 2 * Addends.INTS);
        weights[count++] = weight.lowHalf();
        weights[count++] = weight.highHalf();
    }

    /** Returns whether every point is on the curve. If not, the terms must not be used. */
    boolean finish() {
        if (waitingCount > 0) {
            Arrays.fill(waiting, waitingCount, LANES, waiting[0]);
            decodeWaiting();
        }
        return onCurve;
    }

    int count() {
        return count;
    }

    /** How many of the weights do not fit 128 bits. */
    int longCount() {
        int found = 0;
        for (int term = 0; term < count; term++) {
            found += weights[term].isShort() ? 0 : 1;
        }
        return found;
    }

    Weight weight(int term) {
        return weights[term];
    }

    int[] table() {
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
