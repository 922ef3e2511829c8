package granary.protocol.crypto;

import granary.protocol.codec.Bytes;
import java.util.Arrays;
import java.util.Comparator;

/** The claim that a key signed a message. Two claims are equal only if the signature's bytes are equal too. */
public record Claim(PublicKey key, Bytes message, Signature signature) {
    /** For sets of claims that a peer chose, since it could give them all one hash code. */
    public static final Comparator<Claim> BY_BYTES = Comparator.comparing(
                    (Claim claim) -> claim.signature().bytes(), Arrays::compare)
            .thenComparing(claim -> claim.key().bytes(), Arrays::compare)
            .thenComparing(claim -> claim.message().array(), Arrays::compare);
}
