package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;

/** One point in each lane, in the form that is cheapest to add to {@link Points}. No weight is above 2. */
final class Addends {
    /** The length of one lane's point in a table. A limb of weight 2 fits an int. */
    static final int INTS = 4 * LIMBS;

    /** A table whose only entry is the identity. */
    private static final int[] IDENTITY = identity();

    final long[] yPlusX = Field.zero();
    final long[] yMinusX = Field.zero();
    final long[] twiceZ = Field.zero();
    final long[] twiceDt = Field.zero();

    void set(Points points) {
        Field.add(yPlusX, points.y, points.x);
        Field.subtract(yMinusX, points.y, points.x);
        Field.add(twiceZ, points.z, points.z);
        Field.multiply(twiceDt, points.t, Curve.TWICE_D);
    }

    void copyLane(int lane, int sourceLane) {
        Lane.copy(yPlusX, lane, yPlusX, sourceLane);
        Lane.copy(yMinusX, lane, yMinusX, sourceLane);
        Lane.copy(twiceZ, lane, twiceZ, sourceLane);
        Lane.copy(twiceDt, lane, twiceDt, sourceLane);
    }

    void save(int lane, int[] table, int entry) {
        int start = entry * INTS;
        for (int limb = 0; limb < LIMBS; limb++) {
            int at = limb * LANES + lane;
            table[start + limb] = (int) yPlusX[at];
            table[start + LIMBS + limb] = (int) yMinusX[at];
            table[start + 2 * LIMBS + limb] = (int) twiceZ[at];
            table[start + 3 * LIMBS + limb] = (int) twiceDt[at];
        }
    }

    /** Puts a multiple of P in the lane, where the table has P at {@code first}, then 2P, and so on. */
    void pick(int lane, int[] table, int first, int multiple) {
        int[] source = multiple == 0 ? IDENTITY : table;
        int start = multiple == 0 ? 0 : (first + Math.abs(multiple) - 1) * INTS;
        // Negating a point negates x and t. The sign is random, so a branch on it would be guessed wrong half the time.
        int negative = multiple >> 31;
        int swap = negative & LIMBS;
        for (int limb = 0; limb < LIMBS; limb++) {
            int at = limb * LANES + lane;
            yPlusX[at] = source[start + swap + limb];
            yMinusX[at] = source[start + LIMBS - swap + limb];
            twiceZ[at] = source[start + 2 * LIMBS + limb];
            twiceDt[at] = (source[start + 3 * LIMBS + limb] ^ negative) - negative;
        }
    }

    private static int[] identity() {
        var table = new int[INTS];
        table[0] = 1;
        table[LIMBS] = 1;
        table[2 * LIMBS] = 2;
        return table;
    }
}
