package granary.ordering.scenario;

import static granary.ordering.scenario.Stage.notarize;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.message.OrderingMessage.StartRequest;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fence's rules one by one. Most are the variants in {@code testing/spec/} that end in a double vote. */
class RollbackCheckTest {
    private final Stage stage = new Stage();
    private final Block one = stage.block(stage.first, 1);

    @Test
    void wipedNodeSignsNothingThroughTwoViewsPastTheHighestCertificate() {
        wipe();
        stage.answerStartCheck(1, true, List.of(stage.certificate(Vote.toNullify(5))), List.of());
        answerIntact(2, 3);

        for (long view = 6; view <= 7; view++) {
            stage.world.runFor(3000);
            assertThat(stage.votesIn(view)).isEmpty();
            assertThat(stage.node.status().state()).isEqualTo(State.CATCHING_UP);
            stage.show(Vote.toNullify(view));
        }
        stage.world.runFor(3000);
        assertThat(stage.votesIn(8)).isNotEmpty();
    }

    @Test
    void fenceOutlastsRestartsAndForbidsLateFinalizeVotes() {
        stage.world.runUntil(() -> stage.votesIn(1).contains(Vote.toNullify(1)), 5000);
        wipe();
        answerIntact(1, 2, 3);
        stage.show(Vote.toNullify(3));

        stage.cutPowerAndRestart();
        answerIntact(1, 2);
        stage.show(notarize(one));

        assertThat(stage.metric("fence")).isEqualTo(2);
        assertThat(stage.votesIn(1)).containsExactly(Vote.toNullify(1));
    }

    @Test
    void fenceNeedsAQuorumOfOthersThatAreIntactAndEchoTheNewNonce() {
        long oldNonce = stage.lastNonce();
        wipe();

        answerIntact(1, 2, 2);
        stage.answerStartCheck(3, false, List.of(), List.of());
        stage.send(3, new StartAnswer(oldNonce, true, List.of(), List.of()));
        assertThat(stage.metric("fence")).isZero();

        answerIntact(3);
        assertThat(stage.metric("fence")).isEqualTo(2);
    }

    @Test
    void lossIsRememberedByANodeThatCrashesWhileCatchingUp() {
        wipe();
        stage.show(Vote.toNullify(1));

        stage.cutPowerAndRestart();
        answerIntact(1, 2);
        stage.world.runFor(3000);

        assertThat(stage.votesIn(2)).isEmpty();
        assertThat(stage.node.status().detail()).contains("lost");
    }

    @Test
    void lostNodeCallsItselfIntactOnlyOnceItHoldsACertificateAtItsFence() {
        wipe();
        assertThat(saysItIsIntact()).isFalse();

        answerIntact(1, 2, 3);
        stage.show(Vote.toNullify(1));
        assertThat(saysItIsIntact()).isFalse();

        stage.show(Vote.toNullify(2));
        assertThat(saysItIsIntact()).isTrue();
    }

    @Test
    void nodePastItsFenceIsNotReadyUntilABlockPastItIsFinal() {
        wipe();
        answerIntact(1, 2, 3);
        stage.show(Vote.toNullify(1));
        stage.show(Vote.toNullify(2));
        assertThat(stage.node.status().state()).isEqualTo(State.REFILLING);

        Block three = stage.block(stage.first, 3);
        stage.propose(three);
        stage.show(Stage.finalize(three));

        assertThat(stage.node.isReady()).isTrue();
    }

    /** B2991. */
    @Test
    void answersWhoseCertificatesDoNotVerifyDoNotMakeARestartedNodeReady() {
        stage.leaveStartChecksToTheTest();
        stage.cutPowerAndRestart();

        for (int peer = 1; peer <= 3; peer++) {
            stage.answerStartCheck(peer, false, List.of(stage.forged(Vote.toNullify(5))), List.of());
        }
        assertThat(stage.node.isReady()).isFalse();

        answerIntact(1, 2);
        assertThat(stage.node.isReady()).isTrue();
    }

