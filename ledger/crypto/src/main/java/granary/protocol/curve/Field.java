package granary.protocol.curve;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vectorised field arithmetic modulo 2^255 - 19, on one number in each SIMD lane. A number is nine unsigned limbs of 29
 * bits, and an element is a {@code long[]} that holds limb 0 of every lane, then limb 1 of every lane, and so on.
 *
 * <p>Sums are not carried, so the caller keeps count of <em>magnitude</em>. A product, a difference, and anything that
 * {@link VectorLane} writes, has magnitude 1: no limb is above 2^29 + 2^17. Adding adds the magnitudes. No magnitude
 * may exceed 7.
 *
 * <p>AVX2 can multiply only 32 bits by 32, and shift only without a sign. The compiler uses that multiplication where it
 * sees both factors masked by a constant, which is why limbs that already fit are masked again. Without the masks the
 * results are the same and take three times as long.
 *
 * <p>The target of an operation may be one of its operands.
 */
final class Field {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    static final int LANES = SPECIES.length();
    static final int LIMBS = 9;
    static final int LIMB_BITS = 29;
    static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

    private static final long LOW_32 = (1L << Integer.SIZE) - 1;

    /** What a tenth limb is worth in the first: 2^261 = 19 * 2^6. */
    private static final long WRAP = 19 << 6;

    // These constants are in arrays, so that they too can be loaded and masked.
    private static final long[] WRAPS = element(WRAP, 0);
    private static final long[] WRAPS_OF_BIT_32 = element(WRAP << (Integer.SIZE - LIMB_BITS), 0);

    /** 8 * (2^261 - WRAP), a multiple of the prime from which any limb can be taken. */
    private static final long[] LARGE_ZERO = element(8 * (LIMB_MASK + 1 - WRAP), 8 * LIMB_MASK);

    private Field() {}

    static long[] zero() {
        return new long[LIMBS * LANES];
    }

    static void copy(long[] target, long[] a) {
        System.arraycopy(a, 0, target, 0, LIMBS * LANES);
    }

    /** Finishes {@link VectorLane#load} for all lanes at once: the high half of each even limb becomes the next limb. */
    static void unpack(long[] element) {
        for (int at = 0; at < (LIMBS - 1) * LANES; at += 2 * LANES) {
            LongVector pair = LongVector.fromArray(SPECIES, element, at);
            pair.and(LOW_32).intoArray(element, at);
            pair.lanewise(LSHR, Integer.SIZE).intoArray(element, at + LANES);
        }
    }

    /**
     * Sum and difference share a method, because nearly every formula needs both and each further method lengthens the
     * warm-up.
     */
    static void addAndSubtract(long[] sum, long[] difference, long[] a, long[] b) {
        LongVector carry = LongVector.fromArray(SPECIES, LARGE_ZERO, (LIMBS - 1) * LANES)
                .add(LongVector.fromArray(SPECIES, a, (LIMBS - 1) * LANES))
                .sub(LongVector.fromArray(SPECIES, b, (LIMBS - 1) * LANES))
                .lanewise(LSHR, LIMB_BITS)
                .and(LOW_32)
                .mul(LongVector.fromArray(SPECIES, WRAPS, 0).and(LOW_32));
        for (int at = 0; at < LIMBS * LANES; at += LANES) {
            LongVector left = LongVector.fromArray(SPECIES, a, at);
            LongVector right = LongVector.fromArray(SPECIES, b, at);
            LongVector limb =
                    LongVector.fromArray(SPECIES, LARGE_ZERO, at).add(left).sub(right);
            left.add(right).intoArray(sum, at);
            limb.and(LIMB_MASK).add(carry).intoArray(difference, at);
            carry = limb.lanewise(LSHR, LIMB_BITS);
        }
    }

