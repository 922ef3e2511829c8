package granary.protocol.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Works the limits out from the curve's definition, so that a mistyped constant cannot pass. */
class Ed25519EncodingTest {
    private static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final BigInteger L = TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final BigInteger D =
            BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(P));
    private static final BigInteger ORDINARY = BigInteger.valueOf(9);

    @Test
    void scalarsStopBelowTheGroupOrder() {
        assertThat(isAcceptable(ORDINARY, ORDINARY, L.subtract(ONE))).isTrue();
        assertThat(isAcceptable(ORDINARY, ORDINARY, L)).isFalse();
        assertThat(isAcceptable(ORDINARY, ORDINARY, ONE.setBit(255))).isFalse();
    }

    @Test
    void coordinatesStopBelowTheFieldPrime() {
        assertThat(isAcceptable(P.subtract(TWO), P.subtract(TWO).setBit(255), ONE))
                .isTrue();
        for (int excess = 0; excess < 19; excess++) {
            assertRefusedEverywhere(P.add(BigInteger.valueOf(excess)));
        }
    }

    @Test
    void allEightPointsOfSmallOrderAreRefused() {
        // A point has order 8 when its double has y = 0, which is when d y^4 + 2 y^2 - 1 = 0.
        var orderEight = squareRoots(D.add(ONE))
                .flatMap(root -> squareRoots(root.subtract(ONE).multiply(D.modInverse(P))))
                .toList();

        assertThat(orderEight).hasSize(2).allSatisfy(Ed25519EncodingTest::assertRefusedEverywhere);
        Stream.of(ZERO, ONE, P.subtract(ONE)).forEach(Ed25519EncodingTest::assertRefusedEverywhere);
    }

    private static void assertRefusedEverywhere(BigInteger y) {
        Stream.of(y, y.setBit(255)).forEach(point -> {
            assertThat(isAcceptable(point, ORDINARY, ONE)).as("as a key").isFalse();
            assertThat(isAcceptable(ORDINARY, point, ONE)).as("as a commitment").isFalse();
        });
    }

    private static Stream<BigInteger> squareRoots(BigInteger square) {
        BigInteger candidate = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
        BigInteger rootOfMinusOne = TWO.modPow(P.shiftRight(2), P);
        return Stream.of(candidate, candidate.multiply(rootOfMinusOne).mod(P))
                .filter(root -> root.modPow(TWO, P).equals(square.mod(P)))
                .flatMap(root -> Stream.of(root, P.subtract(root)));
    }

    private static boolean isAcceptable(BigInteger key, BigInteger commitment, BigInteger scalar) {
        return Ed25519Encoding.isAcceptable(
                littleEndian(key, 32), littleEndian(scalar.shiftLeft(256).or(commitment), 64));
    }

    private static byte[] littleEndian(BigInteger number, int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = number.shiftRight(8 * i).byteValue();
        }
        return bytes;
    }
}
