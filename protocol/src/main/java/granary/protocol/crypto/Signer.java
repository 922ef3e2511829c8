package granary.protocol.crypto;

/** Holds one private key. Safe to share between threads. */
public interface Signer {
    PublicKey publicKey();

    Signature sign(byte[] message);
}
