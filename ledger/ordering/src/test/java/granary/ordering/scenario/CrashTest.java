package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.OrderingMessage;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimMonitor;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits here are in simulated time, so they are outcomes of the timers' rules and not of any machine's speed. */
class CrashTest {
    @Test
    void killedLeaderCostsLittle() {
        Cluster cluster = loaded(31);

        cluster.nextLeaders(1).forEach(SimNode::crash);

        assertThat(cluster.waitsOver(1000).getLast()).isLessThan(600);
    }

    @Test
    void tenLeadersInARowKilledAtOnceAreSkipped() {
        Cluster cluster = loaded(31);

        cluster.nextLeaders(10).forEach(SimNode::crash);

        assertThat(cluster.waitsOver(4000).getLast()).isLessThan(1000);
    }

    @Test
    void tenLeadersInARowPausedAtOnceCostOneTimeoutAndThenNone() {
        Cluster cluster = loaded(31);

        cluster.nextLeaders(10).forEach(SimNode::pause);

        assertThat(cluster.waitsOver(2000).getLast()).isLessThan(1500);
        assertThat(cluster.waitsOver(3000).getLast()).isLessThan(600);
    }

    @Test
    void restartedLeadersThatAreSlowCostADeadlineEachAndThenLeadAgain() {
        Cluster cluster = loaded(7);
        List<SimNode> restarted = cluster.nextLeaders(2);
        restarted.forEach(SimNode::crash);
        cluster.world.runFor(1000);
        SimNetwork.Rule slowness = cluster.lie(BadLeaderTest.late(Lie.SLOW_LEADER, 300), restarted);
        restarted.forEach(SimNode::start);

        assertThat(cluster.waitsOver(10_000).getLast()).isLessThan(BadLeaderTest.boundMillis(2));

        slowness.lift();
        cluster.world.runFor(1000);
        long view = cluster.view();
        int height = cluster.chain().size();
        cluster.world.runFor(3000);
        assertThat(cluster.view() - view).isLessThanOrEqualTo(cluster.chain().size() - height + 1);
    }

    @Test
    void peersNameAStutteringLeaderUntilItRecoversAndNotOneThatIsDown() {
        Cluster cluster = loaded(7);
        cluster.orderer(1).crash();
        for (int stutter = 0; stutter < 30; stutter++) {
            cluster.orderer(2).pause();
            cluster.world.runFor(350);
            cluster.orderer(2).resume();
            cluster.world.runFor(50);
        }
        SimMonitor witness = cluster.orderer(0).monitor();

        assertThat(cluster.orderers().stream()
                        .filter(node -> witness.metric("failed_turns_percent." + node.id()) >= 50))
                .containsExactly(cluster.orderer(2));

        cluster.world.runFor(10_000);
        assertThat(witness.metric("failed_turns_percent.ordering:2")).isZero();
    }

    @Test
    void orderingGoesOnWhileEveryOrdererIsRestartedInTurn() {
        Cluster cluster = loaded(7);

        for (SimNode node : cluster.orderers()) {
            node.restart();
            assertThat(cluster.waitsOver(1000).getLast()).isLessThan(600);
        }
    }

    @Test
    void bareQuorumKeepsFinalizingAlthoughMessagesAreLost() {
        Cluster cluster = loaded(31);
        cluster.nextLeaders(10).forEach(SimNode::crash);
        int height = cluster.chain().size();

        cluster.world.setConditions(SimConditions.ROUGH);
        cluster.world.runFor(15_000);

        assertThat(cluster.chain().size() - height).isGreaterThan(30);
    }

    /** Each link loses its first vote to notarize, so nobody has a certificate to show until the votes are repeated. */
    @Test
    void bareQuorumThatLosesItsVotesOnceStillFinalizesThatView() {
        var cluster = new Cluster(1, 4);
        cluster.awaitOrdered(cluster.offer());
        cluster.world.runFor(50);
        long view = cluster.view();
        cluster.nextLeaders(4).getLast().crash();
        var lossyLinks = new HashSet<List<SimProcess>>();
        cluster.world
                .links()
                .drop(envelope -> envelope.message() instanceof OrderingMessage.Cast(var vote)
                        && vote.statement().choice() == Vote.Choice.NOTARIZE
                        && lossyLinks.add(List.of(envelope.from(), envelope.to())));

        cluster.awaitOrdered(cluster.offer());

        assertThat(lossyLinks).isNotEmpty();
        assertThat(cluster.chain().getLast().header().view()).isEqualTo(view);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("views.timed_out") == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {ProtocolVersions.FIRST, ProtocolVersions.THIRD})
    void nodeFarBehindThatMissedEveryFinalizationCatchesUpThoughNoneCanBeMadeWithoutIt(int version) {
        var cluster = new Cluster(new SimWorld(1, new TestGenesis(NetworkSize.SMALL).atVersion(version)));
        SimNode behind = cluster.orderer(2);
        var notarizations = new ArrayList<OrderingMessage.Certified>();
        SimNetwork.Rule deafness = cluster.world.links().drop(envelope -> {
            if (envelope.message() instanceof OrderingMessage.Certified shown
                    && shown.certificate().vote().choice() == Vote.Choice.NOTARIZE) {
                notarizations.add(shown);
            }
            return envelope.to().equals(behind);
        });
        cluster.world.runUntil(() -> cluster.chain().size() == 50, 100_000);
        cluster.world.runFor(100);
        cluster.orderer(3).crash();
        assertThat(notarizations.getLast().certificate().vote().block())
                .isEqualTo(cluster.chain().getLast().digest());

        deafness.lift();
        cluster.world.links().inject(new SimMessage(cluster.orderer(0), behind, notarizations.getLast()));

        cluster.world.runUntil(() -> cluster.chain().size() > 50, 10_000);
    }