    /**
     * The magnitudes, multiplied, must not pass 7: a column sums nine products of limbs, and 9 * 7 * 2^58 is below 2^64.
     *
     * <p>It is one method because vectors stay in registers only within a method, and a loop because the compiler's
     * time grows with each vector operation that is written out.
     */
    static void multiply(long[] target, long[] a, long[] b) {
        LongVector low32 = LongVector.broadcast(SPECIES, LOW_32);
        LongVector mask = LongVector.broadcast(SPECIES, LIMB_MASK);
        LongVector wrap = LongVector.fromArray(SPECIES, WRAPS, 0).and(low32);
        LongVector wrapOfBit32 =
                LongVector.fromArray(SPECIES, WRAPS_OF_BIT_32, 0).and(low32);
        LongVector b0 = LongVector.fromArray(SPECIES, b, 0).and(low32);
        LongVector b1 = LongVector.fromArray(SPECIES, b, LANES).and(low32);
        LongVector b2 = LongVector.fromArray(SPECIES, b, 2 * LANES).and(low32);
        LongVector b3 = LongVector.fromArray(SPECIES, b, 3 * LANES).and(low32);
        LongVector b4 = LongVector.fromArray(SPECIES, b, 4 * LANES).and(low32);
        LongVector b5 = LongVector.fromArray(SPECIES, b, 5 * LANES).and(low32);
        LongVector b6 = LongVector.fromArray(SPECIES, b, 6 * LANES).and(low32);
        LongVector b7 = LongVector.fromArray(SPECIES, b, 7 * LANES).and(low32);
        LongVector b8 = LongVector.fromArray(SPECIES, b, 8 * LANES).and(low32);
        LongVector top = LongVector.fromArray(SPECIES, a, (LIMBS - 1) * LANES).and(low32);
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
            LongVector limb = LongVector.fromArray(SPECIES, a, Integer.numberOfTrailingZeros(row) * LANES)
                    .and(low32);
            LongVector leaving = h8;
            h8 = h7.add(limb.mul(b8));
            h7 = h6.add(limb.mul(b7));
            h6 = h5.add(limb.mul(b6));
            h5 = h4.add(limb.mul(b5));
            h4 = h3.add(limb.mul(b4));
            h3 = h2.add(limb.mul(b3));
            h2 = h1.add(limb.mul(b2));
            h1 = h0.add(limb.mul(b1)).add(leaving.lanewise(LSHR, Integer.SIZE).mul(wrapOfBit32));
            h0 = limb.mul(b0).add(leaving.and(low32).mul(wrap));
        }

