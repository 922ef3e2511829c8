package granary.protocol.curve;

/** What a point is multiplied by: a number of 256 bits in two's complement, lowest word first. */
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

    /** For a number within 2^254 of zero. */
    Weight highHalf() {
        long borrowed = word1 >>> 63;
        long low = word2 + borrowed;
        return of(low, low == 0 ? word3 + borrowed : word3);
    }

    /**
     * Booth's digit, from -2^(width-1) to 2^(width-1): the window read as a signed number, plus the bit below it. No
     * carry passes between digits, and a short number's high digits are zero whatever its sign.
     */
    int digit(int window, int width) {
        long bits = window == 0 ? word0 << 1 : bitsFrom(window * width - 1);
        int unused = Long.SIZE - 1 - width;
        long signed = (bits << unused) >> unused;
        return (int) ((signed + 1) >> 1);
    }

    private long bitsFrom(int bit) {
        int shift = bit & 63;
        return (word(bit >> 6) >>> shift) | ((word((bit >> 6) + 1) << 1) << (63 - shift));
    }

    private long word(int index) {
        return switch (index) {
            case 0 -> word0;
            case 1 -> word1;
            case 2 -> word2;
            case 3 -> word3;
            default -> word3 >> 63;
        };
    }
}
