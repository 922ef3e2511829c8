package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Liars alone cannot stretch the view's deadline, and a voter never expects a block before an honest leader proposes it. */
class QuietLedgerDeadlineTest {
    private final Cluster cluster = new Cluster(1, 7);
    private final SimWorld world = cluster.world;

    /**
     * Two liars lead in a row, slowly: a block with a batch, and then an empty one. They show the first block's finalization
     * to the next leader alone. It has nothing to order, while its voters wait for a descendant. In the control they show
     * it to nobody.
     */
    @ParameterizedTest(name = "the finalization is shown: {0}")
    @ValueSource(booleans = {false, true})
    void honestLeaderAfterTwoLiarsIsNotTakenForSlow(boolean shown) {
        long view = cluster.view() + 3;
        List<SimNode> liars = List.of(cluster.leaderOf(view), cluster.leaderOf(view + 1));
        SimNode next = cluster.leaderOf(view + 2);
        liars.forEach(SimNode::markFaulty);
        SimNode misled = cluster.honest().stream()
                .filter(node -> node != next)
                .findFirst()
                .orElseThrow();
        world.runUntil(() -> cluster.view() == view, 5000);
        world.runFor(50);

        var finalizeVotes = new TreeMap<Integer, Signature>();
        var finalized = new ArrayList<Vote>();
        world.links().drop(envelope -> {
            if (!(envelope.message() instanceof Cast(var vote)
                    && vote.statement().choice() == Choice.FINALIZE
                    && vote.statement().view() <= view + 1)) {
                return false;
            }
            if (vote.statement().view() == view) {
                finalized.add(vote.statement());
                finalizeVotes.put(vote.signer(), vote.signature());
            }
            return liars.contains(envelope.from()) || liars.contains(envelope.to());
        });
        world.links()
                .drop(envelope -> liars.contains(envelope.from())
                        && envelope.message() instanceof Cast(var vote)
                        && vote.statement().choice() == Choice.NULLIFY);
        for (long own = view; own <= view + 1; own++) {
            SimNode leader = cluster.leaderOf(own);
            send(leader, misled, new Cast(leader.identity().signed(Vote.toNullify(own))));
        }

        cluster.offer();
        holdProposals(100 + 125);
        world.runUntil(() -> cluster.view() == view + 1);
        world.after(50, () -> {
            if (shown) {
                liars.forEach(liar -> finalizeVotes.put(
                        liar.id().index(),
                        liar.identity().signed(finalized.getFirst()).signature()));
                var finalization = new VoteCertificate(finalized.getFirst(), CommitteeSignatures.of(finalizeVotes));
                send(liars.getFirst(), next, new Certified(finalization));
            }
        });
        holdProposals(125);
        world.runUntil(() -> cluster.view() > view + 2);
        world.runFor(20);

        assertThat(cluster.honest())
                .extracting(node -> node.monitor().metric("view_deadline_millis"))
                .containsOnly(150L);
        assertThat(cluster.checkers.votesOf(misled.id(), view + 2)).doesNotContain(Vote.toNullify(view + 2));
    }

    private void holdProposals(long millis) {
        SimNetwork.Rule late =
                world.links().hold(envelope -> !envelope.from().isHonest() && envelope.carries(Proposal.class));
        world.runFor(millis);
        late.lift();
    }

    private void send(SimNode liar, SimNode to, Message message) {
        world.links().inject(new SimMessage(liar, to, message));
    }
}
