package granary.protocol.verify;

import granary.protocol.crypto.SignatureClaim;
import granary.protocol.genesis.Principal;
import java.util.List;

/**
 * A batch of which everything has been checked but its transactions' signatures. Its contents can be had only from
 * {@link BatchVerifier#signatures}, which checks those of several batches together.
 */
public final class ParsedBatch<R> {
    final Principal disperser;
    final List<SignatureClaim> claims;

    /** The verdict if the claims hold. A batch that is void already has no claims. */
    final Verdict<R> ifSigned;

    ParsedBatch(Principal disperser, List<SignatureClaim> claims, Verdict<R> ifSigned) {
        this.disperser = disperser;
        this.claims = claims;
        this.ifSigned = ifSigned;
    }

    static <R> ParsedBatch<R> rejected(Principal disperser, Fault fault) {
        return new ParsedBatch<>(disperser, List.of(), new Rejected<>(fault));
    }
}
