package granary.protocol.curve;

import static jdk.incubator.vector.VectorOperators.ASHR;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Arithmetic modulo 2^255 - 19, on one number in each lane. A number is nine signed limbs of 29 bits, and an element is
 * a {@code long[]} that holds limb 0 of every lane, then limb 1 of every lane, and so on.
 *
 * <p>Sums are not carried, so the caller keeps count of <em>magnitude</em>. A product, and anything that {@link Lane}
 * writes, has magnitude 1: no limb is further from zero than 2^28 + 2^17. Adding or subtracting adds the magnitudes.
 *
 * <p>The target of an operation may be one of its operands.
 */
final class Field {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    static final int LANES = SPECIES.length();
    static final int LIMBS = 9;
    static final int LIMB_BITS = 29;
    static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    static final long HALF_LIMB = 1L << (LIMB_BITS - 1);

    /** What a tenth limb is worth in the first: 2^261 = 19 * 2^6. */
    private static final long WRAP = 19 << 6;

    // Loaded from arrays, these stay in registers. The compiler would rebuild a constant at each use.
    private static final long[] MASKS = inEachLane(LIMB_MASK);
    private static final long[] SHIFTS = inEachLane(LIMB_BITS);
    private static final long[] HALVES = inEachLane(HALF_LIMB);
    private static final long[] WRAPS = inEachLane(WRAP);

    private Field() {}

    static long[] zero() {
        return new long[LIMBS * LANES];
    }

    static void copy(long[] target, long[] a) {
        System.arraycopy(a, 0, target, 0, LIMBS * LANES);
    }

    /** Nearly every formula wants both, and each method here is one more that must be compiled before use. */
    static void addAndSubtract(long[] sum, long[] difference, long[] a, long[] b) {
        for (int at = 0; at < LIMBS * LANES; at += LANES) {
            LongVector left = LongVector.fromArray(SPECIES, a, at);
            LongVector right = LongVector.fromArray(SPECIES, b, at);
            left.add(right).intoArray(sum, at);
            left.sub(right).intoArray(difference, at);
        }
    }

