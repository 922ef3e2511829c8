package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

import java.util.Arrays;

/**
 * The buckets of one window of Pippenger's method: the terms of a sum, sorted by the size of their digit, largest
 * first. Zero digits are left out.
 */
final class PippengerBuckets {
    static final int MAX_WIDTH = 8;

    /** The {@linkplain Addends#load choices} of all the lanes, a step after a step. These buckets fill one lane. */
    private final int[] choices;

    private final int lane;

    /** For each size, how many digits are at least that large. */
    private final int[] ends = new int[largestDigit(MAX_WIDTH) + 1];

    PippengerBuckets(int[] choices, int lane) {
        this.choices = choices;
        this.lane = lane;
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
            choices[ends[Math.abs(digits[term])]++ * LANES + lane] = 2 * term + (digits[term] >>> 31);
        }
    }

    int atLeast(int size) {
        return ends[size];
    }

    /** Has the lane add nothing from the end of its terms up to that step. */
    void idleUntil(int steps) {
        for (int step = ends[1]; step < steps; step++) {
            choices[step * LANES + lane] = SumTerms.NOTHING;
        }
    }
}
