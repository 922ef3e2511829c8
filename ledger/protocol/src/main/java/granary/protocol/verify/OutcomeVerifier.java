package granary.protocol.verify;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Displacement;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.TransactionKey;
import java.util.Collection;
import java.util.Optional;

/**
 * Decides what a receipt proves of one transaction. A client collects a proof in parts and a file holds it whole, and
 * both are held to the one rule here. {@code docs/vectors/verdicts.csv} tests verifiers in other languages against the
 * same rule.
 */
public final class OutcomeVerifier {
    private final Epoch epoch;
    private final CommitteeVerifier executors;
    private final ExecutionVerifier execution;

    OutcomeVerifier(CommitteeVerifier executors, ExecutionVerifier execution) {
        this.epoch = executors.epoch();
        this.executors = executors;
        this.execution = execution;
    }

    public Verdict<Signed<Displacement>> displacement(Signed<Displacement> displacement) {
        return executors.signed(displacement);
    }

    /** Checks a whole proof. */
    public Verdict<OutcomeProof> outcome(TransactionKey key, OutcomeProof proof) {
        if (execution.receipt(proof.receipt()) instanceof Rejected<Receipt>(Fault fault)) {
            return new Rejected<>(fault);
        }
        Fault fault = isAbout(key, proof)
                ? proof.displacement()
                        .map(signatures ->
                                executors.at(proof.receipt().seal().epoch()).quorum(new Displacement(key), signatures))
                        .orElse(null)
                : Fault.WRONG_SUBJECT;
        return Verified.unless(fault, proof);
    }

    /** Makes the proof out of parts that were checked, or nothing if they do not prove this transaction's outcome. */
    public Optional<OutcomeProof> assemble(
            TransactionKey key, Verified<Receipt> receipt, Collection<Verified<Signed<Displacement>>> displacements) {
        OutcomeProof proof = receipt.value().key().equals(key)
                ? OutcomeProof.own(receipt.value())
                : new OutcomeProof(receipt.value(), executors.gather(new Displacement(key), displacements));
        return isAbout(key, proof) ? Optional.of(proof) : Optional.empty();
    }

    /** Whether the receipt shows that another body used this one's id, under a seal past the end of the id's window. */
    public boolean isOfRival(TransactionKey key, Receipt receipt) {
        return key.sharesIdWith(receipt.key())
                && !key.equals(receipt.key())
                && receipt.outcome().usesId()
                && receipt.seal().timeMillis() > key.id().closesMillis(epoch.timing());
    }

    private boolean isAbout(TransactionKey key, OutcomeProof proof) {
        return proof.isOwn() ? key.equals(proof.receipt().key()) : isOfRival(key, proof.receipt());
    }
}