    /**
     * The magnitudes, multiplied, must not pass 14: a column sums nine products of limbs, and 9 * 14 * 2^56 is below 2^63.
     *
     * <p>It is one method because vectors stay in registers only within a method, and a loop because the compiler's
     * time grows with each vector operation that is written out.
     */
    static void multiply(long[] target, long[] a, long[] b) {
        LongVector mask = LongVector.fromArray(SPECIES, MASKS, 0);
        LongVector bits = LongVector.fromArray(SPECIES, SHIFTS, 0);
        LongVector wrap = LongVector.fromArray(SPECIES, WRAPS, 0);
        LongVector b0 = LongVector.fromArray(SPECIES, b, 0);
        LongVector b1 = LongVector.fromArray(SPECIES, b, LANES);
        LongVector b2 = LongVector.fromArray(SPECIES, b, 2 * LANES);
        LongVector b3 = LongVector.fromArray(SPECIES, b, 3 * LANES);
        LongVector b4 = LongVector.fromArray(SPECIES, b, 4 * LANES);
        LongVector b5 = LongVector.fromArray(SPECIES, b, 5 * LANES);
        LongVector b6 = LongVector.fromArray(SPECIES, b, 6 * LANES);
        LongVector b7 = LongVector.fromArray(SPECIES, b, 7 * LANES);
        LongVector b8 = LongVector.fromArray(SPECIES, b, 8 * LANES);
        LongVector top = LongVector.fromArray(SPECIES, a, (LIMBS - 1) * LANES);
        LongVector h0 = top.mul(b0);
        LongVector h1 = top.mul(b1);
        LongVector h2 = top.mul(b2);
        LongVector h3 = top.mul(b3);
        LongVector h4 = top.mul(b4);
        LongVector h5 = top.mul(b5);
        LongVector h6 = top.mul(b6);
        LongVector h7 = top.mul(b7);
        LongVector h8 = top.mul(b8);

        // Horner's rule over the limbs of a. The column that leaves at the top comes back at the bottom, in two halves.
        // The loop counts by shifting so that the compiler does not unroll it, which would spill the registers.
        for (int row = 1 << (LIMBS - 2); row != 0; row >>>= 1) {
            LongVector limb = LongVector.fromArray(SPECIES, a, Integer.numberOfTrailingZeros(row) * LANES);
            LongVector leaving = h8;
            h8 = h7.add(limb.mul(b8));
            h7 = h6.add(limb.mul(b7));
            h6 = h5.add(limb.mul(b6));
            h5 = h4.add(limb.mul(b5));
            h4 = h3.add(limb.mul(b4));
            h3 = h2.add(limb.mul(b3));
            h2 = h1.add(limb.mul(b2));
            h1 = h0.add(limb.mul(b1)).add(leaving.lanewise(ASHR, bits).mul(wrap));
            h0 = limb.mul(b0).add(leaving.and(mask).mul(wrap));
        }

        // Half a limb is added before each carry and taken away after it, which centres the limbs on zero.
        LongVector half = LongVector.fromArray(SPECIES, HALVES, 0);
        h0 = h0.add(half);
        h1 = h1.add(half).add(h0.lanewise(ASHR, bits));
        h2 = h2.add(half).add(h1.lanewise(ASHR, bits));
        h3 = h3.add(half).add(h2.lanewise(ASHR, bits));
        h4 = h4.add(half).add(h3.lanewise(ASHR, bits));
        h5 = h5.add(half).add(h4.lanewise(ASHR, bits));
        h6 = h6.add(half).add(h5.lanewise(ASHR, bits));
        h7 = h7.add(half).add(h6.lanewise(ASHR, bits));
        h8 = h8.add(half).add(h7.lanewise(ASHR, bits));
        h0 = h0.and(mask).add(h8.lanewise(ASHR, bits).mul(wrap));
        h0.and(mask).sub(half).intoArray(target, 0);
        h1.and(mask).sub(half).add(h0.lanewise(ASHR, bits)).intoArray(target, LANES);
        h2.and(mask).sub(half).intoArray(target, 2 * LANES);
        h3.and(mask).sub(half).intoArray(target, 3 * LANES);
        h4.and(mask).sub(half).intoArray(target, 4 * LANES);
        h5.and(mask).sub(half).intoArray(target, 5 * LANES);
        h6.and(mask).sub(half).intoArray(target, 6 * LANES);
        h7.and(mask).sub(half).intoArray(target, 7 * LANES);
        h8.and(mask).sub(half).intoArray(target, 8 * LANES);
    }

