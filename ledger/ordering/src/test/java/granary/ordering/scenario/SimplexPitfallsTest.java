package granary.ordering.scenario;

import static granary.ordering.scenario.Stage.notarize;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.verify.Fault;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each test is a bug that another implementation of Simplex shipped. */
class SimplexPitfallsTest {
    private final Stage stage = new Stage();
    private final Block one = stage.block(stage.first, 1);

    @Test
    void blockThatSkipsAViewGetsNoVoteUntilThatViewsNullificationIsShown() {
        stage.propose(one);
        stage.show(notarize(one));
        Block skipping = stage.block(stage.first, 2);

        stage.propose(skipping);
        stage.world.runFor(80);
        assertThat(stage.votesIn(2)).isEmpty();
        assertThat(stage.peer(2).received(CertificatesRequest.class)).contains(new CertificatesRequest(0, 1));

        stage.show(Vote.toNullify(1));
        assertThat(stage.votesIn(2)).containsExactly(notarize(skipping));
    }

    @Test
    void nodeThatHoldsOnlyTheNullificationFetchesTheNotarizationAndBlockOfAParent() {
        stage.peer(2)
                .on(
                        CertificatesRequest.class,
                        (node, _) -> stage.peer(2).send(node, new Certified(stage.certificate(notarize(one)))))
                .on(BlockRequest.class, (node, _) -> stage.peer(2).send(node, new BlockBody(one)));
        stage.show(Vote.toNullify(1));
        Block two = stage.block(one.header(), 2);

        stage.propose(two);
        stage.world.runFor(110);

        assertThat(stage.votesIn(2)).containsExactly(notarize(two));
        assertThat(stage.node.monitor().blames()).isEmpty();
    }

    @Test
    void resendingAndRestartingNeverFinalizeAViewThatWasNullified() {
        stage.world.runUntil(() -> !stage.votesIn(1).isEmpty(), 5000);

        stage.show(notarize(one));
        stage.world.runFor(3000);
        stage.cutPowerAndRestart();
        stage.world.runFor(3000);

        assertThat(stage.votesIn(1)).containsExactly(Vote.toNullify(1));
        assertThat(stage.votesIn(2)).containsExactly(Vote.toNullify(2));
    }

    @Test
    void viewThatWasFinalizedIsNeverNullifiedEvenAfterARestart() {
        stage.show(notarize(one));

        stage.cutPowerAndRestart();
        stage.send(1, new Cast(stage.signed(1, Vote.toNullify(1))));
        stage.world.runFor(5000);

        assertThat(stage.votesIn(1)).containsExactly(Stage.finalize(one));
    }

    @Test
    void secondProposalGetsNoVoteAfterARestart() {
        stage.propose(one);
        stage.cutPowerAndRestart();

        stage.propose(stage.block(stage.first, 1));

        assertThat(stage.votesIn(1)).containsExactly(notarize(one));
    }

    @Test
    void voteForAnEquivocatorsLosingBlockDoesNotShadowTheFinalOne() {
        Block winner = stage.block(stage.first, 1, stage.batches.next(0));
        stage.peer(3).on(BlockRequest.class, (node, _) -> stage.peer(3).send(node, new BlockBody(winner)));
        stage.propose(one);
        stage.cutPowerAndRestart();

        stage.show(Stage.finalize(winner));
        stage.world.runUntil(() -> stage.node.height() == 1, 2000);
        stage.send(1, new BlocksRequest(1));

        assertThat(stage.peer(1).received(Blocks.class).getLast().segment().blocks())
                .containsExactly(winner);
    }

    @Test
    void repeatedReplayedRelayedAndForgedVotesDoNotMakeAQuorum() {
        stage.propose(one);
        stage.cutPowerAndRestart();

        stage.propose(one);
        stage.send(1, new Cast(stage.signed(1, notarize(one))));
        stage.send(1, new Cast(stage.node.identity().signed(notarize(one))));
        stage.send(1, new Cast(stage.signed(2, notarize(one))));
        stage.send(
                3,
                new Cast(new Signed<>(
                        notarize(one),
                        stage.id(3).index(),
                        stage.signed(2, notarize(one)).signature())));
        assertThat(stage.metric("view")).isEqualTo(1);
        assertThat(stage.hasBlamed(3, Fault.BAD_SIGNATURE)).isTrue();

        stage.send(2, new Cast(stage.signed(2, notarize(one))));
        assertThat(stage.metric("view")).isEqualTo(2);
    }

