package granary.ordering.scenario;

import static granary.ordering.scenario.Stage.notarize;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.verify.Fault;
import granary.testbed.sim.ScriptedMachine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is ordered unless its data is certified recoverable, and nothing twice or out of its time. */
class BadProposalTest {
    private final Stage stage = new Stage();
    private final SignedHeader genuine = stage.batches.next(0);

    @Test
    void blockWithAGenuineCertificateThatWasNeverSeenBeforeGetsAVote() {
        Block block = stage.block(stage.first, 1, genuine);

        stage.propose(block);

        assertThat(stage.votesIn(1)).containsExactly(notarize(block));
    }

    @Test
    void batchWithNoCertificate() {
        stage.assertRefused(
                stage.blockWith(stage.first, 1, new AvailabilityCertificate(List.of(genuine), List.of(), List.of())),
                Fault.UNCERTIFIED);
    }

    @Test
    void certificateThatIsOneSignatureShort() {
        List<CommitteeSignatures.Entry> holders =
                stage.batches.holdersOf(List.of(genuine)).entries();

        stage.assertRefused(
                stage.blockWith(
                        stage.first, 1, withHolders(new CommitteeSignatures(holders.subList(1, holders.size())))),
                Fault.UNCERTIFIED);
    }

    @Test
    void forgedAcknowledgementsBehindGenuineOnes() {
        SignedHeader other = stage.batches.next(1);
        CommitteeSignatures ofTheOther = stage.batches.holdersOf(List.of(other));
        var certificate = new AvailabilityCertificate(
                List.of(other, genuine),
                List.of(),
                List.of(new Group(List.of(0), ofTheOther), new Group(List.of(1), ofTheOther)));

        stage.assertRefused(stage.blockWith(stage.first, 1, certificate), Fault.UNCERTIFIED);
    }

    @Test
    void forgedCertificateOfABatchThatTheVoterKnowsToBeHeld() {
        for (int holder = 0; holder < 4; holder++) {
            stage.world
                    .scripted(NodeId.storage(holder))
                    .send(stage.node.id(), stage.batches.acknowledged(holder, List.of(genuine)));
        }
        stage.settle();
        CommitteeSignatures ofAnother = stage.batches.holdersOf(List.of(stage.batches.next(0)));

        stage.assertRefused(stage.blockWith(stage.first, 1, withHolders(ofAnother)), Fault.UNCERTIFIED);
    }

    @Test
    void certificatePaddedBeyondItsLimitIsNotEvenKept() {
        List<Hash> junk = IntStream.range(0, 2000)
                .mapToObj(serial -> new Hash(1, 0, 0, serial))
                .toList();
        var padded = new AvailabilityCertificate(
                List.of(genuine), junk, stage.batches.certify(List.of(genuine)).groups());

        stage.assertRefused(stage.blockWith(stage.first, 1, padded), Fault.UNCERTIFIED);
        assertThat(stage.node.disk().copy().entries())
                .allMatch(entry -> entry.value().length() < 1000);
    }

    @Test
    void trulySignedBatchThatOutlivesWhatGenesisAllows() {
        long tooLongMillis = stage.world.genesis().timing().batchLifetimeMillis() + 1;
        SignedHeader lasting = stage.batches.next(0, stage.world.wallMillis(), tooLongMillis);

        stage.assertRefused(stage.block(stage.first, 1, lasting), Fault.UNCERTIFIED);
    }

    @Test
    void batchTwiceInOneBlock() {
        stage.assertRefused(stage.block(stage.first, 1, genuine, genuine), Fault.UNCERTIFIED);
    }

    @Test
    void batchThatAnUnfinalizedAncestorNames() {
        Block one = stage.block(stage.first, 1, genuine);
        Block two = stage.block(one.header(), 2);
        stage.propose(one);
        stage.show(notarize(one));
        stage.propose(two);
        stage.show(notarize(two));

        stage.assertRefused(stage.block(two.header(), 3, genuine), Fault.BAD_PROPOSAL);
    }

    @Test
    void batchThatWasOrderedBeforeARestartEvenUnderAnotherCertificate() {
        Block one = stage.block(stage.first, 1, genuine);
        Block two = stage.block(one.header(), 2);
        stage.propose(one);
        stage.show(Stage.finalize(one));
        stage.propose(two);
        stage.show(notarize(two));
        stage.cutPowerAndRestart();
        CommitteeSignatures everybody = stage.world.keys().signedBy(Layer.STORAGE, 4, Batches.held(List.of(genuine)));

        stage.assertRefused(stage.blockWith(two.header(), 3, withHolders(everybody)), Fault.BAD_PROPOSAL);
    }

