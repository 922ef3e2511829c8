package granary.protocol.curve;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.NoSuchProviderException;

/**
 * The verification equation of one Ed25519 signature: [8][S]B = [8]R + [8][k]A.
 *
 * @param key the encoding of A
 * @param signature the encodings of R and S
 * @param challenge k, as the 64 bytes of its hash
 */
public record SignatureEquation(byte[] key, byte[] signature, byte[] challenge) {
    private static final int HALF = 32;
    private static final ThreadLocal<MessageDigest> SHA_512 = ThreadLocal.withInitial(() -> newDigest("SHA-512"));

    public static SignatureEquation of(byte[] key, byte[] message, byte[] signature) {
        MessageDigest sha512 = SHA_512.get();
        sha512.update(signature, 0, HALF);
        sha512.update(key);
        return new SignatureEquation(key, signature, sha512.digest(message));
    }

    long[] s() {
        return Scalar.limbs(signature, HALF, HALF);
    }

    long[] k() {
        return Scalar.limbs(challenge, 0, challenge.length);
    }

    /** The challenge already commits to R, the key and the message. */
    void describeTo(MessageDigest transcript) {
        transcript.update(challenge);
        transcript.update(signature, HALF, HALF);
    }

    static MessageDigest newDigest(String name) {
        try {
            return MessageDigest.getInstance(name, "SUN");
        } catch (NoSuchAlgorithmException | NoSuchProviderException e) {
            throw new IllegalStateException("this Java has no " + name, e);
        }
    }
}
