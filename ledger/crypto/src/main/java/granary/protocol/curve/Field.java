package granary.protocol.curve;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vectorised field arithmetic modulo 2^255 - 19, on one number in each SIMD lane. A number is five signed limbs of 51
 * bits, and an element is a {@code double[]} that holds limb 0 of every lane, then limb 1 of every lane, and so on.
 *
 * <p>The limbs are whole numbers, and every result is exact. They are doubles because the fused multiply-add is the only
 * multiplier of more than 32 bits that Java's vectors reach. Two of them give both halves of a product (Emmart, Zheng and
 * Weems, 2018): adding {@link #HIGH} rounds it to a multiple of 2^51, and the second gives what that rounding lost. Each half
 * then lies in the low bits of a double whose exponent is fixed, so the halves are summed as integers.
 *
 * <p>Sums are not carried, so the caller keeps count of <em>magnitude</em>. A product, a difference, and anything that
 * {@link VectorLane} writes, has magnitude 1: no limb is further from zero than 2^50 + 2^15. Adding adds the magnitudes.
 * No magnitude may exceed 7. See journal/field-in-doubles.md.
 *
 * <p>The target of an operation may be one of its operands. Each operation is one method, because vectors stay in registers
 * only within a method.
 */
final class Field {
    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> BITS = LongVector.SPECIES_PREFERRED;

    static final int LANES = SPECIES.length();
    static final int LIMBS = 5;
    static final int LIMB_BITS = 51;
    static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

    /** What a sixth limb is worth in the first. */
    static final int WRAP = 19;

    /** Within 2^102 of this number, doubles are 2^51 apart. */
    private static final double HIGH = 0x1.8p103;

    /** Within 2^51 of this number, doubles are 1 apart. */
    private static final double LOW = 0x1.8p52;

    /** A column is within 2^58 of zero. With this added it is positive, since AVX2 shifts only without a sign. */
    private static final long RAISE = (1L << 59) + (1L << (LIMB_BITS - 1));

    private static final long EXPONENT = Double.doubleToRawLongBits(0x1p52);

    /** What a carried limb holds beyond its value: the exponent, and what {@link #RAISE} left in it and in the carry into it. */
    private static final double SURPLUS = 0x1p52 + (RAISE & LIMB_MASK) + (RAISE >> LIMB_BITS);

    private static final double FIRST_SURPLUS = SURPLUS + (WRAP - 1) * (RAISE >> LIMB_BITS);

    private static final long[] PRODUCT_OFFSETS = offsets(1, 2, 3, 4, 5, 4, 3, 2, 1);
    private static final long[] SQUARE_OFFSETS = offsets(1, 1, 2, 2, 3, 2, 2, 1, 1);

    private Field() {}

    static double[] zero() {
        return new double[LIMBS * LANES];
    }

    static void copy(double[] target, double[] a) {
        System.arraycopy(a, 0, target, 0, LIMBS * LANES);
    }

    /**
     * Sum and difference share a method, because nearly every formula needs both and each further method lengthens the
     * warm-up. The operands' magnitudes must not add up to more than 7.
     */
    static void addAndSubtract(double[] sum, double[] difference, double[] a, double[] b) {
        DoubleVector high = DoubleVector.broadcast(SPECIES, HIGH);
        DoubleVector down = DoubleVector.broadcast(SPECIES, 1.0 / (1L << LIMB_BITS));
        DoubleVector excess = DoubleVector.fromArray(SPECIES, a, (LIMBS - 1) * LANES)
                .sub(DoubleVector.fromArray(SPECIES, b, (LIMBS - 1) * LANES))
                .add(high)
                .sub(high)
                .mul(WRAP);
        for (int at = 0; at < LIMBS * LANES; at += LANES) {
            DoubleVector left = DoubleVector.fromArray(SPECIES, a, at);
            DoubleVector right = DoubleVector.fromArray(SPECIES, b, at);
            DoubleVector limb = left.sub(right);
            DoubleVector next = limb.add(high).sub(high);
            left.add(right).intoArray(sum, at);
            excess.fma(down, limb.sub(next)).intoArray(difference, at);
            excess = next;
        }
    }

    /** The magnitudes, multiplied, must not pass 3, so that a product of limbs is within 2^102 of zero. */
    static void multiply(double[] target, double[] a, double[] b) {
        DoubleVector high = DoubleVector.broadcast(SPECIES, HIGH);
        DoubleVector both = DoubleVector.broadcast(SPECIES, HIGH + LOW);
        DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, 0);
        DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, LANES);
        DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, 2 * LANES);
        DoubleVector b3 = DoubleVector.fromArray(SPECIES, b, 3 * LANES);
        DoubleVector b4 = DoubleVector.fromArray(SPECIES, b, 4 * LANES);
        LongVector c0 = LongVector.zero(BITS);
        LongVector c1 = c0;
        LongVector c2 = c0;
        LongVector c3 = c0;
        LongVector c4 = c0;

        // Horner's rule over the limbs of a. The column that leaves at the top comes back at the bottom.
        // The loop counts by shifting so that the compiler does not unroll it, which would spill the registers.
        for (int row = 1 << (LIMBS - 1); row != 0; row >>>= 1) {
            DoubleVector limb = DoubleVector.fromArray(SPECIES, a, Integer.numberOfTrailingZeros(row) * LANES);
            DoubleVector top = limb.fma(b4, high);
            LongVector leaving = c4.add(top.reinterpretAsLongs());
            c4 = c3.add(limb.fma(b4, both.sub(top)).reinterpretAsLongs());
            top = limb.fma(b3, high);
            c4 = c4.add(top.reinterpretAsLongs());
            c3 = c2.add(limb.fma(b3, both.sub(top)).reinterpretAsLongs());
            top = limb.fma(b2, high);
            c3 = c3.add(top.reinterpretAsLongs());
            c2 = c1.add(limb.fma(b2, both.sub(top)).reinterpretAsLongs());
            top = limb.fma(b1, high);
            c2 = c2.add(top.reinterpretAsLongs());
            c1 = c0.add(limb.fma(b1, both.sub(top)).reinterpretAsLongs());
            top = limb.fma(b0, high);
            c1 = c1.add(top.reinterpretAsLongs());
            c0 = limb.fma(b0, both.sub(top))
                    .reinterpretAsLongs()
                    .add(leaving.add(leaving.lanewise(LSHL, 1)).add(leaving.lanewise(LSHL, 4)));
        }

        c0 = c0.add(LongVector.fromArray(BITS, PRODUCT_OFFSETS, 0));
        c1 = c1.add(LongVector.fromArray(BITS, PRODUCT_OFFSETS, LANES));
        c2 = c2.add(LongVector.fromArray(BITS, PRODUCT_OFFSETS, 2 * LANES));
        c3 = c3.add(LongVector.fromArray(BITS, PRODUCT_OFFSETS, 3 * LANES));
        c4 = c4.add(LongVector.fromArray(BITS, PRODUCT_OFFSETS, 4 * LANES));
        LongVector carry = c4.lanewise(LSHR, LIMB_BITS);
        carry = carry.add(carry.lanewise(LSHL, 1)).add(carry.lanewise(LSHL, 4));
        c0.and(LIMB_MASK)
                .or(EXPONENT)
                .add(carry)
                .reinterpretAsDoubles()
                .sub(FIRST_SURPLUS)
                .intoArray(target, 0);
        c1.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c0.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, LANES);
        c2.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c1.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, 2 * LANES);
        c3.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c2.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, 3 * LANES);
        c4.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c3.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, 4 * LANES);
    }

    /** The magnitude must be 1. It takes 15 products where a multiplication takes 25. */
    static void square(double[] target, double[] a) {
        DoubleVector high = DoubleVector.broadcast(SPECIES, HIGH);
        DoubleVector both = DoubleVector.broadcast(SPECIES, HIGH + LOW);
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, a, 0);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, a, LANES);
        DoubleVector a2 = DoubleVector.fromArray(SPECIES, a, 2 * LANES);
        DoubleVector a3 = DoubleVector.fromArray(SPECIES, a, 3 * LANES);
        DoubleVector a4 = DoubleVector.fromArray(SPECIES, a, 4 * LANES);

        DoubleVector top = a4.fma(a4, high);
        LongVector c9 = top.reinterpretAsLongs();
        LongVector c8 = a4.fma(a4, both.sub(top)).reinterpretAsLongs();
        DoubleVector twice = a4.add(a4);
        top = twice.fma(a3, high);
        c8 = c8.add(top.reinterpretAsLongs());
        LongVector c7 = twice.fma(a3, both.sub(top)).reinterpretAsLongs();
        top = twice.fma(a2, high);
        c7 = c7.add(top.reinterpretAsLongs());
        LongVector c6 = twice.fma(a2, both.sub(top)).reinterpretAsLongs();
        top = twice.fma(a1, high);
        c6 = c6.add(top.reinterpretAsLongs());
        LongVector c5 = twice.fma(a1, both.sub(top)).reinterpretAsLongs();
        top = twice.fma(a0, high);
        c5 = c5.add(top.reinterpretAsLongs());
        LongVector c4 = twice.fma(a0, both.sub(top)).reinterpretAsLongs();
        c4 = c4.add(c9.add(c9.lanewise(LSHL, 1)).add(c9.lanewise(LSHL, 4)));
        LongVector c3 = c8.add(c8.lanewise(LSHL, 1)).add(c8.lanewise(LSHL, 4));

        top = a3.fma(a3, high);
        c7 = c7.add(top.reinterpretAsLongs());
        c6 = c6.add(a3.fma(a3, both.sub(top)).reinterpretAsLongs());
        twice = a3.add(a3);
        top = twice.fma(a2, high);
        c6 = c6.add(top.reinterpretAsLongs());
        c5 = c5.add(twice.fma(a2, both.sub(top)).reinterpretAsLongs());
        top = twice.fma(a1, high);
        c5 = c5.add(top.reinterpretAsLongs());
        c4 = c4.add(twice.fma(a1, both.sub(top)).reinterpretAsLongs());
        top = twice.fma(a0, high);
        c4 = c4.add(top.reinterpretAsLongs());
        c3 = c3.add(twice.fma(a0, both.sub(top)).reinterpretAsLongs());
        LongVector c2 = c7.add(c7.lanewise(LSHL, 1)).add(c7.lanewise(LSHL, 4));
        LongVector c1 = c6.add(c6.lanewise(LSHL, 1)).add(c6.lanewise(LSHL, 4));

        top = a2.fma(a2, high);
        c5 = c5.add(top.reinterpretAsLongs());
        c4 = c4.add(a2.fma(a2, both.sub(top)).reinterpretAsLongs());
        twice = a2.add(a2);
        top = twice.fma(a1, high);
        c4 = c4.add(top.reinterpretAsLongs());
        c3 = c3.add(twice.fma(a1, both.sub(top)).reinterpretAsLongs());
        top = twice.fma(a0, high);
        c3 = c3.add(top.reinterpretAsLongs());
        c2 = c2.add(twice.fma(a0, both.sub(top)).reinterpretAsLongs());
        LongVector c0 = c5.add(c5.lanewise(LSHL, 1)).add(c5.lanewise(LSHL, 4));

        top = a1.fma(a1, high);
        c3 = c3.add(top.reinterpretAsLongs());
        c2 = c2.add(a1.fma(a1, both.sub(top)).reinterpretAsLongs());
        twice = a1.add(a1);
        top = twice.fma(a0, high);
        c2 = c2.add(top.reinterpretAsLongs());
        c1 = c1.add(twice.fma(a0, both.sub(top)).reinterpretAsLongs());

        top = a0.fma(a0, high);
        c1 = c1.add(top.reinterpretAsLongs());
        c0 = c0.add(a0.fma(a0, both.sub(top)).reinterpretAsLongs());

        c0 = c0.add(LongVector.fromArray(BITS, SQUARE_OFFSETS, 0));
        c1 = c1.add(LongVector.fromArray(BITS, SQUARE_OFFSETS, LANES));
        c2 = c2.add(LongVector.fromArray(BITS, SQUARE_OFFSETS, 2 * LANES));
        c3 = c3.add(LongVector.fromArray(BITS, SQUARE_OFFSETS, 3 * LANES));
        c4 = c4.add(LongVector.fromArray(BITS, SQUARE_OFFSETS, 4 * LANES));
        LongVector carry = c4.lanewise(LSHR, LIMB_BITS);
        carry = carry.add(carry.lanewise(LSHL, 1)).add(carry.lanewise(LSHL, 4));
        c0.and(LIMB_MASK)
                .or(EXPONENT)
                .add(carry)
                .reinterpretAsDoubles()
                .sub(FIRST_SURPLUS)
                .intoArray(target, 0);
        c1.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c0.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, LANES);
        c2.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c1.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, 2 * LANES);
        c3.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c2.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, 3 * LANES);
        c4.and(LIMB_MASK)
                .or(EXPONENT)
                .add(c3.lanewise(LSHR, LIMB_BITS))
                .reinterpretAsDoubles()
                .sub(SURPLUS)
                .intoArray(target, 4 * LANES);
    }

    /** Returns what turns each sum of halves into its column plus {@link #RAISE}, given how many products each column has. */
    private static long[] offsets(int... products) {
        var offsets = new long[LIMBS];
        Arrays.fill(offsets, RAISE);
        for (int column = 0; column < products.length; column++) {
            offsets[column % LIMBS] -= (column < LIMBS ? 1 : WRAP) * Double.doubleToRawLongBits(LOW) * products[column];
            offsets[(column + 1) % LIMBS] -=
                    (column + 1 < LIMBS ? 1 : WRAP) * Double.doubleToRawLongBits(HIGH) * products[column];
        }
        var inEveryLane = new long[LIMBS * LANES];
        Arrays.setAll(inEveryLane, at -> offsets[at / LANES]);
        return inEveryLane;
    }
}
