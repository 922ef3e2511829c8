package granary.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The parts of the signature rule that the bytes alone decide. Numbers here are big-endian, so that they compare. */
final class Ed25519Encoding {
    private static final int BYTES = 32;

    private static final byte[] FIELD_PRIME = hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
    private static final byte[] GROUP_ORDER = hex("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed");

    /**
     * The y of the points of order 1, 2, 4, 8 and 8. The first two are also the only points with x = 0, so refusing
     * them whatever their sign bit refuses the non-canonical "negative zero" too.
     */
    private static final List<byte[]> SMALL_ORDER_YS = List.of(
            hex("0000000000000000000000000000000000000000000000000000000000000001"),
            hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),
            hex("0000000000000000000000000000000000000000000000000000000000000000"),
            hex("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826"),
            hex("7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7"));

    private Ed25519Encoding() {}

    static boolean isAcceptable(byte[] key, byte[] signature) {
        return startsWithAcceptablePoint(key)
                && startsWithAcceptablePoint(signature)
                && isBelow(number(signature, BYTES), GROUP_ORDER);
    }

    private static boolean startsWithAcceptablePoint(byte[] encoding) {
        byte[] y = number(encoding, 0);
        y[0] &= 0x7f; // The top bit is the sign of x.
        for (byte[] smallOrderY : SMALL_ORDER_YS) {
            if (Arrays.equals(y, smallOrderY)) {
                return false;
            }
        }
        return isBelow(y, FIELD_PRIME);
    }

    private static byte[] number(byte[] littleEndian, int offset) {
        byte[] number = new byte[BYTES];
        for (int i = 0; i < BYTES; i++) {
            number[i] = littleEndian[offset + BYTES - 1 - i];
        }
        return number;
    }

    private static boolean isBelow(byte[] number, byte[] limit) {
        return Arrays.compareUnsigned(number, limit) < 0;
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }
}
