package granary.protocol.curve;

import static granary.protocol.curve.VectorLane.PRIME;

import java.math.BigInteger;

/**
 * The constants of the curve -x^2 + y^2 = 1 + d x^2 y^2, worked out from their definitions in RFC 8032. The arrays must
 * never be modified.
 */
final class Curve {
    static final double[] ZERO = Field.zero();
    static final double[] ONE = VectorLane.constant(BigInteger.ONE);
    static final double[] HALF = VectorLane.constant(ratio(1, 2));
    static final double[] D = VectorLane.constant(ratio(-121_665, 121_666));
    static final double[] MINUS_D = VectorLane.constant(ratio(121_665, 121_666));
    static final double[] MINUS_TWICE_D = VectorLane.constant(ratio(2 * 121_665, 121_666));
    static final double[] ROOT_OF_MINUS_ONE = VectorLane.constant(BigInteger.TWO.modPow(PRIME.shiftRight(2), PRIME));

    /** The encoding of the base point B. */
    static final byte[] BASE = LittleEndian.bytes(ratio(4, 5));

    private Curve() {}

    static byte[] negated(byte[] encoding) {
        byte[] negated = encoding.clone();
        negated[31] ^= (byte) 0x80;
        return negated;
    }

    private static BigInteger ratio(int numerator, int denominator) {
        return BigInteger.valueOf(numerator)
                .multiply(BigInteger.valueOf(denominator).modInverse(PRIME))
                .mod(PRIME);
    }
}
