package granary.protocol.state;

import granary.protocol.crypto.CommitteeSignatures;
import java.util.Optional;

/**
 * Proof that a transaction was settled or refused. It is nearly always the transaction's own receipt. A conflict that was
 * never ordered has no result, so its proof is the receipt of the rival body that used the id, with a quorum's signatures
 * on its {@link Displacement}. The rival's receipt alone would not do: the body may have a refusal of its own elsewhere.
 */
public record OutcomeProof(Receipt receipt, Optional<CommitteeSignatures> displacement) {
    public static OutcomeProof own(Receipt receipt) {
        return new OutcomeProof(receipt, Optional.empty());
    }

    public boolean isOwn() {
        return displacement.isEmpty();
    }

    /** Says which step refused the transaction. That is empty if none did, and for a result of version 2. */
    public Optional<RefusedStep> refusedStep() {
        return isOwn() ? Optional.ofNullable(receipt.proven().result().refusedStep()) : Optional.empty();
    }

    public Outcome outcome() {
        return isOwn() ? receipt.outcome() : Outcome.CONFLICT;
    }
}
