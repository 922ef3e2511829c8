package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.RepeatedProposal;
import granary.protocol.verify.Fault;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The old epoch decides on one opening block, however the votes on it go. */
class OpeningBlockTest {
    private static final long DEADLINE_MILLIS = 3000;

    @Test
    void theNewEpochsFirstBlockFollowsAtOnce() {
        var boundary = new Boundary(1);

        boundary.replacing().enact();
        boundary.awaitEpoch(1);

        BlockHeader opening = boundary.world.verifier().opening();
        BlockHeader first = boundary.block(opening.height() + 1).header();
        assertThat(first.view()).isEqualTo(Epoch.openingViewOf(1) + 1);
        assertThat(first.timeMillis() - opening.timeMillis()).isLessThan(200);
    }

    @Test
    void oneThatNamesAParentOfAFarViewIsNotKept() {
        var boundary = new Boundary(1);
        long farView = 1L << 59;
        var liars = new HashSet<SimNode>();
        boundary.world.links().rewrite(sent -> {
            if (!(sent.message() instanceof OpeningProposal honest && sent.from() instanceof SimNode leader)
                    || !liars.isEmpty()) {
                return sent.message();
            }
            liars.add(leader);
            leader.markFaulty();
            Block block = Block.openingAfter(
                    new BlockHeader(farView, 1, 0, Hash.ZERO, 0, Hash.ZERO),
                    honest.block().header().timeMillis(),
                    honest.block().amendment().orElseThrow(),
                    honest.block().reservations());
            return new OpeningProposal(
                    block, leader.identity().signed(Vote.toNotarize(honest.view(), block.digest())), honest.ready());
        });

        boundary.replacing().enact();
        boundary.awaitEpoch(1);

        assertThat(liars).hasSize(1);
        assertThat(boundary.orderers())
                .allMatch(orderer -> orderer.disk()
                                .inspect()
                                .last(
                                        OrderingTable.PENDING_BLOCKS.key(farView),
                                        OrderingTable.PENDING_BLOCKS.key(Long.MAX_VALUE))
                        == null);
    }

    @Test
    void aSmallerCapacityRefillsNoReservation() {
        var boundary = new Boundary(1);
        SimWorld world = boundary.world;
        var batches = new Batches(world);
        SimNetwork.Rule notices = world.links()
                .hold(envelope -> envelope.message() instanceof MembershipMessage.Notice notice
                        && !notice.ready().isEmpty());
        boundary.replacing()
                .change(terms -> terms.withCapacity(Capacity.sharedEqually(100, TestGenesis.MEMBERS, 0, 4)))
                .begin();
        world.runFor(500);
        List<SignedHeader> heavy = batches.several(8, new MemberId(0), BatchHeader.MAX_WEIGHT);
        for (SimNode holder : world.nodes(Layer.STORAGE)) {
            boundary.orderers()
                    .forEach(orderer -> heavy.forEach(batch -> holder.send(
                            orderer.id(), batches.acknowledged(holder.id().index(), List.of(batch)))));
        }
        world.runUntil(() -> !boundary.block(boundary.tip().height()).isEmpty());

        notices.lift();
        boundary.awaitEpoch(1);

        assertThat(boundary.block(boundary.tip().height())
                        .reservations()
                        .memberDeficits()
                        .getFirst())
                .as("a debt deeper than the new bucket")
                .isGreaterThan(1000 * BatchHeader.MAX_WEIGHT);
    }

    @Test
    void nobodyEntersOnANotarizationAndARivalMayWin() {
        var boundary = new Boundary(1);
        boundary.replacing().begin();
        OpeningProposal first = boundary.awaitOpeningProposal();
        SimNetwork.Rule isolation = notarizeForOneNodeAndIsolateIt(boundary, first);

        boundary.world.runUntil(() -> boundary.world.epoch().number() == 1);
        isolation.lift();
        boundary.awaitEpoch(1);

        assertThat(boundary.world.verifier().opening())
                .isNotEqualTo(first.block().header());
        boundary.orderers().forEach(boundary::assertHoldsWholeChain);
    }

    @Test
    void aNotarizedOpeningBlockIsPassedByOnceItsDeadlineIsOver() {
        var boundary = new Boundary(1);
        boundary.replacing().lapsingAfter(DEADLINE_MILLIS).begin();
        OpeningProposal first = boundary.awaitOpeningProposal();
        SimNetwork.Rule delay = boundary.world.links().hold(envelope -> Boundary.casts(envelope, Choice.NULLIFY));
        SimNetwork.Rule isolation = notarizeForOneNodeAndIsolateIt(boundary, first);
        boundary.world.runFor(DEADLINE_MILLIS);

        delay.lift();
        boundary.world.runUntil(() -> boundary.tip().height() >= first.block().height());
        isolation.lift();
        boundary.awaitEpoch(0);

        assertThat(boundary.block(first.block().height()).amendment()).isEmpty();
    }