    /**
     * The magnitude must not pass 3. It takes 45 products where a multiplication takes 81, and two thirds of the time.
     * Columns 0 to 8 are {@code low} in turn, and columns 9 to 16 are {@code high}, which wraps round into them.
     */
    static void square(long[] target, long[] a) {
        LongVector mask = LongVector.fromArray(SPECIES, MASKS, 0);
        LongVector bits = LongVector.fromArray(SPECIES, SHIFTS, 0);
        LongVector wrap = LongVector.fromArray(SPECIES, WRAPS, 0);
        LongVector half = LongVector.fromArray(SPECIES, HALVES, 0);
        LongVector a0 = LongVector.fromArray(SPECIES, a, 0);
        LongVector a1 = LongVector.fromArray(SPECIES, a, LANES);
        LongVector a2 = LongVector.fromArray(SPECIES, a, 2 * LANES);
        LongVector a3 = LongVector.fromArray(SPECIES, a, 3 * LANES);
        LongVector a4 = LongVector.fromArray(SPECIES, a, 4 * LANES);
        LongVector a5 = LongVector.fromArray(SPECIES, a, 5 * LANES);
        LongVector a6 = LongVector.fromArray(SPECIES, a, 6 * LANES);
        LongVector a7 = LongVector.fromArray(SPECIES, a, 7 * LANES);
        LongVector a8 = LongVector.fromArray(SPECIES, a, 8 * LANES);
        LongVector d0 = a0.add(a0);
        LongVector d1 = a1.add(a1);
        LongVector d2 = a2.add(a2);
        LongVector d3 = a3.add(a3);
        LongVector d4 = a4.add(a4);
        LongVector d5 = a5.add(a5);
        LongVector d6 = a6.add(a6);
        LongVector d7 = a7.add(a7);

        LongVector high = d1.mul(a8).add(d2.mul(a7)).add(d3.mul(a6)).add(d4.mul(a5));
        LongVector h0 = a0.mul(a0).add(half).add(high.and(mask).mul(wrap));
        LongVector low = h0;
        high = d2.mul(a8).add(d3.mul(a7)).add(d4.mul(a6)).add(a5.mul(a5)).add(high.lanewise(ASHR, bits));
        low = d0.mul(a1).add(half).add(high.and(mask).mul(wrap)).add(low.lanewise(ASHR, bits));
        LongVector h1 = low;
        high = d3.mul(a8).add(d4.mul(a7)).add(d5.mul(a6)).add(high.lanewise(ASHR, bits));
        low = d0.mul(a2).add(a1.mul(a1)).add(half).add(high.and(mask).mul(wrap)).add(low.lanewise(ASHR, bits));
        low.and(mask).sub(half).intoArray(target, 2 * LANES);
        high = d4.mul(a8).add(d5.mul(a7)).add(a6.mul(a6)).add(high.lanewise(ASHR, bits));
        low = d0.mul(a3).add(d1.mul(a2)).add(half).add(high.and(mask).mul(wrap)).add(low.lanewise(ASHR, bits));
        low.and(mask).sub(half).intoArray(target, 3 * LANES);
        high = d5.mul(a8).add(d6.mul(a7)).add(high.lanewise(ASHR, bits));
        low = d0.mul(a4)
                .add(d1.mul(a3))
                .add(a2.mul(a2))
                .add(half)
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(ASHR, bits));
        low.and(mask).sub(half).intoArray(target, 4 * LANES);
        high = d6.mul(a8).add(a7.mul(a7)).add(high.lanewise(ASHR, bits));
        low = d0.mul(a5)
                .add(d1.mul(a4))
                .add(d2.mul(a3))
                .add(half)
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(ASHR, bits));
        low.and(mask).sub(half).intoArray(target, 5 * LANES);
        high = d7.mul(a8).add(high.lanewise(ASHR, bits));
        low = d0.mul(a6)
                .add(d1.mul(a5))
                .add(d2.mul(a4))
                .add(a3.mul(a3))
                .add(half)
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(ASHR, bits));
        low.and(mask).sub(half).intoArray(target, 6 * LANES);
        high = a8.mul(a8).add(high.lanewise(ASHR, bits));
        low = d0.mul(a7)
                .add(d1.mul(a6))
                .add(d2.mul(a5))
                .add(d3.mul(a4))
                .add(half)
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(ASHR, bits));
        low.and(mask).sub(half).intoArray(target, 7 * LANES);
        low = d0.mul(a8)
                .add(d1.mul(a7))
                .add(d2.mul(a6))
                .add(d3.mul(a5))
                .add(a4.mul(a4))
                .add(half)
                .add(high.lanewise(ASHR, bits).mul(wrap))
                .add(low.lanewise(ASHR, bits));
        low.and(mask).sub(half).intoArray(target, 8 * LANES);

        h0 = h0.and(mask).add(low.lanewise(ASHR, bits).mul(wrap));
        h0.and(mask).sub(half).intoArray(target, 0);
        h1.and(mask).sub(half).add(h0.lanewise(ASHR, bits)).intoArray(target, LANES);
    }

    private static long[] inEachLane(long value) {
        var lanes = new long[LANES];
        Arrays.fill(lanes, value);
        return lanes;
    }
}
