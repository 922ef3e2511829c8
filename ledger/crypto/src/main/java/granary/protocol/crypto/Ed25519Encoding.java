package granary.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Checks the parts of the signature rule that need no curve arithmetic: canonical encodings, and no points of small
 * order. A number here is four words, the highest first.
 */
final class Ed25519Encoding {
    private static final int BYTES = 32;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long[] FIELD_PRIME = hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
    private static final long[] GROUP_ORDER = hex("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed");

    /**
     * The y coordinates of the points of order 1, 2, 4, 8 and 8. The first two are also the only points with x = 0, so
     * refusing them whatever their sign bit refuses the non-canonical "negative zero" too.
     */
    private static final long[][] SMALL_ORDER_YS = {
        hex("0000000000000000000000000000000000000000000000000000000000000001"),
        hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),
        hex("0000000000000000000000000000000000000000000000000000000000000000"),
        hex("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826"),
        hex("7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7")
    };

    private Ed25519Encoding() {}

    static boolean isAcceptable(byte[] key, byte[] signature) {
        return startsWithAcceptablePoint(key)
                && startsWithAcceptablePoint(signature)
                && compare(number(signature, BYTES), GROUP_ORDER) < 0;
    }

    static boolean startsWithAcceptablePoint(byte[] encoding) {
        long[] y = number(encoding, 0);
        y[0] &= Long.MAX_VALUE; // The top bit is the sign of x.
        for (long[] smallOrderY : SMALL_ORDER_YS) {
            if (y[0] == smallOrderY[0] && compare(y, smallOrderY) == 0) {
                return false;
            }
        }
        return compare(y, FIELD_PRIME) < 0;
    }

    private static long[] number(byte[] littleEndian, int offset) {
        return new long[] {
            (long) WORDS.get(littleEndian, offset + 24),
            (long) WORDS.get(littleEndian, offset + 16),
            (long) WORDS.get(littleEndian, offset + 8),
            (long) WORDS.get(littleEndian, offset)
        };
    }

    private static int compare(long[] left, long[] right) {
        int word = 0;
        while (word < left.length - 1 && left[word] == right[word]) {
            word++;
        }
        return Long.compareUnsigned(left[word], right[word]);
    }

    private static long[] hex(String digits) {
        var words = new long[BYTES / Long.BYTES];
        Arrays.setAll(words, word -> HexFormat.fromHexDigitsToLong(digits, 16 * word, 16 * (word + 1)));
        return words;
    }
}
