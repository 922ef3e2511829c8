package granary.custody;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;

/** A key that nothing protects but its file's permissions. */
record PlainKey(Signer signer) implements StoredKey {
    @Override
    public PublicKey publicKey() {
        return signer.publicKey();
    }

    @Override
    public Signature sign(byte[] message) {
        return signer.sign(message);
    }

    @Override
    public KeyProtection protection() {
        return KeyProtection.NONE;
    }

    @Override
    public String storageDescription() {
        return "plain file";
    }
}
