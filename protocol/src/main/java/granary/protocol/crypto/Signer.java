package granary.protocol.crypto;

/** Holds one private key. Safe to share between threads. */
public interface Signer {
    PublicKey publicKey();

    Signature sign(byte[] message);

    /** For votes and promises, in a network whose certificates are aggregates. */
    default Bls.Secret bls() {
        throw new IllegalStateException("this signer has no BLS key");
    }
}
