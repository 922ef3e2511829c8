package granary.protocol.crypto;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import java.util.List;

/**
 * Verifies signatures and creates signers. The scheme is Ed25519, except that the simulator may substitute a cheaper
 * one. It is safe to share between threads.
 */
public interface SignatureScheme {
    /** The length of what {@link #verifyAll(List, LayoutWriter)} writes for one signature or key. */
    int HINT_BYTES = 36;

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

    /** Gives the same verdict. If the claims hold, it may write hints that make them cheaper to check in another process. */
    default boolean verifyAll(List<SignatureClaim> claims, LayoutWriter hints) {
        return verifyAll(claims);
    }

    /** Takes hints for signatures that will soon be checked. They may be any bytes, and change no verdict. */
    default void takeHints(Bytes hints) {}

    /** Hints that these keys will sign again and again. It changes no verdict. */
    default void expect(List<PublicKey> keys) {}

    /** Returns the signer whose private key is these 32 bytes. */
    Signer signer(byte[] seed);
}
