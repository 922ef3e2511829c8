package granary.protocol.curve;

import java.util.Arrays;

/** The terms of a sum, sorted by the size of their digit in one window, largest first. Zero digits are left out. */
final class Buckets {
    private final Terms terms;
    private final int width;
    private final int[] digits;
    private final int[] choices;

    /** For each size, how many digits are at least that large. */
    private final int[] ends;

    Buckets(Terms terms, int width) {
        this.terms = terms;
        this.width = width;
        digits = new int[terms.count()];
        choices = new int[terms.count()];
        ends = new int[largestDigit(width) + 1];
    }

    static int largestDigit(int width) {
        return 1 << (width - 1);
    }

    void sort(int window) {
        count(window);
        int start = 0;
        for (int size = ends.length - 1; size >= 0; size--) {
            int members = ends[size];
            ends[size] = start;
            start += members;
        }
        place();
    }

    int atLeast(int size) {
        return ends[size];
    }

    /** The {@linkplain Addends#load choice} at this place in the order. */
    int choice(int place) {
        return place < ends[1] ? choices[place] : Terms.NOTHING;
    }

    private void count(int window) {
        Arrays.fill(ends, 0);
        for (int term = 0; term < digits.length; term++) {
            digits[term] = terms.weight(term).digit(window, width);
            ends[Math.abs(digits[term])]++;
        }
    }

    private void place() {
        for (int term = 0; term < digits.length; term++) {
            choices[ends[Math.abs(digits[term])]++] = 2 * term + (digits[term] >>> 31);
        }
    }
}
