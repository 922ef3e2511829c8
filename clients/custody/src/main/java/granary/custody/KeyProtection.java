package granary.custody;

/** How a new private key is stored: in a plain file, in an encrypted file or in an HSM. */
public sealed interface KeyProtection {
    /** The key is in a file that only its owner can read. */
    KeyProtection NONE = new None();

    record None() implements KeyProtection {}

    /** The key is in such a file, encrypted with a passphrase. */
    record Passphrase(SecretSource source) implements KeyProtection {}

    /** The key is in an HSM's token, which generates it and never gives it out. */
    record Hsm(Pkcs11Uri token) implements KeyProtection {}
}
