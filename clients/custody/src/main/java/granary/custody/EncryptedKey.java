package granary.custody;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A signing key in a passphrase-encrypted file. Once it has been decrypted, it stays in this process's memory. */
final class EncryptedKey implements StoredKey {
    private final Path file;
    private final Pkcs8 encrypted;
    private final Optional<PublicKey> stated;
    private final SecretSource passphrases;
    private @Nullable Signer opened;

    /** @param stated the public key that the file gives in the clear. A file from another tool may have none */
    EncryptedKey(Path file, Pkcs8 encrypted, Optional<PublicKey> stated, SecretSource passphrases) {
        this.file = file;
        this.encrypted = encrypted;
        this.stated = stated;
        this.passphrases = passphrases;
    }

    @Override
    public PublicKey publicKey() {
        return stated.orElseGet(() -> open().publicKey());
    }

    @Override
    public Signature sign(byte[] message) {
        return open().sign(message);
    }

    @Override
    public KeyProtection protection() {
        return new KeyProtection.Passphrase(passphrases);
    }

    @Override
    public String storageDescription() {
        return "encrypted file";
    }

    private synchronized Signer open() {
        if (opened == null) {
            Signer signer = Ed25519.SCHEME.signer(passphrases.unlock(file.toString(), encrypted::decrypt));
            if (stated.filter(key -> !key.equals(signer.publicKey())).isPresent()) {
                throw new SetupException("the two halves of the key in " + file + " do not match. Restore the file");
            }
            opened = signer;
        }
        return opened;
    }
}
