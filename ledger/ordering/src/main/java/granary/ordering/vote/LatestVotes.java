package granary.ordering.vote;

import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps each orderer's latest vote of each kind, so that a restarting orderer can detect a rollback of its disk. */
public final class LatestVotes {
    private final Map<Integer, Map<Choice, Signed<Vote>>> byVoter = new HashMap<>();

    /** The vote need not be verified, because only its voter will use it, and verifies it then. */
    public void note(Signed<Vote> vote) {
        Map<Choice, Signed<Vote>> latest = byVoter.computeIfAbsent(vote.signer(), _ -> new EnumMap<>(Choice.class));
        Signed<Vote> old = latest.get(vote.statement().choice());
        if (old == null || vote.statement().view() > old.statement().view()) {
            latest.put(vote.statement().choice(), vote);
        }
    }

    public static List<Signed<Vote>> in(VoteCertificate certificate) {
        return certificate.voters().entries().stream()
                .map(entry -> new Signed<>(certificate.vote(), entry.signer(), entry.signature()))
                .toList();
    }

    public List<Signed<Vote>> of(NodeId voter) {
        return List.copyOf(byVoter.getOrDefault(voter.index(), Map.of()).values());
    }
}
