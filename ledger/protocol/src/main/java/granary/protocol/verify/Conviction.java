package granary.protocol.verify;

import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.PublicKey;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import java.util.Optional;

/**
 * What verified evidence proves. It convicts a key, and never whoever has that seat later.
 *
 * @param epoch in which the evidence was signed
 * @param historic whether retired keys alone could have made it up, so that it convicts nobody
 */
public record Conviction(Evidence evidence, Epoch epoch, boolean historic) {
    /** Judges evidence that has been verified under the epoch in which it was signed. */
    public static Conviction of(Evidence evidence, Epoch signedIn, Epoch present) {
        boolean needsNoPresentKey = switch (evidence) {
            case Evidence.FalseRoot root ->
                stillSeated(root.witnesses(), signedIn, present)
                        <= present.execution().faults();
            case Evidence.Fork _ -> true;
            case Evidence.ConflictingVotes _, Evidence.ConflictingRoots _, Evidence.VoidBatch _ -> false;
        };
        return new Conviction(evidence, signedIn, needsNoPresentKey && signedIn.number() < present.number());
    }

    /** The accused key, unless the evidence is against a whole layer. */
    public Optional<PublicKey> key() {
        return Optional.ofNullable(evidence.accused()).map(epoch::keyOf);
    }

    /** Returns the accused, if the convicted key is still its own in that epoch. */
    public Optional<Principal> offenderIn(Epoch present) {
        return Optional.ofNullable(evidence.accused())
                .filter(accused -> !historic
                        && (!(accused instanceof NodeId node) || present.has(node))
                        && present.keyOf(accused).equals(epoch.keyOf(accused)));
    }

    private static long stillSeated(CommitteeSignatures witnesses, Epoch signedIn, Epoch present) {
        return witnesses.entries().stream()
                .map(entry -> NodeId.execution(entry.signer()))
                .filter(node -> present.terms().seat(node).key().equals(signedIn.keyOf(node)))
                .count();
    }
}