    @Test
    void batchThatWasOrderedInABlockWhichTheVoterHasNotYetFetched() {
        Block one = stage.block(stage.first, 1, genuine);
        Block two = stage.block(one.header(), 2);
        var top = new History(new ChainSegment(List.of(two), List.of(), stage.certificate(Stage.finalize(two))));
        IntStream.rangeClosed(1, 3)
                .mapToObj(stage::peer)
                .forEach(peer -> peer.on(HistoryRequest.class, (node, _) -> peer.send(node, top)));
        stage.show(Stage.finalize(two));
        stage.world.runUntil(() -> stage.node.height() == 2, 1000);

        stage.propose(stage.block(two.header(), 3, genuine));
        stage.world.runFor(2000);

        assertThat(stage.votesIn(3)).containsExactly(Vote.toNullify(3));
    }

    @Test
    void blockTimeBeforeTheCutAlthoughTheVotersClockIsPastIt() {
        stage.assertRefused(
                stage.blockAt(stage.first, 1, genuine.header().cutMillis() - 1, genuine), Fault.BAD_PROPOSAL);
    }

    @Test
    void blockTimePastTheExpiryAlthoughTheVotersClockIsNot() {
        SignedHeader brief = stage.batches.next(0, stage.world.wallMillis(), 500);

        stage.assertRefused(
                stage.blockAt(stage.first, 1, brief.header().expiryMillis() + 1, brief), Fault.BAD_PROPOSAL);
    }

    @Test
    void blockTimeAtTheExpiryGetsAVoteAlthoughTheVotersClockIsPastIt() {
        SignedHeader brief = stage.batches.next(0, stage.world.wallMillis(), 500);
        Block block = stage.blockAt(stage.first, 1, brief.header().expiryMillis(), brief);
        stage.node.setClockSkew(60_000);

        stage.propose(block);

        assertThat(stage.votesIn(1)).containsExactly(notarize(block));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1, Long.MIN_VALUE / 2})
    void blockTimeNotAboveItsParents(long afterParentMillis) {
        stage.assertRefused(
                stage.blockAt(stage.first, 1, stage.first.timeMillis() + afterParentMillis), Fault.BAD_PROPOSAL);
    }

    @Test
    void blockThatIsSlightlyEarlyIsWaitedOut() {
        Block early = stage.blockAt(stage.first, 1, stage.world.wallMillis() + 1100);

        stage.propose(early);
        assertThat(stage.votesIn(1)).isEmpty();

        stage.world.runFor(100);
        assertThat(stage.votesIn(1)).containsExactly(notarize(early));
    }

    @Test
    void blockFromTheFarFutureGetsNoVote() {
        stage.propose(stage.blockAt(stage.first, 1, Long.MAX_VALUE));
        stage.world.runFor(5000);

        assertThat(stage.votesIn(1)).containsExactly(Vote.toNullify(1));
    }

    @Test
    void parentOtherThanTheOneThatWasNotarized() {
        Block seen = stage.block(stage.first, 1);
        stage.propose(seen);
        stage.show(notarize(stage.block(stage.first, 1)));

        stage.assertRefused(stage.block(seen.header(), 2), Fault.BAD_PROPOSAL);
    }

    @Test
    void proposalFromAnybodyButTheLeaderIsIgnoredAndDoesNotSpoilTheView() {
        Block usurped = stage.block(stage.first, 1, genuine);
        Block rightful = stage.block(stage.first, 1);

        stage.send(2, new Proposal(usurped, stage.signed(2, notarize(usurped))));
        stage.propose(rightful);

        assertThat(stage.votesIn(1)).containsExactly(notarize(rightful));
        assertThat(stage.hasBlamed(2, Fault.BAD_PROPOSAL)).isTrue();
    }

    @Test
    void twoProposalsEndTheViewAndAreKeptAsEvidenceAcrossARestart() {
        stage.propose(stage.block(stage.first, 1));
        stage.propose(stage.block(stage.first, 1));
        assertThat(stage.votesIn(1)).contains(Vote.toNullify(1));

        stage.cutPowerAndRestart();
        ScriptedMachine member = stage.world.scriptedClient(0);
        stage.world.runUntil(() -> member.host().network().isConnected(stage.node.id()));
        member.send(stage.node.id(), new EvidenceRequest(1, 0));
        stage.world.runUntil(() -> !member.received(EvidenceItem.class).isEmpty());

        Evidence evidence = member.received(EvidenceItem.class).getFirst().evidence();
        assertThat(stage.world.keys().verifier().evidence(evidence).holds()).isTrue();
        assertThat(evidence.accused()).isEqualTo(stage.id(1));
    }

    @Test
    void leaderCannotBeFramedWithAVoteThatItDidNotSign() {
        Block block = stage.block(stage.first, 1);
        Vote other = Vote.toNotarize(1, Hash.ZERO);
        stage.propose(block);

        stage.send(
                2,
                new Cast(new Signed<>(
                        other, stage.id(1).index(), stage.signed(2, other).signature())));

        assertThat(stage.votesIn(1)).containsExactly(notarize(block));
        assertThat(stage.hasBlamed(1, Fault.EQUIVOCATION)).isFalse();
    }

    private AvailabilityCertificate withHolders(CommitteeSignatures holders) {
        return Batches.withHolders(List.of(genuine), holders);
    }
}
