package granary.protocol.curve;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;

/** Reads and writes numbers in Ed25519's little-endian encoding. */
final class LittleEndian {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    /**
     * Returns the bits from this one on: 64 from the start of a byte, else at least 57. Bits beyond the end of the
     * array are zero.
     */
    static long bitsFrom(byte[] number, int bit) {
        int start = Math.min(bit >> 3, number.length - Long.BYTES);
        return (long) WORDS.get(number, start) >>> (bit - start * Byte.SIZE);
    }

    static long wordAt(byte[] number, int offset) {
        return (long) WORDS.get(number, offset);
    }

    static byte[] bytes(BigInteger value) {
        var bytes = new byte[32];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = value.shiftRight(i * Byte.SIZE).byteValue();
        }
        return bytes;
    }
}
