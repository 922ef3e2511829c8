package granary.protocol.curve;

/**
 * The scalars of a multi-scalar multiplication, laid out word by word, so that one window of them all is read in one
 * sweep.
 */
final class Weights {
    /** A row of zeros, the four words, and a row of signs. */
    private static final int ROWS = 6;

    private final long[][] rows;
    private int count;
    private int leadingShort;

    Weights(int capacity) {
        rows = new long[ROWS][capacity];
    }

    void clear() {
        count = 0;
        leadingShort = 0;
    }

    void add(Weight weight) {
        rows[1][count] = weight.word0();
        rows[2][count] = weight.word1();
        rows[3][count] = weight.word2();
        rows[4][count] = weight.word3();
        rows[5][count] = weight.word3() >> 63;
        if (leadingShort == count && weight.isShort()) {
            leadingShort++;
        }
        count++;
    }

    int count() {
        return count;
    }

    /** Returns the number of weights from the first one that does not fit 128 bits to the end. */
    int longCount() {
        return count - leadingShort;
    }

    /** The weights before this one have the digit zero in this window. */
    int firstIn(int window, int width) {
        return window * width < Weight.HALF_BITS ? 0 : leadingShort;
    }

    /**
     * Computes Booth's digits, from -2^(width-1) to 2^(width-1): the window read as a signed number, plus the bit below
     * it. No carry passes between digits, and a short number's high digits are zero whatever its sign.
     *
     * @param digits is written from {@link #firstIn} on
     */
    void digits(int window, int width, int[] digits) {
        int bit = Long.SIZE + window * width - 1;
        long[] low = rows[Math.min(bit / Long.SIZE, ROWS - 1)];
        long[] high = rows[Math.min(bit / Long.SIZE + 1, ROWS - 1)];
        int shift = bit % Long.SIZE;
        int unused = Long.SIZE - 1 - width;
        for (int term = firstIn(window, width); term < count; term++) {
            long bits = (low[term] >>> shift) | ((high[term] << 1) << (63 - shift));
            digits[term] = (int) ((((bits << unused) >> unused) + 1) >> 1);
        }
    }
}
