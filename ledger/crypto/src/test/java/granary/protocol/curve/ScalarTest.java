package granary.protocol.curve;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScalarTest {
    private static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final long[] EDGES = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE};

    private final Random random = new Random(2);

    @Test
    void sumsOfProductsAreReducedToAnEqualShortNumber() {
        for (int round = 0; round < 20_000; round++) {
            var scalar = new Scalar();
            BigInteger expected = BigInteger.ZERO;
            for (int products = random.nextInt(4); products > 0; products--) {
                Weight small = Weight.of(word(), word());
                byte[] large = words(random.nextBoolean() ? 8 : 4);
                scalar.addProduct(Scalar.limbs(small), Scalar.limbs(large, 0, large.length));
                expected = expected.add(value(small).multiply(littleEndian(large)));
            }
            assertReducesTo(scalar, expected);
        }
    }

    @Test
    void theLargestProductsCanBeAddedFarMoreOftenThanABatchIsLong() {
        byte[] large = new byte[64];
        Arrays.fill(large, (byte) -1);
        for (Weight small : List.of(Weight.of(-1, Long.MAX_VALUE), Weight.of(0, Long.MIN_VALUE))) {
            var scalar = new Scalar();
            for (int i = 0; i < 1 << 18; i++) {
                scalar.addProduct(Scalar.limbs(small), Scalar.limbs(large, 0, 64));
            }
            assertReducesTo(scalar, value(small).multiply(littleEndian(large)).shiftLeft(18));
        }
    }

    @Test
    void halvesAndDigitsOfEveryWidthAddUpToTheWeight() {
        for (int round = 0; round < 3_000; round++) {
            var weight = new Weight(word(), word(), word(), word() >> 2);

            assertThat(value(weight.highHalf()).shiftLeft(128).add(value(weight.lowHalf())))
                    .isEqualTo(value(weight));
            assertThat(weight.isShort()).isEqualTo(value(weight).bitLength() < 128);
            for (int width = 3; width <= 8; width++) {
                assertThat(fromDigits(weight, width, 256)).isEqualTo(value(weight));
                assertThat(fromDigits(weight.lowHalf(), width, 128)).isEqualTo(value(weight.lowHalf()));
            }
        }
    }

    @Test
    void coefficientsAreDistinctAndChangeWithEveryByteOfTheBatch() {
        byte[] parts = words(16);
        var seen = new HashSet<Weight>();
        var batch = new ArrayList<>(List.of(equation(words(16)), equation(parts)));
        for (int at = 0; at < parts.length; at++) {
            byte[] changed = parts.clone();
            changed[at] ^= 1;
            batch.set(1, equation(changed));
            var coefficients = new Coefficients(batch);
            for (int i = 0; i < 10; i++) {
                seen.add(coefficients.next());
            }
        }

        assertThat(seen).hasSize(10 * parts.length).allMatch(z -> value(z).bitLength() > 100);
    }

    private static SignatureEquation equation(byte[] parts) {
        var key = new byte[32];
        var message = new byte[32];
        var signature = new byte[64];
        ByteBuffer.wrap(parts).get(key).get(message).get(signature);
        return SignatureEquation.of(key, message, signature);
    }

    private static void assertReducesTo(Scalar scalar, BigInteger expected) {
        BigInteger reduced = value(scalar.reduced());
        assertThat(reduced.mod(ORDER)).isEqualTo(expected.mod(ORDER));
        assertThat(reduced.bitLength()).isLessThanOrEqualTo(253);
    }

    /** Reads windows beyond the last too, as spare lanes do. */
    private static BigInteger fromDigits(Weight weight, int width, int bits) {
        var weights = new Weights(1);
        weights.add(weight);
        BigInteger sum = BigInteger.ZERO;
        for (int window = Math.ceilDiv(bits, width) + 15; window >= 0; window--) {
            var digits = new int[1];
            weights.digits(window, width, digits);
            int digit = digits[0];
            assertThat(Math.abs(digit)).isLessThanOrEqualTo(PippengerBuckets.largestDigit(width));
            sum = sum.shiftLeft(width).add(BigInteger.valueOf(digit));
        }
        return sum;
    }

    private long word() {
        return random.nextBoolean() ? random.nextLong() : EDGES[random.nextInt(EDGES.length)];
    }

    private byte[] words(int count) {
        var bytes = ByteBuffer.allocate(count * Long.BYTES);
        while (bytes.hasRemaining()) {
            bytes.putLong(word());
        }
        return bytes.array();
    }

    private static BigInteger value(Weight weight) {
        return new BigInteger(ByteBuffer.allocate(32)
                .putLong(weight.word3())
                .putLong(weight.word2())
                .putLong(weight.word1())
                .putLong(weight.word0())
                .array());
    }

    private static BigInteger littleEndian(byte[] bytes) {
        var reversed = new byte[bytes.length];
        for (int i = 0; i < bytes.length; i++) {
            reversed[i] = bytes[bytes.length - 1 - i];
        }
        return new BigInteger(1, reversed);
    }
}
