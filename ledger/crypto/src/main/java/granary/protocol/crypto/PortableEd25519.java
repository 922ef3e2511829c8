package granary.protocol.crypto;

import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Bouncy Castle's pure Java Ed25519, which checks the cofactored equation. */
public final class PortableEd25519 {
    private PortableEd25519() {}

    static boolean verify(byte[] key, byte[] message, byte[] signature) {
        return Ed25519.verify(signature, 0, key, 0, message, 0, message.length);
    }

    static byte[] sign(byte[] seed, byte[] message) {
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.sign(seed, 0, message, 0, message.length, signature, 0);
        return signature;
    }

    /** Loads the library and computes its tables. */
    public static void preload() {
        Ed25519.precompute();
    }

    static byte[] publicKey(byte[] seed) {
        byte[] key = new byte[Ed25519.PUBLIC_KEY_SIZE];
        Ed25519.generatePublicKey(seed, 0, key, 0);
        return key;
    }
}
