package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The faults of {@link VoteExchangeTest}, with the same limits, once every orderer has found the links short. */
class CollectedVotesTest extends VoteExchangeTest {
    @Test
    void viewTakesAnEighthOfTheMessagesAndItsLeaderSendsTheExecutorsTheBlock() {
        SimNode leader = cluster.leaderOf(cluster.view());
        var orderers = new ArrayList<Peer>();
        var followers = new ArrayList<Peer>();
        cluster.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (message instanceof OrderingMessage) {
                    orderers.addAll(to);
                } else if (message instanceof Blocks && from == leader) {
                    followers.addAll(to);
                }
            }
        });

        cluster.awaitOrdered(cluster.offer());
        cluster.world.runFor(30);

        assertThat(orderers).hasSizeLessThanOrEqualTo(10 * 30);
        assertThat(followers).containsAll(cluster.world.genesis().execution().nodes());
    }

    /** The liars vote, so the eleven honest orderers that they tell are enough for every certificate. */
    @Test
    void orderersThatARunOfCollectorsLeavesOutKeepUp() {
        long view = cluster.view();
        List<SimNode> liars = cluster.nextLeaders(10);
        List<SimNode> leftOut = cluster.nextLeaders(20).subList(10, 20);
        cluster.world
                .links()
                .drop(envelope -> liars.contains(envelope.from())
                        && leftOut.contains(envelope.to())
                        && envelope.carries(OrderingMessage.class));
        cluster.startLoad();

        cluster.world.runUntil(() -> cluster.view() >= view + 8);

        assertThat(leftOut).allMatch(node -> node.monitor().metric("view") >= view + 7);
    }

    @Test
    void leaderAfterAFailedViewKnowsWhoHasItsParent() {
        List<SimNode> leaders = cluster.nextLeaders(2);
        long view = cluster.view();
        long relayedBefore = total("parents.relayed");
        cluster.world
                .links()
                .drop(envelope ->
                        envelope.from() == leaders.getLast() && envelope.carries(OrderingMessage.Proposal.class));
        cluster.startLoad();

        cluster.world.runUntil(() -> cluster.view() > view + 2);

        assertThat(total("parents.relayed") - relayedBefore).isLessThan(10);
    }

    @Test
    void aDeadLeaderCostsOnlyTheVotesThatSkipIt() {
        long view = cluster.view();
        cluster.leaderOf(view + 2).crash();
        var votes = new ArrayList<Peer>();
        cluster.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (message instanceof OrderingMessage.Cast(var vote)
                        && Math.abs(vote.statement().view() - view - 2) <= 1) {
                    votes.addAll(to);
                }
            }
        });
        cluster.startLoad();

        cluster.world.runUntil(() -> cluster.view() > view + 4);

        assertThat(votes).hasSizeLessThan(30 * 30 + 2 * 200);
    }

    /** It has its links back, but hears no answer to its start, and so may not sign. */
    @Test
    void aLeaderThatIsStillStartingIsNotWaitedFor() {
        long view = cluster.view();
        SimNode starting = cluster.leaderOf(view + 20);
        cluster.world
                .links()
                .drop(envelope -> envelope.to() == starting && envelope.carries(OrderingMessage.StartAnswer.class));
        starting.crash();
        starting.start();
        cluster.startLoad();
        long timedOut = total("views.timed_out");

        List<Long> waits = cluster.waitsOver(2500);

        assertThat(cluster.failedViews()).isPositive();
        assertThat(total("views.timed_out")).isEqualTo(timedOut);
        assertThat(waits.getLast()).isLessThan(150);
    }

    @Test
    void votesGoToAllAgainOnceTheLinksAreLong() {
        cluster.world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : 30);
        cluster.startLoad();
        cluster.world.runFor(1000);
        long view = cluster.view();
        long collectedBefore = total("votes.collected");

        cluster.world.runFor(3000);

        long cast = 2 * 31 * (cluster.view() - view);
        assertThat(total("votes.collected") - collectedBefore).isLessThan(cast / 10);
    }

    private long total(String metric) {
        return cluster.orderers().stream()
                .mapToLong(node -> node.monitor().metric(metric))
                .sum();
    }

    @Override
    Cluster settled() {
        var warm = new Cluster(1, 31);
        warm.startLoad();
        warm.world.runUntil(() -> warm.view() > 31 + 5, 10_000);
        warm.stopLoad();
        warm.world.runFor(500);
        long height = warm.chain().size();
        warm.world.runUntil(() -> warm.chain().size() == height + 1, 5000);
        warm.world.runFor(100);
        return warm;
    }
}
