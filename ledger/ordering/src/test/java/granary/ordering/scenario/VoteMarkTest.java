package granary.ordering.scenario;

import static granary.ordering.scenario.Stage.notarize;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.mark.StampRange;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.VoteMark.Stamp;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The vote mark's rules one by one. No peer here ever shows the node a vote that it has lost. */
class VoteMarkTest {
    private final Stage stage = new Stage();
    private final SimNode node = stage.node;
    private final Block one = stage.block(stage.first, 1);
    private final Block rival = stage.blockAt(stage.first, 1, one.header().timeMillis() + 1);

    @Test
    void copyThatLacksOnlyTheLastVoteIsNoticed() {
        SimDisk.Copy backup = node.disk().copy();
        stage.propose(one);

        node.rollBack(backup);

        assertFencedAfterVotingFor(one, rival);
        assertThat(node.monitor().warnings().getFirst()).contains("fences itself", "vote mark", "restored");
    }

    @Test
    void oldCopyIsNotTrustedBecauseTheMarkIsGone() {
        SimDisk.Copy backup = node.disk().copy();
        stage.propose(one);

        node.rollBack(new SimNode.Snapshot(backup, null));

        assertFencedAfterVotingFor(one, rival);
    }

    @Test
    void oldCopyIsNotTrustedBesideAMarkThatIsOlderStill() {
        Stamp oldMark = node.voteMark().stamp();
        stage.cutPowerAndRestart();
        stage.cutPowerAndRestart();
        SimDisk.Copy backup = node.disk().copy();
        stage.propose(one);

        node.rollBack(new SimNode.Snapshot(backup, oldMark));

        assertFencedAfterVotingFor(one, rival);
    }

    /** The first vote never left, so the older copy may vote otherwise. Both copies then hold as many votes. */
    @Test
    void copyFromAnotherHistoryOfTheDiskIsNoticed() {
        SimDisk.Copy older = node.disk().copy();
        syncVoteButNotMark(one);
        SimDisk.Copy withUnsentVote = node.disk().copy();
        node.replaceDisk(older);
        node.voteMark().mend();
        node.start();
        stage.settle();
        stage.propose(rival);

        node.rollBack(withUnsentVote);
        stage.settle();

        assertThat(stage.metric("fence")).isPositive();
    }

    @Test
    void markThatCannotBeWrittenHoldsTheVoteBackAndLosesNothing() {
        syncVoteButNotMark(one);
        assertThat(node.status().state()).isEqualTo(State.HALTED);
        assertThat(stage.votesIn(1)).isEmpty();

        node.voteMark().mend();
        stage.settle();

        assertThat(stage.votesIn(1)).containsExactly(notarize(one));
        assertThat(stage.metric("disk_losses")).isZero();
    }

    @Test
    void voteThatLeftOnlyAfterARestartIsCoveredToo() {
        SimDisk.Copy backup = node.disk().copy();
        syncVoteButNotMark(one);
        node.voteMark().mend();
        stage.settle();

        node.rollBack(backup);

        assertFencedAfterVotingFor(one, rival);
    }

    @Test
    void restartWhileItAwaitsItsFenceDoesNotHideTheOldCopy() {
        SimDisk.Copy backup = node.disk().copy();
        stage.propose(one);
        stage.leaveStartChecksToTheTest();
        node.rollBack(backup);
        stage.settle();

        stage.cutPowerAndRestart();
        stage.answerStartCheck(1, true, List.of(), List.of());
        stage.answerStartCheck(2, true, List.of(), List.of());

        assertThat(node.status().detail()).contains("lost or is old");
    }

    @Test
    void copyThatLacksNoVoteNeedsNoFence() {
        stage.propose(one);

        node.rollBack(node.disk().copy());
        stage.settle();

        assertThat(stage.metric("disk_losses")).isZero();
        assertThat(node.isReady()).isTrue();
    }

    @Test
    void orderingGoesOnOnceMarksThatWereMissingEverywhereArePutBack() {
        var cluster = new Cluster(1, 4);
        cluster.awaitProgress();
        cluster.orderers().forEach(SimNode::crash);
        List<Stamp> marks = cluster.orderers().stream()
                .map(orderer -> orderer.voteMark().stamp())
                .toList();
        cluster.orderers().forEach(orderer -> orderer.voteMark().replace(null));
        cluster.orderers().forEach(SimNode::start);
        cluster.world.runFor(2000);
        assertThat(cluster.orderers()).noneMatch(SimNode::isReady);

        for (SimNode orderer : cluster.orderers()) {
            orderer.crash();
            orderer.voteMark().replace(marks.get(orderer.id().index()));
            orderer.start();
        }

        cluster.awaitProgress();
    }

    @Test
    void powerCutsEverywhereBetweenTheDiskAndTheMarkAreNoLoss() {
        var cluster = new Cluster(1, 4);
        cluster.startLoad();
        int marksLeftBehind = 0;
        for (int cut = 0; cut < 60; cut++) {
            int writers = 1 + cut % 2;
            cluster.world.runUntil(() -> cluster.orderers().stream()
                            .filter(orderer -> orderer.voteMark().isBeingWritten())
                            .count()
                    >= writers);
            cluster.orderers().forEach(SimNode::cutPower);
            marksLeftBehind += cluster.orderers().stream().anyMatch(VoteMarkTest::hasMarkBehindDisk) ? 1 : 0;
            cluster.orderers().forEach(SimNode::start);
            if (cut % 3 == 2) {
                cluster.awaitProgress();
            }
        }

        assertThat(marksLeftBehind).isGreaterThan(20);
        assertThat(cluster.orderers()).allMatch(orderer -> orderer.monitor().metric("disk_losses") == 0);
    }

    private static boolean hasMarkBehindDisk(SimNode orderer) {
        return !StampRange.on(orderer.disk().inspect())
                .latest()
                .equals(orderer.voteMark().stamp());
    }

    private void syncVoteButNotMark(Block block) {
        node.voteMark().refuseWrites();
        stage.send(1, new Proposal(block, stage.signed(1, notarize(block))));
    }

    private void assertFencedAfterVotingFor(Block first, Block second) {
        stage.settle();
        stage.propose(second);
        assertThat(stage.votesIn(1)).containsExactly(notarize(first));
        assertThat(stage.metric("fence")).isEqualTo(2);

        stage.show(Vote.toNullify(2));
        stage.world.runFor(3000);
        assertThat(stage.votesIn(3)).isNotEmpty();
    }
}
