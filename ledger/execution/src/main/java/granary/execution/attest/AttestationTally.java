package granary.execution.attest;

import granary.execution.ledger.history.LedgerHead;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Verified;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The attestations for one height, at most one from each executor. A signature is checked only once it matters. */
final class AttestationTally {
    /** A newcomer has a result of its own to compare, and signs nothing. */
    record Own(
            LedgerHead head,
            Attestation statement,
            @Nullable Signed<Attestation> signed,
            @Nullable VoteCertificate finalization) {}

    final SortedMap<Integer, Signed<Attestation>> unchecked = new TreeMap<>();
    final SortedMap<Integer, Verified<Signed<Attestation>>> checked = new TreeMap<>();

    /** The executors that have already been accused of a false root at this height. */
    final BitSet accused = new BitSet();

    /** This node's own attestation, which is null until it has run the block. */
    @Nullable
    Own own;

    /** The signatures of a quorum that agrees with this node. */
    @Nullable
    CommitteeSignatures witnesses;

    @Nullable
    Signed<Attestation> attestationOf(int signer) {
        Verified<Signed<Attestation>> verified = checked.get(signer);
        return verified == null ? unchecked.get(signer) : verified.value();
    }

    int attesters() {
        return unchecked.size() + checked.size();
    }

    long checkedFor(Attestation attestation) {
        return checked.values().stream()
                .filter(word -> word.value().statement().equals(attestation))
                .count();
    }
}
