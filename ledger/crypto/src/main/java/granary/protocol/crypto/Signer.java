package granary.protocol.crypto;

/** Signs with one private key. It is safe to share between threads. */
public interface Signer {
    PublicKey publicKey();

    /** A key that is kept in a device may block for a while, and throw a {@link SignerUnavailableException}. */
    Signature sign(byte[] message);

    /** Whether signing may wait for something, such as a device. A key in this process's memory only computes. */
    default boolean mayStall() {
        return true;
    }
}
