package granary.testbed.sim;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import java.util.List;

/**
 * A signature is a checksum of the key and the message. Any change to the three is noticed, but anybody could forge
 * one: the scheme is sound only because simulated Byzantine nodes sign through the signers that they were given.
 */
public final class CheapSignatures implements SignatureScheme {
    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        return matches(key, TraceHash.bytes(0, message), signature);
    }

    /** The claims of a certificate share one message, which is then hashed once. */
    @Override
    public boolean verifyAll(List<SignatureClaim> claims) {
        Bytes message = Bytes.EMPTY;
        long digest = TraceHash.bytes(0, message.array());
        for (SignatureClaim claim : claims) {
            if (!claim.message().equals(message)) {
                message = claim.message();
                digest = TraceHash.bytes(0, message.array());
            }
            if (!matches(claim.key(), digest, claim.signature())) {
                return false;
            }
        }
        return true;
    }

    @Override
    public Signer signer(byte[] seed) {
        return new CheapSigner(PublicKey.of(spread(TraceHash.bytes(1, seed), PublicKey.BYTES)));
    }

    private record CheapSigner(PublicKey publicKey) implements Signer {
        @Override
        public Signature sign(byte[] message) {
            return Signature.of(spread(checksum(publicKey, TraceHash.bytes(0, message)), Signature.BYTES));
        }
    }

    private static boolean matches(PublicKey key, long digest, Signature signature) {
        long checksum = checksum(key, digest);
        for (int at = 0; at < Signature.BYTES; at += Long.BYTES) {
            if (TraceHash.get(signature.bytes(), at) != checksum * (at + 1)) {
                return false;
            }
        }
        return true;
    }

    private static long checksum(PublicKey key, long digest) {
        return TraceHash.bytes(digest, key.bytes());
    }

    private static byte[] spread(long checksum, int length) {
        var bytes = new byte[length];
        for (int at = 0; at < length; at += Long.BYTES) {
            TraceHash.set(bytes, at, checksum * (at + 1));
        }
        return bytes;
    }
}