    @Test
    void aBlockThatIsProposedAgainIsNotJudgedAgainThoughItsDeadlinePassesAndAllRestart() {
        var boundary = new Boundary(1);
        SimAmendment amendment =
                boundary.replacing().lapsingAfter(DEADLINE_MILLIS).begin();
        OpeningProposal first = boundary.awaitOpeningProposal();
        SimNetwork.Rule loss = boundary.world.links().drop(envelope -> Boundary.casts(envelope, Choice.FINALIZE));
        boundary.world.runFor(DEADLINE_MILLIS);
        boundary.orderers().forEach(SimNode::cutPower);

        loss.lift();
        boundary.orderers().forEach(SimNode::start);
        boundary.awaitEpoch(1);

        assertThat(amendment.isEnacted()).isTrue();
        assertThat(boundary.world.verifier().opening()).isEqualTo(first.block().header());
        assertThat(boundary.proposals(RepeatedProposal.class))
                .hasSizeGreaterThan(64)
                .allMatch(again -> again.block().equals(first.block()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBlockThatIsFinalForOneNodeOnlyOpensTheEpochForAll(boolean onlyExecutorsHearIt) {
        var boundary = new Boundary(1);
        boundary.replacing().begin();
        boundary.awaitOpeningProposal();
        SimNode alone = boundary.orderer(2);

        boundary.world
                .links()
                .drop(envelope -> envelope.epoch() == 0
                        && (Boundary.casts(envelope, Choice.FINALIZE)
                                ? !envelope.to().equals(alone)
                                : envelope.from().equals(alone)
                                        && envelope.carries(onlyExecutorsHearIt ? Certified.class : Blocks.class)));
        boundary.awaitEpoch(1);

        boundary.orderers().forEach(boundary::assertHoldsWholeChain);
    }

    @Test
    void readySignaturesThatALeaderSavedFromAnEarlierMinuteGetNoVote() {
        var boundary = new Boundary(1);
        SimWorld world = boundary.world;
        SimNetwork.Rule censorship = world.links().drop(envelope -> envelope.carries(OpeningProposal.class));
        SimAmendment amendment = boundary.replacing(0).begin();
        ReadySignatures saved = boundary.awaitOpeningProposal().ready();
        amendment.newcomers().forEach(SimNode::crash);
        world.runFor(66_000);
        censorship.lift();
        SimNode liar = boundary.orderer(1);

        world.links().rewrite(envelope -> {
            if (!envelope.from().equals(liar) || !(envelope.message() instanceof Proposal honest)) {
                return envelope.message();
            }
            Block block = Block.openingAfter(
                    boundary.tip(), honest.block().header().timeMillis(), amendment.signed(), Reservations.FULL);
            return new OpeningProposal(
                    block, liar.identity().signed(Vote.toNotarize(honest.view(), block.digest())), saved);
        });
        world.runFor(10_000);

        assertThat(boundary.orderer(2).monitor().hasBlamed(liar.id(), Fault.NOT_READY))
                .isTrue();
        assertThat(world.epoch().number()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"EQUIVOCATE", "SILENT", "CENSOR", "SLOW_LEADER", "STALL", "UNCERTIFIED"})
    void liarsNeitherStopNorSplitAChangeOfEpoch(Lie lie) {
        var adversary = new AtomicReference<SimAdversary>();
        var boundary = new Boundary(1, 7, world -> {
            adversary.set(new SimAdversary(world));
            world.nodes(Layer.ORDERING).forEach(adversary.get()::enlist);
        });
        boundary.orderers().subList(5, 7).forEach(liar -> adversary.get().begin(Tactic.usual(lie), liar));

        for (int epoch = 1; epoch <= 5; epoch++) {
            boundary.replacing(epoch - 1).enact();
            boundary.awaitEpoch(epoch);
        }

        boundary.orderers().subList(0, 5).forEach(boundary::assertHoldsWholeChain);
    }

    /** The other three vote to nullify the view, and never learn of the notarization. */
    private static SimNetwork.Rule notarizeForOneNodeAndIsolateIt(Boundary boundary, OpeningProposal proposal) {
        SimNode alone = boundary.orderer(proposal.vote().signer());
        SimNetwork links = boundary.world.links();
        links.drop(envelope -> switch (envelope.message()) {
            case Cast(var vote) ->
                vote.statement().equals(proposal.vote().statement())
                        && !envelope.to().equals(alone);
            case Certified(var certificate) ->
                certificate.vote().equals(proposal.vote().statement());
            default -> false;
        });
        boundary.world.runUntil(() -> boundary.votesOf(alone, proposal.view())
                .contains(Vote.toFinalize(proposal.view(), proposal.block().digest())));
        return links.isolate(List.of(alone));
    }
}
