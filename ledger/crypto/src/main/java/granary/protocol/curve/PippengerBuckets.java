package granary.protocol.curve;

import java.util.Arrays;

/**
 * The buckets of one window of Pippenger's method: the terms of a sum, sorted by the size of their digit, largest
 * first. Zero digits are left out.
 */
final class PippengerBuckets {
    static final int MAX_WIDTH = 8;

    private final int[] choices;

    /** For each size, how many digits are at least that large. */
    private final int[] ends = new int[largestDigit(MAX_WIDTH) + 1];

    PippengerBuckets(int capacity) {
        choices = new int[capacity];
    }

    static int largestDigit(int width) {
        return 1 << (width - 1);
    }

    /** Takes the digits of the terms in this range. */
    void sort(int[] digits, int from, int until, int width) {
        Arrays.fill(ends, 0);
        for (int term = from; term < until; term++) {
            ends[Math.abs(digits[term])]++;
        }
        int start = 0;
        for (int size = largestDigit(width); size >= 0; size--) {
            int members = ends[size];
            ends[size] = start;
            start += members;
        }
        for (int term = from; term < until; term++) {
            choices[ends[Math.abs(digits[term])]++] = 2 * term + (digits[term] >>> 31);
        }
    }

    int atLeast(int size) {
        return ends[size];
    }

    /** The {@linkplain Addends#load choice} at this place in the order. */
    int choice(int place) {
        return place < ends[1] ? choices[place] : SumTerms.NOTHING;
    }
}