    @Test
    void idleViewDoesNotHideAPausedLeaderFromABatch() {
        var cluster = new Cluster(1, 7);
        cluster.world.runUntil(() -> cluster.chain().size() == 3, 5000);

        cluster.nextLeaders(1).forEach(SimNode::pause);

        assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(600);
    }

    @Test
    void nothingIsOrderedWithoutAQuorumAndOrderingResumesSoonAfterItReturns() {
        Cluster cluster = loaded(7);
        List<SimNode> lost = cluster.nextLeaders(3);
        lost.forEach(SimNode::crash);
        cluster.world.runFor(100);
        int height = cluster.chain().size();

        cluster.world.runFor(30_000);
        assertThat(cluster.chain()).hasSize(height);
        assertThat(cluster.orderers()).noneMatch(SimNode::isReady);

        lost.getFirst().start();
        assertThat(cluster.awaitProgress()).isLessThan(3000);
    }

    @Test
    void orderingResumesSoonAfterALongPartitionWithNoQuorumOnEitherSide() {
        Cluster cluster = loaded(7);
        SimNetwork.Rule partition = cluster.world
                .links()
                .partition(cluster.orderers().subList(0, 3), cluster.orderers().subList(3, 7));
        cluster.world.runFor(30_000);

        partition.lift();

        assertThat(cluster.awaitProgress()).isLessThan(3000);
    }

    @Test
    void orderingResumesAfterEveryMessageWasLostOnLinksThatStayedUp() {
        Cluster cluster = loaded(7);
        SimNetwork.Rule loss = cluster.world.links().drop(envelope -> envelope.carries(OrderingMessage.class));
        cluster.world.runFor(30_000);

        loss.lift();

        assertThat(cluster.awaitProgress()).isLessThan(3000);
    }

    @Test
    void timersBackOffWhenEveryProposalIsSlowAlthoughVotesAreNot() {
        Cluster cluster = loaded(7);

        cluster.lie(BadLeaderTest.late(Lie.SLOW_LEADER, 700), cluster.orderers());
        cluster.world.runFor(1000);

        cluster.world.allowWaitsOf(4000);
        cluster.awaitProgress();
        assertThat(cluster.orderers()).anyMatch(node -> node.monitor().metric("view_deadline_millis") > 700);
    }

    @Test
    void wholeClusterLosesPowerAgainAndAgain() {
        Cluster cluster = loaded(4);
        for (int cut = 0; cut < 40; cut++) {
            cluster.world.runFor(cut * 3L);
            cluster.orderers().forEach(SimNode::cutPower);
            cluster.orderers().forEach(SimNode::start);
            cluster.awaitProgress();
        }

        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("disk_losses") == 0);
        cluster.orderers().forEach(cluster::assertHoldsWholeChain);
    }

    @Test
    void nodeThatWasDownForLongCatchesUpAndCarriesTheQuorum() {
        Cluster cluster = loaded(4);
        cluster.orderer(0).crash();
        cluster.world.runFor(30_000);

        cluster.orderer(1).crash();
        cluster.orderer(0).start();

        cluster.awaitProgress();
        cluster.awaitReady(List.of(cluster.orderer(0)));
        cluster.assertHoldsWholeChain(cluster.orderer(0));
    }

    @Test
    void nodeThatWasCutOffCatchesUpWithoutARestart() {
        Cluster cluster = loaded(4);
        SimNetwork.Rule isolation = cluster.world.links().isolate(List.of(cluster.orderer(0)));
        cluster.world.runFor(15_000);
        assertThat(cluster.orderer(0).isReady()).isFalse();

        isolation.lift();

        cluster.awaitReady(cluster.orderers());
        cluster.assertHoldsWholeChain(cluster.orderer(0));
    }

    @Test
    void timeoutsAdaptToANetworkSlowerThanTheyBeganWith() {
        Cluster cluster = loaded(7);

        cluster.world.setConditions(new SimConditions(900_000, 1000, 4000, 0, 0, 0, 0));
        cluster.world.runFor(60_000);
        int height = cluster.chain().size();
        long view = cluster.view();
        cluster.world.runFor(30_000);

        assertThat(cluster.chain().size() - height)
                .isGreaterThan(10)
                .isGreaterThan((int) (cluster.view() - view) * 3 / 4);
    }

    private static Cluster loaded(int size) {
        var cluster = new Cluster(1, size);
        cluster.startLoad();
        cluster.world.runFor(1000);
        return cluster;
    }
}
