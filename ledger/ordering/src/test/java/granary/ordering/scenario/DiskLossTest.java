package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.message.OrderingMessage.History;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskLossTest {
    @Test
    void wipingEveryOrdererInTurnErasesNoHistory() {
        Cluster cluster = withLongHistory();

        for (SimNode node : cluster.orderers()) {
            node.wipe();
            cluster.awaitReady(List.of(node));
        }

        cluster.awaitProgress();
        cluster.orderers().forEach(cluster::assertHoldsWholeChain);
    }

    @Test
    void wipedNodeVotesOnceItHasTheRecentBlocksButIsNotReadyWithoutTheRest() {
        Cluster cluster = withLongHistory();
        SimNode wiped = cluster.orderer(0);
        SimNetwork.Rule withholding = withholdFirstBlocks(cluster);

        wiped.wipe();
        cluster.world.runFor(3000);
        wiped.restart();
        cluster.orderer(1).crash();
        cluster.awaitProgress();
        assertThat(wiped.status().state()).isEqualTo(State.REFILLING);

        withholding.lift();
        cluster.awaitReady(List.of(wiped));
        cluster.assertHoldsWholeChain(wiped);
    }

    /** The next node may be wiped on the strength of that word, so no peer is allowed to help a second time. */
    @Test
    void wipedNodeThatLosesPowerAsItSaysReadyStillHasItsHistory() {
        Cluster cluster = withLongHistory();
        SimNode wiped = cluster.orderer(0);
        SimNetwork.Rule withholding = withholdFirstBlocks(cluster);
        wiped.wipe();
        cluster.world.runFor(3000);
        assertThat(wiped.status().state()).isEqualTo(State.REFILLING);

        withholding.lift();
        cluster.world.runUntil(wiped::isReady);
        wiped.cutPower();
        withholdFirstBlocks(cluster);
        wiped.start();

        cluster.awaitReady(List.of(wiped));
        cluster.assertHoldsWholeChain(wiped);
    }

    @Test
    void tenOfThirtyOneAreWipedAtOnceWhileOrderingGoesOn() {
        Cluster cluster = loaded(31);

        cluster.nextLeaders(10).forEach(SimNode::wipe);

        assertThat(cluster.waitsOver(1500).getLast()).isLessThan(1500);
        cluster.awaitReady(cluster.orderers());
    }

    @Test
    void wipedNodeOfAnIdleChainBecomesReady() {
        var cluster = new Cluster(1, 4);
        cluster.world.runFor(5000);

        cluster.orderer(0).wipe();

        cluster.world.allowWaitsOf(4000);
        cluster.awaitReady(cluster.orderers());
        assertThat(cluster.orderer(0).monitor().metric("fence")).isGreaterThan(5);
    }

    @Test
    void moreThanAThirdWipedAtOnceHaltsOrderingAndForksNothing() {
        Cluster cluster = loaded(4);
        cluster.orderers().subList(0, 2).forEach(SimNode::wipe);
        cluster.world.runFor(100);
        int height = cluster.chain().size();

        cluster.world.runFor(10_000);

        assertThat(cluster.chain()).hasSize(height);
        assertThat(cluster.orderers()).noneMatch(SimNode::isReady);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersShowARolledBackNodeItsLostVotes(boolean afterAllLostPower) {
        Cluster cluster = loaded(4);
        SimNode node = cluster.orderer(0);
        SimNode.Snapshot backup = node.snapshot();
        cluster.orderer(3).crash();
        cluster.world.runFor(1000);

        if (afterAllLostPower) {
            cluster.orderers().forEach(SimNode::cutPower);
        }
        node.rollBack(backup);
        cluster.orderers().forEach(SimNode::start);

        cluster.awaitReady(cluster.orderers());
        assertThat(node.monitor().metric("fence")).isPositive();
        assertThat(cluster.orderers().subList(1, 4))
                .allMatch(other -> other.monitor().metric("fence") == 0);
    }

    @Test
    void operatorCanForceTheFence() {
        Cluster cluster = loaded(4);
        SimNode node = cluster.orderer(0);
        long view = node.monitor().metric("view");
        node.crash();

        node.disk().tamper(OrderingNode.forceFence(cluster.world.genesis(), node.id()));
        node.start();

        cluster.awaitReady(cluster.orderers());
        assertThat(node.monitor().metric("fence")).isGreaterThanOrEqualTo(view);
    }

    @Test
    void fullDiskStopsANodesVotesUntilThereIsRoom() {
        Cluster cluster = loaded(4);
        cluster.orderer(0).disk().fill();
        cluster.waitsOver(2000);
        assertThat(cluster.orderer(0).status().state()).isEqualTo(State.HALTED);

        cluster.orderer(0).disk().makeRoom();
        cluster.orderer(1).crash();

        cluster.awaitProgress();
    }

    private static SimNetwork.Rule withholdFirstBlocks(Cluster cluster) {
        return cluster.world
                .links()
                .drop(envelope -> envelope.message() instanceof History(var segment)
                        && segment.blocks().getFirst().height() == 1);
    }

    /** Several segments' worth, and much more than a batch's lifetime. */
    private static Cluster withLongHistory() {
        var cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 60, 4)));
        cluster.startLoad();
        cluster.world.runFor(25_000);
        return cluster;
    }

    private static Cluster loaded(int size) {
        var cluster = new Cluster(1, size);
        cluster.startLoad();
        cluster.world.runFor(1000);
        return cluster;
    }
}