    @Test
    void liarCannotRaiseTheFenceWithoutACertificate() {
        wipe();

        stage.answerStartCheck(1, true, List.of(stage.forged(Vote.toNullify(1_000_000))), List.of());
        answerIntact(2, 3);
        assertThat(stage.metric("fence"))
                .as("B3356: an answer that does not verify counts for nothing")
                .isZero();

        answerIntact(1);
        assertThat(stage.metric("fence")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voteThatTheDiskLacksRevealsARollback(boolean shownAfterTheCheckPassed) {
        SimNode.Snapshot backup = stage.node.snapshot();
        stage.propose(one);
        stage.leaveStartChecksToTheTest();
        stage.node.rollBack(backup);
        stage.settle();
        if (shownAfterTheCheckPassed) {
            answerIntact(1, 2);
        }

        stage.answerStartCheck(3, true, List.of(), List.of(stage.node.identity().signed(notarize(one))));
        answerIntact(1, 2);
        stage.propose(stage.block(stage.first, 1));

        assertThat(stage.metric("fence")).isEqualTo(2);
        assertThat(stage.votesIn(1)).containsExactly(notarize(one));
    }

    /** Peers keep only a node's highest vote of each kind, so they cannot show a late one in an earlier view. */
    @Test
    void rollbackPastALateVoteDoesNotLetASecondBlockOfThatViewBeNotarized() {
        Block two = stage.block(stage.first, 2);
        stage.show(Vote.toNullify(1));
        stage.propose(two);
        SimNode.Snapshot backup = stage.node.snapshot();
        stage.propose(one);
        stage.leaveStartChecksToTheTest();
        stage.node.rollBack(backup);
        stage.settle();
        for (int peer = 1; peer <= 3; peer++) {
            stage.answerStartCheck(
                    peer, true, List.of(), List.of(stage.node.identity().signed(notarize(two))));
        }

        stage.propose(stage.block(stage.first, 1));

        assertThat(stage.node.isReady()).isTrue();
        assertThat(stage.votesIn(1)).containsExactlyInAnyOrder(Vote.toNullify(1), notarize(one));
    }

    @Test
    void catchingUpDuringTheCheckDoesNotHideARollback() {
        SimNode.Snapshot backup = stage.node.snapshot();
        stage.propose(one);
        stage.leaveStartChecksToTheTest();
        stage.node.rollBack(backup);
        stage.settle();
        stage.answerStartCheck(1, true, List.of(stage.certificate(Stage.finalize(one))), List.of());
        stage.send(1, new BlockBody(one));
        assertThat(stage.node.height()).isEqualTo(1);

        stage.answerStartCheck(2, true, List.of(), List.of(stage.node.identity().signed(notarize(one))));

        assertThat(stage.metric("disk_losses")).isEqualTo(1);
    }

    @Test
    void liarCannotFenceANodeWithAVoteThatWasPrunedOrForged() {
        stage.propose(one);
        stage.show(Stage.finalize(one));
        Block two = stage.block(one.header(), 2);
        stage.propose(two);
        stage.leaveStartChecksToTheTest();
        stage.cutPowerAndRestart();
        Vote never = Vote.toNullify(2);

        stage.answerStartCheck(
                1,
                true,
                List.of(),
                List.of(
                        stage.node.identity().signed(notarize(one)),
                        stage.signed(1, never),
                        new Signed<>(
                                never,
                                stage.node.id().index(),
                                stage.signed(1, never).signature())));
        answerIntact(2);

        assertThat(stage.metric("disk_losses")).isZero();
        assertThat(stage.node.isReady()).isTrue();
    }

    @Test
    void liarCannotFenceANodeAgainWithAVoteFromBeforeItsLastFence() {
        stage.propose(one);
        wipe();
        answerIntact(1, 2, 3);
        stage.cutPowerAndRestart();
        long losses = stage.metric("disk_losses");

        stage.answerStartCheck(1, true, List.of(), List.of(stage.node.identity().signed(notarize(one))));
        answerIntact(2);

        assertThat(stage.metric("disk_losses")).isEqualTo(losses);
        assertThat(stage.node.status().detail()).startsWith("fenced");
    }

    @Test
    void nodeNeitherVotesNorNamesATipBeforeItHasCaughtUp() {
        stage.leaveStartChecksToTheTest();
        stage.cutPowerAndRestart();
        stage.answerStartCheck(1, true, List.of(stage.certificate(Stage.finalize(one))), List.of());
        answerIntact(2);

        stage.send(1, new TipRequest(7));
        stage.world.runFor(3000);
        assertThat(stage.votesIn(2)).isEmpty();
        assertThat(stage.peer(1).received(Tip.class)).isEmpty();

        stage.send(1, new BlockBody(one));
        stage.send(1, new TipRequest(7));
        assertThat(stage.peer(1).received(Tip.class).getFirst().header()).isEqualTo(one.header());
    }

    private void wipe() {
        stage.leaveStartChecksToTheTest();
        stage.node.wipe();
        stage.settle();
    }

    private void answerIntact(int... peers) {
        for (int peer : peers) {
            stage.answerStartCheck(peer, true, List.of(), List.of());
        }
    }

    private boolean saysItIsIntact() {
        stage.send(1, new StartRequest(7));
        return stage.peer(1).received(StartAnswer.class).getLast().intact();
    }
}
