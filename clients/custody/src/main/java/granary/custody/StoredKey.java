package granary.custody;

import granary.protocol.crypto.Signer;
import java.nio.charset.StandardCharsets;

/**
 * A signing key that was loaded from a key file, whether it is plain, encrypted or in an HSM. It asks for a PIN or a
 * passphrase only when it first signs.
 */
public interface StoredKey extends Signer {
    /** No signable value and no TLS certificate begins like this. */
    String TEST_MESSAGE = "\0 This is only a test of the key.";

    /** Says how the key is stored, in a few words and without any secret. */
    String storageDescription();

    /** How to store a key that is to take this one's place. */
    KeyProtection protection();

    /** Throws unless the key can sign now. */
    default void check() {
        var _ = sign(TEST_MESSAGE.getBytes(StandardCharsets.US_ASCII));
    }
}
