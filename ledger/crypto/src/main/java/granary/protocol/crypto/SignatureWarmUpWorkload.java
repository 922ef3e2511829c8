package granary.protocol.crypto;

import granary.protocol.codec.Bytes;
import granary.protocol.curve.VectorSupport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Synthetic signatures for the JIT warm-up of batch verification, which is far slower than the library until it is
 * compiled. The runtime times both implementations and decides when to switch. The switch changes no verdict.
 */
public final class SignatureWarmUpWorkload {
    private static final int CLAIMS = 32;

    private final Ed25519 scheme;
    private final List<SignatureClaim> claims = new ArrayList<>();

    SignatureWarmUpWorkload(Ed25519 scheme) {
        this.scheme = scheme;
        Signer nobody = scheme.signer(new byte[32]);
        for (int i = 0; i < CLAIMS; i++) {
            byte[] message = {(byte) i};
            claims.add(new SignatureClaim(nobody.publicKey(), Bytes.wrap(message), nobody.sign(message)));
        }
    }

    /** Returns empty if this JVM was started without the Vector API, or the processor's vectors are narrow. */
    public static Optional<SignatureWarmUpWorkload> of(Ed25519 scheme) {
        return VectorSupport.areWide() ? Optional.of(new SignatureWarmUpWorkload(scheme)) : Optional.empty();
    }

    public void checkOneByOne() {
        require(scheme.holdOneByOne(claims));
    }

    public void checkTogether() {
        require(scheme.holdTogether(claims));
    }

    /** Lets the scheme use the batch equation, if it refuses a forgery now that it is compiled. */
    public void approve() {
        var forged = new ArrayList<>(claims);
        SignatureClaim first = claims.getFirst();
        forged.add(new SignatureClaim(first.key(), Bytes.EMPTY, first.signature()));
        require(!scheme.holdTogether(forged));
        scheme.useBatchEquation();
    }

    private static void require(boolean rightVerdict) {
        if (!rightVerdict) {
            throw new IllegalStateException("a signature check gave the wrong verdict on a known batch");
        }
    }
}
