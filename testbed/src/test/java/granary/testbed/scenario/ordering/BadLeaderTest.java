package granary.testbed.scenario.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.verify.Fault;
import granary.testbed.sim.Links;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits here are in simulated time. An honest chain orders a certificate within about 100 ms. */
class BadLeaderTest {
    private final Cluster cluster = new Cluster(1, 7);
    private final List<SimNode> liars = cluster.nextLeaders(2);

    @Test
    void leadersThatVoteButNeverProposeSoonCostLittle() {
        new Lies(cluster.world, liars).neverPropose();

        assertThat(waitsOnceKnown().getLast()).isLessThan(350);
    }

    @Test
    void tenLeadersInARowThatVoteButNeverProposeCostLittleEvenTheFirstTime() {
        var full = new Cluster(1, 31);
        full.startLoad();
        full.world.runFor(1000);

        new Lies(full.world, full.nextLeaders(10)).neverPropose();

        assertThat(full.waitsOver(2000).getLast()).isLessThan(1500);
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 100, 350})
    void leadersThatAreSlowButJustInTimeDoNotKeepTheWaitHigh(long delayMillis) {
        new Lies(cluster.world, liars).delayProposals(delayMillis);

        assertThat(waitsOnceKnown().getLast()).isLessThan(350);
    }

    @Test
    void leadersThatDawdleEveryOtherTurnAreNotForgivenEachTime() {
        new Lies(cluster.world, liars).delayProposals(350, 2);
        cluster.startLoad();
        cluster.waitsOver(10_000);

        List<Long> waits = cluster.waitsOver(10_000);

        assertThat(waits.get(waits.size() * 95 / 100)).isLessThan(250);
    }

    @Test
    void censorsDelayACertificateByLittle() {
        new Lies(cluster.world, liars).censor();

        assertThat(waitsOnceKnown().getLast()).isLessThan(350);
    }

    @Test
    void equivocatorsAreCaughtAndCostLittle() {
        new Lies(cluster.world, liars).equivocate();

        assertThat(waitsOnceKnown().getLast()).isLessThan(350);
        assertThat(honest())
                .allMatch(node ->
                        liars.stream().allMatch(liar -> node.monitor().hasBlamed(liar.id(), Fault.EQUIVOCATION)));
    }

    @Test
    void leaderThatLeavesOutACertificateThatItWasSentBecomesASuspect() {
        var stage = new Stage();
        stage.send(2, new Available(stage.batches.next(0)));
        stage.world.runUntil(() -> !stage.peer(1).received(Available.class).isEmpty(), 1000);
        stage.world.runFor(100);
        Block empty = stage.block(stage.first, 1);

        stage.propose(empty);
        stage.show(Stage.notarize(empty));

        assertThat(stage.figure("suspects")).isEqualTo(1);
    }

    @Test
    void viewsCutShortAreNoEvidenceSoOneTimelyProposalStillClearsTheLeader() {
        SimNode leader = liars.getFirst();
        Links.Rule silence = new Lies(cluster.world, List.of(leader)).neverPropose();
        cluster.startLoad();
        cluster.world.runFor(10_000);
        assertThat(honest()).allMatch(node -> node.monitor().figure("suspects") == 1);

        silence.lift();
        long view = cluster.view();
        cluster.world.runUntil(() -> cluster.view() > view + 2 * 7, 5000);

        assertThat(honest()).allMatch(node -> node.monitor().figure("suspects") == 0);
    }

    @Test
    void atMostAThirdAreSuspectedWhenEveryLeaderFails() {
        Links.Rule silence = cluster.world.links().drop(envelope -> envelope.carries(Proposal.class));
        cluster.startLoad();
        cluster.world.runFor(60_000);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().figure("suspects") == 2);

        silence.lift();

        assertThat(cluster.awaitProgress()).as("back-off is capped").isLessThan(5000);
    }

    private List<Long> waitsOnceKnown() {
        cluster.startLoad();
        cluster.waitsOver(3000);
        return cluster.waitsOver(10_000);
    }

    private List<SimNode> honest() {
        return cluster.orderers().stream().filter(SimNode::isHonest).toList();
    }
}