    @Test
    void bareQuorumThatCrashesAfterStoringItsNullifyVotesCountsThemAgain() {
        var cluster = new Cluster(1, 4);
        long view = cluster.view();
        cluster.leaderOf(view).crash();
        SimNetwork.Rule deafness = cluster.world.links().drop(envelope -> envelope.carries(Cast.class));
        cluster.world.runFor(100);
        List<SimNode> rest = cluster.orderers().stream().filter(SimNode::isUp).toList();
        assertThat(rest)
                .allMatch(node -> cluster.checkers.votesOf(node.id(), view).contains(Vote.toNullify(view)));

        rest.forEach(SimNode::cutPower);
        deafness.lift();
        rest.forEach(SimNode::start);

        cluster.awaitProgress();
    }

    @Test
    void halfThatMissedTheNotarizationIsBroughtAlongByTheHalfThatMovedOn() {
        var cluster = new Cluster(1, 4);
        long view = cluster.view();
        List<SimNode> behind = List.of(cluster.leaderOf(view + 1), cluster.leaderOf(view + 2));
        cluster.world
                .links()
                .drop(envelope -> behind.contains(envelope.to())
                        && envelope.message() instanceof Cast(var vote)
                        && vote.statement().view() == view);
        cluster.world
                .links()
                .drop(envelope -> behind.contains(envelope.to())
                        && envelope.from() == cluster.leaderOf(view)
                        && envelope.carries(Certified.class));

        cluster.awaitOrdered(cluster.offer());

        cluster.world.runUntil(
                () -> behind.stream().allMatch(node -> node.monitor().metric("view") > view), 150);
    }

    /** Nobody relays certificates, so only a peer's vote can tell it to ask. */
    @Test
    void nodeThatSeesAVoteFromALaterViewAsksTheVoterForTheCertificate() {
        stage.send(1, new Cast(stage.signed(1, Vote.toNullify(2))));
        stage.world.runFor(300);

        assertThat(stage.peer(1).received(CertificatesRequest.class))
                .contains(new CertificatesRequest(0, Long.MAX_VALUE));
    }

    @Test
    void oneFinalizationCommitsEveryAncestor() {
        Block three = stage.block(one.header(), 3);
        stage.propose(one);
        stage.show(notarize(one));
        stage.show(Vote.toNullify(2));
        stage.propose(three);

        stage.show(Stage.finalize(three));

        assertThat(stage.node.height()).isEqualTo(2);
    }

    @Test
    void finalizeVotesForAPastViewStillCount() {
        stage.propose(one);
        stage.show(notarize(one));
        stage.show(Vote.toNullify(2));

        stage.send(1, new Cast(stage.signed(1, Stage.finalize(one))));
        stage.send(2, new Cast(stage.signed(2, Stage.finalize(one))));

        assertThat(stage.node.height()).isEqualTo(1);
    }

    @Test
    void absurdRequestsAreSurvivedAndAnswersStayBounded() {
        LongStream.rangeClosed(1, 100)
                .forEach(view ->
                        stage.peer(1).send(stage.node.id(), new Certified(stage.certificate(Vote.toNullify(view)))));
        stage.world.runFor(200);
        List<Long> extremes = List.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE);
        for (long from : extremes) {
            stage.send(2, new BlocksRequest(from));
            extremes.forEach(through -> stage.send(2, new HistoryRequest(from, through)));
            extremes.forEach(through -> stage.send(2, new CertificatesRequest(from, through)));
        }
        stage.peer(2).forgetReceived();

        stage.send(2, new CertificatesRequest(Long.MIN_VALUE, Long.MAX_VALUE));