        h1 = h1.add(h0.lanewise(LSHR, LIMB_BITS));
        h2 = h2.add(h1.lanewise(LSHR, LIMB_BITS));
        h3 = h3.add(h2.lanewise(LSHR, LIMB_BITS));
        h4 = h4.add(h3.lanewise(LSHR, LIMB_BITS));
        h5 = h5.add(h4.lanewise(LSHR, LIMB_BITS));
        h6 = h6.add(h5.lanewise(LSHR, LIMB_BITS));
        h7 = h7.add(h6.lanewise(LSHR, LIMB_BITS));
        h8 = h8.add(h7.lanewise(LSHR, LIMB_BITS));
        h0 = h0.and(mask).add(h8.lanewise(LSHR, LIMB_BITS).and(mask).mul(wrap));
        h1 = h1.and(mask).add(h8.lanewise(LSHR, 2 * LIMB_BITS).mul(wrap));
        h0.and(mask).intoArray(target, 0);
        h1.add(h0.lanewise(LSHR, LIMB_BITS)).intoArray(target, LANES);
        h2.and(mask).intoArray(target, 2 * LANES);
        h3.and(mask).intoArray(target, 3 * LANES);
        h4.and(mask).intoArray(target, 4 * LANES);
        h5.and(mask).intoArray(target, 5 * LANES);
        h6.and(mask).intoArray(target, 6 * LANES);
        h7.and(mask).intoArray(target, 7 * LANES);
        h8.and(mask).intoArray(target, 8 * LANES);
    }

    /**
     * The magnitude must not pass 2. It takes 45 products where a multiplication takes 81, and two thirds of the time.
     * Columns 0 to 8 are {@code low} in turn, and columns 9 to 16 are {@code high}, which wraps round into them.
     * Column 16 is a single square, so its carry fits 32 bits.
     */
    static void square(long[] target, long[] a) {
        LongVector low32 = LongVector.broadcast(SPECIES, LOW_32);
        LongVector mask = LongVector.broadcast(SPECIES, LIMB_MASK);
        LongVector wrap = LongVector.fromArray(SPECIES, WRAPS, 0).and(low32);
        LongVector a0 = LongVector.fromArray(SPECIES, a, 0).and(low32);
        LongVector a1 = LongVector.fromArray(SPECIES, a, LANES).and(low32);
        LongVector a2 = LongVector.fromArray(SPECIES, a, 2 * LANES).and(low32);
        LongVector a3 = LongVector.fromArray(SPECIES, a, 3 * LANES).and(low32);
        LongVector a4 = LongVector.fromArray(SPECIES, a, 4 * LANES).and(low32);
        LongVector a5 = LongVector.fromArray(SPECIES, a, 5 * LANES).and(low32);
        LongVector a6 = LongVector.fromArray(SPECIES, a, 6 * LANES).and(low32);
        LongVector a7 = LongVector.fromArray(SPECIES, a, 7 * LANES).and(low32);
        LongVector a8 = LongVector.fromArray(SPECIES, a, 8 * LANES).and(low32);

        LongVector high =
                a1.mul(a8).add(a2.mul(a7)).add(a3.mul(a6)).add(a4.mul(a5)).lanewise(LSHL, 1);
        LongVector low = a0.mul(a0).add(high.and(mask).mul(wrap));
        LongVector h0 = low;
        high = a2.mul(a8)
                .add(a3.mul(a7))
                .add(a4.mul(a6))
                .lanewise(LSHL, 1)
                .add(a5.mul(a5))
                .add(high.lanewise(LSHR, LIMB_BITS));
        low = a0.mul(a1).lanewise(LSHL, 1).add(high.and(mask).mul(wrap)).add(low.lanewise(LSHR, LIMB_BITS));
        LongVector h1 = low;
        high = a3.mul(a8).add(a4.mul(a7)).add(a5.mul(a6)).lanewise(LSHL, 1).add(high.lanewise(LSHR, LIMB_BITS));
        low = a0.mul(a2)
                .lanewise(LSHL, 1)
                .add(a1.mul(a1))
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(LSHR, LIMB_BITS));
        low.and(mask).intoArray(target, 2 * LANES);
        high = a4.mul(a8).add(a5.mul(a7)).lanewise(LSHL, 1).add(a6.mul(a6)).add(high.lanewise(LSHR, LIMB_BITS));
        low = a0.mul(a3)
                .add(a1.mul(a2))
                .lanewise(LSHL, 1)
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(LSHR, LIMB_BITS));
        low.and(mask).intoArray(target, 3 * LANES);
        high = a5.mul(a8).add(a6.mul(a7)).lanewise(LSHL, 1).add(high.lanewise(LSHR, LIMB_BITS));
        low = a0.mul(a4)
                .add(a1.mul(a3))
                .lanewise(LSHL, 1)
                .add(a2.mul(a2))
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(LSHR, LIMB_BITS));
        low.and(mask).intoArray(target, 4 * LANES);
        high = a6.mul(a8).lanewise(LSHL, 1).add(a7.mul(a7)).add(high.lanewise(LSHR, LIMB_BITS));
        low = a0.mul(a5)
                .add(a1.mul(a4))
                .add(a2.mul(a3))
                .lanewise(LSHL, 1)
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(LSHR, LIMB_BITS));
        low.and(mask).intoArray(target, 5 * LANES);
        high = a7.mul(a8).lanewise(LSHL, 1).add(high.lanewise(LSHR, LIMB_BITS));
        low = a0.mul(a6)
                .add(a1.mul(a5))
                .add(a2.mul(a4))
                .lanewise(LSHL, 1)
                .add(a3.mul(a3))
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(LSHR, LIMB_BITS));
        low.and(mask).intoArray(target, 6 * LANES);
        high = a8.mul(a8).add(high.lanewise(LSHR, LIMB_BITS));
        low = a0.mul(a7)
                .add(a1.mul(a6))
                .add(a2.mul(a5))
                .add(a3.mul(a4))
                .lanewise(LSHL, 1)
                .add(high.and(mask).mul(wrap))
                .add(low.lanewise(LSHR, LIMB_BITS));
        low.and(mask).intoArray(target, 7 * LANES);
        low = a0.mul(a8)
                .add(a1.mul(a7))
                .add(a2.mul(a6))
                .add(a3.mul(a5))
                .lanewise(LSHL, 1)
                .add(a4.mul(a4))
                .add(high.lanewise(LSHR, LIMB_BITS).and(low32).mul(wrap))
                .add(low.lanewise(LSHR, LIMB_BITS));
        low.and(mask).intoArray(target, 8 * LANES);

        h0 = h0.and(mask).add(low.lanewise(LSHR, LIMB_BITS).and(mask).mul(wrap));
        h1 = h1.and(mask).add(low.lanewise(LSHR, 2 * LIMB_BITS).mul(wrap));
        h0.and(mask).intoArray(target, 0);
        h1.add(h0.lanewise(LSHR, LIMB_BITS)).intoArray(target, LANES);
    }

    private static long[] element(long firstLimb, long otherLimbs) {
        long[] element = zero();
        Arrays.fill(element, otherLimbs);
        Arrays.fill(element, 0, LANES, firstLimb);
        return element;
    }
}
