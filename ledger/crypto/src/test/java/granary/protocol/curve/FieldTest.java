package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;
import static granary.protocol.curve.Field.LIMB_BITS;
import static granary.protocol.curve.VectorLane.PRIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldTest {
    private static final long MAGNITUDE_ONE = (1L << (LIMB_BITS - 1)) + (1 << 15);

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1,1", "1,2", "2,1", "1,3", "3,1"})
    void productsAreRightAndOfMagnitudeOneUpToTheLimitOfTheMagnitudes(int leftMagnitude, int rightMagnitude) {
        for (int round = 0; round < 2_000; round++) {
            double[] a = element(leftMagnitude);
            double[] b = element(rightMagnitude);
            double[] product = a.clone();

            Field.multiply(product, product, b);

            assertMagnitudeOne(product);
            for (int lane = 0; lane < LANES; lane++) {
                assertThat(value(product, lane))
                        .isEqualTo(value(a, lane).multiply(value(b, lane)).mod(PRIME));
            }
        }
    }

    @Test
    void squaresAreRightAndOfMagnitudeOne() {
        for (int round = 0; round < 2_000; round++) {
            double[] a = element(1);
            double[] square = a.clone();

            Field.square(square, square);

            assertMagnitudeOne(square);
            for (int lane = 0; lane < LANES; lane++) {
                assertThat(value(square, lane)).isEqualTo(value(a, lane).pow(2).mod(PRIME));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "1,6", "6,1", "3,4"})
    void differencesAreRightAndOfMagnitudeOneAndMayOverwriteTheirOperands(int leftMagnitude, int rightMagnitude) {
        for (int round = 0; round < 2_000; round++) {
            double[] a = element(leftMagnitude);
            double[] b = element(rightMagnitude);
            double[] sum = b.clone();
            double[] difference = a.clone();

            Field.addAndSubtract(sum, difference, difference, sum);

            assertMagnitudeOne(difference);
            for (int lane = 0; lane < LANES; lane++) {
                assertThat(value(sum, lane))
                        .isEqualTo(value(a, lane).add(value(b, lane)).mod(PRIME));
                assertThat(value(difference, lane))
                        .isEqualTo(value(a, lane).subtract(value(b, lane)).mod(PRIME));
            }
        }
    }

    @Test
    void zeroAndOddAreToldAtTheLimbsBounds() {
        for (int round = 0; round < 2_000; round++) {
            double[] element = element(7);
            for (int lane = 0; lane < LANES; lane++) {
                assertZeroAndOdd(element, lane);
            }
        }
    }

    /** The limbs are carried, or else borrow at random from the next, as those of a sum may. */
    @Test
    void zeroAndOddAreToldAroundEveryMultipleOfThePrime() {
        for (int multiple = -3; multiple <= 3; multiple++) {
            for (int offset = -40; offset <= 40; offset++) {
                BigInteger number = PRIME.multiply(BigInteger.valueOf(multiple)).add(BigInteger.valueOf(offset));
                assertZeroAndOdd(spread(number, 0), 0);
                assertZeroAndOdd(spread(number, 2), 0);
            }
            for (int bit = 0; bit < 254; bit++) {
                BigInteger number = PRIME.multiply(BigInteger.valueOf(multiple)).add(BigInteger.TWO.pow(bit));
                assertThat(VectorLane.isZero(spread(number, 2), 0)).isFalse();
            }
        }
    }

    @Test
    void savedNumbersComeBackInAnyLane() {
        double[] element = element(7);
        var saved = new double[LANES * LIMBS];
        double[] loaded = element(7);

        for (int lane = 0; lane < LANES; lane++) {
            VectorLane.save(element, lane, saved, lane * LIMBS);
            VectorLane.load(loaded, LANES - 1 - lane, saved, lane * LIMBS, lane % 2 == 0 ? 1 : -1);
        }

        for (int lane = 0; lane < LANES; lane++) {
            assertThat(value(loaded, LANES - 1 - lane))
                    .isEqualTo(value(element, lane)
                            .multiply(BigInteger.valueOf(lane % 2 == 0 ? 1 : -1))
                            .mod(PRIME));
        }
    }

    @Test
    void writingTakes255BitsAndGivesMagnitudeOne() {
        for (int bits = 0; bits <= 256; bits++) {
            BigInteger ones = BigInteger.TWO.pow(bits).subtract(BigInteger.ONE);
            for (BigInteger number : new BigInteger[] {ones, new BigInteger(bits, random)}) {
                double[] element = Field.zero();

                VectorLane.write(element, LANES - 1, LittleEndian.bytes(number));

                assertThat(value(element, LANES - 1))
                        .isEqualTo(number.clearBit(255).mod(PRIME));
                assertMagnitudeOne(element);
            }
        }
    }

    @Test
    void powersAreThoseThatTheyClaimToBe() {
        double[] base = element(1);
        double[] root = Field.zero();
        double[] inverse = Field.zero();

        new Powers().nearRoot(root, base);
        new Powers().invert(inverse, base);

        for (int lane = 0; lane < LANES; lane++) {
            assertThat(value(root, lane)).isEqualTo(value(base, lane).modPow(PRIME.shiftRight(3), PRIME));
            assertThat(value(inverse, lane)).isEqualTo(value(base, lane).modPow(PRIME.subtract(BigInteger.TWO), PRIME));
        }
    }

    /** A missing carry would spoil a product only at the limbs' bounds, which random points never reach. These are not on the curve. */
    @Test
    void pointsAddRightlyWithTheirLimbsAtTheBounds() {
        for (int round = 0; round < 500; round++) {
            var a = new Points();
            var b = new Points();
            Stream.of(a.x, a.y, a.z, a.t, b.x, b.y, b.z, b.t).forEach(each -> Field.copy(each, element(1)));
            BigInteger e = product(a.x, b.y).add(product(a.y, b.x));
            BigInteger h = product(a.y, b.y).add(product(a.x, b.x));
            BigInteger dtt = product(a.t, b.t).multiply(value(Curve.D, 0));
            BigInteger f = product(a.z, b.z).subtract(dtt);
            BigInteger g = product(a.z, b.z).add(dtt);

            a.add(b);

            assertThat(Stream.of(a.x, a.y, a.z, a.t).map(each -> value(each, 0)))
                    .isEqualTo(Stream.of(e.multiply(f), g.multiply(h), f.multiply(g), e.multiply(h))
                            .map(each -> each.shiftLeft(2).mod(PRIME))
                            .toList());
        }
    }

    private static BigInteger product(double[] a, double[] b) {
        return value(a, 0).multiply(value(b, 0));
    }

    private static void assertZeroAndOdd(double[] element, int lane) {
        BigInteger value = value(element, lane);
        assertThat(VectorLane.isZero(element, lane)).isEqualTo(value.signum() == 0);
        assertThat(VectorLane.isOdd(element, lane)).isEqualTo(value.testBit(0));
    }

    private double[] spread(BigInteger number, int maxBorrowed) {
        double[] element = Field.zero();
        BigInteger rest = number;
        for (int limb = LIMBS - 1; limb > 0; limb--) {
            long whole = rest.shiftRight(limb * LIMB_BITS).longValueExact();
            element[limb * LANES] = (double) (whole - random.nextInt(maxBorrowed + 1));
            rest = rest.subtract(
                    BigInteger.valueOf((long) element[limb * LANES]).shiftLeft(limb * LIMB_BITS));
        }
        element[0] = (double) rest.longValueExact();
        return element;
    }

    private static void assertMagnitudeOne(double[] element) {
        assertThat(Arrays.stream(element)).allMatch(limb -> limb == Math.rint(limb) && Math.abs(limb) <= MAGNITUDE_ONE);
    }

    /** A lane has every limb at the top, or at the bottom, or at either, or at a power of two, which ties a rounding, or anywhere between. */
    private double[] element(int magnitude) {
        long bound = magnitude * MAGNITUDE_ONE;
        double[] element = Field.zero();
        for (int lane = 0; lane < LANES; lane++) {
            int kind = random.nextInt(5);
            for (int limb = 0; limb < LIMBS; limb++) {
                element[limb * LANES + lane] = (double)
                        switch (kind) {
                            case 0 -> bound;
                            case 1 -> -bound;
                            case 2 -> random.nextBoolean() ? bound : -bound;
                            case 3 -> (1L << random.nextInt(LIMB_BITS)) * random.nextInt(-1, 2);
                            default -> random.nextLong(-bound, bound + 1);
                        };
            }
        }
        return element;
    }

    private static BigInteger value(double[] element, int lane) {
        var limbs = new long[LIMBS];
        Arrays.setAll(limbs, limb -> (long) element[limb * LANES + lane]);
        return join(limbs).mod(PRIME);
    }

    private static BigInteger join(long[] limbs) {
        BigInteger number = BigInteger.ZERO;
        for (int limb = LIMBS - 1; limb >= 0; limb--) {
            number = number.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limbs[limb]));
        }
        return number;
    }
}
