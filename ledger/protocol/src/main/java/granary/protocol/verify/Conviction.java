package granary.protocol.verify;

import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.PublicKey;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import java.util.Optional;

/**
 * What verified evidence proves. It convicts a key, and never whoever has that seat later.
 *
 * @param epoch in which the evidence was signed
 * @param historic whether retired keys alone could have made it up, so that it convicts nobody
 */
public record Conviction(Evidence evidence, Epoch epoch, boolean historic) {
    static Conviction of(Evidence evidence, Epoch signedIn, Epoch present) {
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

    /** The member that answered for the key at the time. */
    public Optional<Member> owner() {
        return Optional.ofNullable(evidence.accused()).map(epoch::ownerOf);
    }

    private static long stillSeated(CommitteeSignatures witnesses, Epoch signedIn, Epoch present) {
        return witnesses.entries().stream()
                .map(entry -> NodeId.execution(entry.signer()))
                .filter(node -> present.terms().seat(node).key().equals(signedIn.keyOf(node)))
                .count();
    }
}
