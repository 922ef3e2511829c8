package granary.protocol.curve;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;

/**
 * The pseudorandom signed 128-bit coefficients of batch verification, derived from every byte of the batch. Any change
 * to the batch changes them, so each forged batch passes with a chance of 2^-128.
 */
final class Coefficients {
    private static final int BITS = 128;
    private static final int PER_HASH = 4;

    private final MessageDigest sha512 = SignatureEquation.newSha512();
    private final byte[] seed;
    private byte[] block = {};
    private int drawn;

    Coefficients(List<SignatureEquation> batch) {
        for (SignatureEquation equation : batch) {
            equation.describeTo(sha512);
        }
        seed = sha512.digest();
    }

    Weight next() {
        if (drawn % PER_HASH == 0) {
            sha512.update(seed);
            block = sha512.digest(
                    ByteBuffer.allocate(Integer.BYTES).putInt(drawn).array());
        }
        int bit = drawn++ % PER_HASH * BITS;
        return Weight.of(LittleEndian.bitsFrom(block, bit), LittleEndian.bitsFrom(block, bit + Long.SIZE));
    }
}
