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
    private static final int PER_HASH = 2;

    /** Processors have instructions for SHA-256, and none for SHA-512. */
    private final MessageDigest sha256 = SignatureEquation.newDigest("SHA-256");

    /** The hash of the batch, and then a counter. */
    private final ByteBuffer seed;

    private byte[] block = {};
    private int drawn;

    Coefficients(List<SignatureEquation> batch) {
        for (SignatureEquation equation : batch) {
            equation.describeTo(sha256);
        }
        seed = ByteBuffer.allocate(sha256.getDigestLength() + Integer.BYTES).put(sha256.digest());
    }

    Weight next() {
        if (drawn % PER_HASH == 0) {
            block = sha256.digest(seed.putInt(seed.position(), drawn).array());
        }
        int bit = drawn++ % PER_HASH * BITS;
        return Weight.of(LittleEndian.bitsFrom(block, bit), LittleEndian.bitsFrom(block, bit + Long.SIZE));
    }
}
