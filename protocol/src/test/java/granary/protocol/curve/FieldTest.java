package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.Field.LIMBS;
import static granary.protocol.curve.Field.LIMB_BITS;
import static granary.protocol.curve.Lane.PRIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldTest {
    private static final long MAGNITUDE_ONE = (1 << LIMB_BITS) + (1 << 17);

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "3,2", "2,3", "1,7", "7,1"})
    void productsAreRightAndOfMagnitudeOneUpToTheLimitOfTheMagnitudes(int leftMagnitude, int rightMagnitude) {
        for (int round = 0; round < 2_000; round++) {
            long[] a = element(leftMagnitude);
            long[] b = element(rightMagnitude);
            long[] product = a.clone();

            Field.multiply(product, product, b);

            assertMagnitudeOne(product);
            for (int lane = 0; lane < LANES; lane++) {
                assertThat(value(product, lane))
                        .isEqualTo(value(a, lane).multiply(value(b, lane)).mod(PRIME));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void squaresAreRightAndOfMagnitudeOneUpToTheLimitOfTheMagnitude(int magnitude) {
        for (int round = 0; round < 2_000; round++) {
            long[] a = element(magnitude);
            long[] square = a.clone();

            Field.square(square, square);

            assertMagnitudeOne(square);
            for (int lane = 0; lane < LANES; lane++) {
                assertThat(value(square, lane)).isEqualTo(value(a, lane).pow(2).mod(PRIME));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "1,7", "7,1", "7,7"})
    void differencesAreRightAndOfMagnitudeOneAndMayOverwriteTheirOperands(int leftMagnitude, int rightMagnitude) {
        for (int round = 0; round < 2_000; round++) {
            long[] a = element(leftMagnitude);
            long[] b = element(rightMagnitude);
            long[] sum = b.clone();
            long[] difference = a.clone();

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
    void theCanonicalFormIsRightAtTheLimbsBounds() {
        for (int round = 0; round < 2_000; round++) {
            long[] element = element(7);
            for (int lane = 0; lane < LANES; lane++) {
                assertThat(join(Lane.canonical(element, lane))).isEqualTo(value(element, lane));
            }
        }
    }

    @Test
    void theCanonicalFormIsRightAroundEveryMultipleOfThePrime() {
        for (int multiple = -128; multiple <= 128; multiple++) {
            for (int offset = -40; offset <= 40; offset++) {
                long[] element = Field.zero();
                element[(LIMBS - 1) * LANES] = (long) multiple << 23;
                element[0] = offset - 19L * multiple;

                assertThat(join(Lane.canonical(element, 0)))
                        .isEqualTo(BigInteger.valueOf(offset).mod(PRIME));
                assertThat(Lane.isZero(element, 0)).isEqualTo(offset == 0);
            }
        }
    }

    @Test
    void writingTakes255BitsAndGivesMagnitudeOne() {
        for (int bits = 0; bits <= 256; bits++) {
            BigInteger ones = BigInteger.TWO.pow(bits).subtract(BigInteger.ONE);
            for (BigInteger number : new BigInteger[] {ones, new BigInteger(bits, random)}) {
                long[] element = Field.zero();

                Lane.write(element, LANES - 1, LittleEndian.bytes(number));

                assertThat(value(element, LANES - 1))
                        .isEqualTo(number.clearBit(255).mod(PRIME));
                assertMagnitudeOne(element);
            }
        }
    }

    @Test
    void powersAreThoseThatTheyClaimToBe() {
        long[] base = element(1);
        long[] root = Field.zero();
        long[] inverse = Field.zero();

        new Powers().nearRoot(root, base);
        new Powers().invert(inverse, base);

        for (int lane = 0; lane < LANES; lane++) {
            assertThat(value(root, lane)).isEqualTo(value(base, lane).modPow(PRIME.shiftRight(3), PRIME));
            assertThat(value(inverse, lane)).isEqualTo(value(base, lane).modPow(PRIME.subtract(BigInteger.TWO), PRIME));
        }
    }

    private static void assertMagnitudeOne(long[] element) {
        assertThat(Arrays.stream(element)).allMatch(limb -> limb >= 0 && limb <= MAGNITUDE_ONE);
    }

    /** A lane has every limb at the top, or at the bottom, or at either, or anywhere between. */
    private long[] element(int magnitude) {
        long bound = magnitude * MAGNITUDE_ONE;
        long[] element = Field.zero();
        for (int lane = 0; lane < LANES; lane++) {
            int kind = random.nextInt(4);
            for (int limb = 0; limb < LIMBS; limb++) {
                element[limb * LANES + lane] = switch (kind) {
                    case 0 -> bound;
                    case 1 -> 0;
                    case 2 -> random.nextBoolean() ? bound : 0;
                    default -> random.nextLong(bound + 1);
                };
            }
        }
        return element;
    }

    private static BigInteger value(long[] element, int lane) {
        var limbs = new long[LIMBS];
        Arrays.setAll(limbs, limb -> element[limb * LANES + lane]);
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