        assertThat(stage.peer(2).received(Certified.class).stream().distinct()).hasSizeBetween(1, 34);
    }

    @Test
    void emptyAndForgedCertificatesMoveNothing() {
        stage.send(1, new Certified(new VoteCertificate(Vote.toNullify(1), new CommitteeSignatures(List.of()))));
        stage.send(2, new Certified(stage.forged(Stage.finalize(one))));

        assertThat(stage.metric("view")).isEqualTo(1);
        assertThat(stage.hasBlamed(1, Fault.TOO_FEW_SIGNATURES)).isTrue();
        assertThat(stage.hasBlamed(2, Fault.BAD_SIGNATURE)).isTrue();
    }

    @Test
    void blocksFetchedToCatchUpAreCheckedLikeAnyOthers() {
        Block fake = stage.block(stage.first, 1, stage.batches.next(0));
        var forgery = new History(new ChainSegment(List.of(fake), List.of(), stage.forged(Stage.finalize(fake))));
        for (int peer = 1; peer <= 3; peer++) {
            ScriptedMachine puppet = stage.peer(peer);
            puppet.on(HistoryRequest.class, (node, _) -> puppet.send(node, forgery));
            puppet.on(BlockRequest.class, (node, _) -> puppet.send(node, new BlockBody(fake)));
        }

        stage.show(Stage.finalize(one));
        stage.world.runFor(3000);

        assertThat(stage.node.height()).isZero();
        assertThat(stage.node.isReady()).isFalse();
        assertThat(stage.hasBlamed(1, Fault.BAD_SIGNATURE)).isTrue();
    }

    @Test
    void jumpingToTheTipDoesNotDropABlockThatNobodyElseWillServe() {
        Block two = stage.block(one.header(), 2);
        Block three = stage.block(two.header(), 3);
        var top = new History(new ChainSegment(List.of(three), List.of(), stage.certificate(Stage.finalize(three))));
        var middle = new History(new ChainSegment(
                List.of(two), List.of(three.header()), top.segment().finalization()));
        stage.peer(3)
                .on(
                        HistoryRequest.class,
                        (node, request) -> stage.peer(3).send(node, request.throughHeight() > 2 ? top : middle));
        stage.propose(one);

        stage.show(Stage.finalize(three));
        stage.world.runUntil(() -> stage.node.height() == 3 && stage.node.isReady(), 4000);
        stage.settle();
        stage.send(1, new BlocksRequest(1));

        assertThat(stage.peer(1).received(Blocks.class).getLast().segment().blocks())
                .containsExactly(one, two, three);
    }

    @Test
    void votesAndProposalsForFarViewsAreNotKept() {
        int entries = stage.node.disk().copy().entries().size();
        for (long view = 100; view < 140; view++) {
            Block block = stage.block(stage.first, view);
            for (int peer = 1; peer <= 3; peer++) {
                stage.peer(peer).send(stage.node.id(), new Proposal(block, stage.signed(peer, notarize(block))));
            }
        }

        stage.propose(one);

        assertThat(stage.metric("view")).isEqualTo(1);
        assertThat(stage.node.disk().copy().entries())
                .as("one block and one vote more")
                .hasSize(entries + 2);
    }

    @Test
    void nodeMayStillNotarizeAViewThatItTimedOut() {
        stage.world.runUntil(() -> !stage.votesIn(1).isEmpty(), 5000);

        stage.propose(one);
        stage.show(notarize(one));

        assertThat(stage.votesIn(1)).containsExactlyInAnyOrder(Vote.toNullify(1), notarize(one));
    }

    @Test
    void leaderThatWasCaughtEquivocatingGetsNoVoteForItsBlock() {
        stage.send(1, new Cast(stage.signed(1, Vote.toNullify(2))));
        stage.send(1, new Cast(stage.signed(1, Vote.toFinalize(2, one.digest()))));

        stage.propose(one);

        assertThat(stage.votesIn(1)).containsExactly(Vote.toNullify(1));
    }

    @Test
    void leadersOwnNullifyEndsTheViewAtOnce() {
        stage.send(1, new Cast(stage.signed(1, Vote.toNullify(1))));

        assertThat(stage.votesIn(1)).containsExactly(Vote.toNullify(1));
    }
}
