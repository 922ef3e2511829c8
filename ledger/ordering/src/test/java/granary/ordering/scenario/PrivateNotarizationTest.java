package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader does not wait for a notarized block that it lacks, if that block's view was also nullified. */
class PrivateNotarizationTest {
    private final Cluster cluster = new Cluster(1, 7);
    private final SimWorld world = cluster.world;

    /**
     * Honest messages take 40 ms. A liar sends its block to three honest voters, and the liars keep their own votes. Just
     * before the view is nullified they show the notarization to the next leader, which was not sent the block.
     */
    @ParameterizedTest(name = "the notarization is shown: {0}, the voters relay the block: {1}")
    @CsvSource({"false, true", "true, true", "true, false"})
    void theNextLeadersBlockIsFinalizedInItsOwnView(boolean shown, boolean relayed) {
        cluster.startLoad();
        long view = cluster.view() + 4;
        SimNode next = cluster.leaderOf(view + 1);
        List<SimNode> liars = List.of(cluster.leaderOf(view - 2), cluster.leaderOf(view));
        liars.forEach(SimNode::markFaulty);
        List<SimNode> voters =
                cluster.honest().stream().filter(node -> node != next).limit(3).toList();
        var votes = new ArrayList<Signed<Vote>>();
        world.links().drop(envelope -> {
            if (envelope.message() instanceof Cast(var vote)
                    && vote.statement().choice() == Choice.NOTARIZE
                    && vote.statement().view() == view) {
                votes.add(vote);
            }
            return liars.contains(envelope.from())
                    && envelope.from().monitor().metric("view") >= view
                    && !(envelope.carries(Proposal.class) && voters.contains(envelope.to()));
        });
        world.links().drop(envelope -> !relayed && envelope.carries(BlockBody.class));
        world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : 40);
        world.runUntil(() -> cluster.checkers.votesOf(next.id(), view).contains(Vote.toNullify(view)));
        world.runFor(30);

        if (shown) {
            world.links().inject(new SimMessage(liars.getLast(), next, new Certified(notarization(votes, liars))));
        }
        world.runUntil(() -> cluster.view() > view + 1);
        world.runFor(100);

        assertThat(cluster.honest())
                .allSatisfy(node -> assertThat(cluster.checkers.votesOf(node.id(), view + 1))
                        .extracting(Vote::choice)
                        .containsExactlyInAnyOrder(Choice.NOTARIZE, Choice.FINALIZE));
    }

    private static VoteCertificate notarization(List<Signed<Vote>> votes, List<SimNode> liars) {
        Vote vote = votes.getFirst().statement();
        var signatures = new TreeMap<Integer, Signature>();
        votes.forEach(signed -> signatures.put(signed.signer(), signed.signature()));
        liars.forEach(liar ->
                signatures.put(liar.id().index(), liar.identity().signed(vote).signature()));
        return new VoteCertificate(vote, CommitteeSignatures.of(signatures));
    }
}
