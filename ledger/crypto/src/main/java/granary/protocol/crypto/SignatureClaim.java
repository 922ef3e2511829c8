package granary.protocol.crypto;

import granary.protocol.codec.Bytes;

/**
 * A key, a message and a signature that are yet to be verified. Two claims are equal only if the signature's bytes are
 * equal too.
 */
public record SignatureClaim(PublicKey key, Bytes message, Signature signature) {}
