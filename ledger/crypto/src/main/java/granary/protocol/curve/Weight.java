package granary.protocol.curve;

/** The scalar by which a curve point is multiplied: a number of 256 bits in two's complement, lowest word first. */
record Weight(long word0, long word1, long word2, long word3) {
    static final int HALF_BITS = 128;

    static Weight of(long low, long high) {
        return new Weight(low, high, high >> 63, high >> 63);
    }

    boolean isShort() {
        return word2 == word1 >> 63 && word3 == word2;
    }

    /** This number is {@code lowHalf() + 2^128 * highHalf()}. */
    Weight lowHalf() {
        return of(word0, word1);
    }

    /** The number must be within 2^254 of zero. */
    Weight highHalf() {
        long borrowed = word1 >>> 63;
        long low = word2 + borrowed;
        return of(low, low == 0 ? word3 + borrowed : word3);
    }
}
