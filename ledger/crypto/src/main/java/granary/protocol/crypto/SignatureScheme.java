package granary.protocol.crypto;

import java.util.List;

/**
 * Verifies signatures and creates signers. The scheme is Ed25519, except that the simulator may substitute a cheaper
 * one. It is safe to share between threads.
 */
public interface SignatureScheme {
    boolean verify(PublicKey key, byte[] message, Signature signature);

    /** Whether every one of the claims holds. */
    default boolean verifyAll(List<SignatureClaim> claims) {
        for (SignatureClaim claim : claims) {
            if (!verify(claim.key(), claim.message().array(), claim.signature())) {
                return false;
            }
        }
        return true;
    }

    /** Hints that these keys will sign again and again. It changes no verdict. */
    default void expect(List<PublicKey> keys) {}

    /** Returns the signer whose private key is these 32 bytes. */
    Signer signer(byte[] seed);
}
