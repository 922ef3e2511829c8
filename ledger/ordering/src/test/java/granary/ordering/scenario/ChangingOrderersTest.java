package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orderers come and go, and the chain stays whole. */
class ChangingOrderersTest {
    private final Boundary boundary = new Boundary(1);
    private final SimWorld world = boundary.world;

    @Test
    void allAreReplacedAtOnceAndTheLeaversRetireOnlyWhenTheirBlocksAreSafe() {
        SimAmendment amendment = boundary.replacing(0, 1, 2, 3).begin();
        SimNetwork.Rule postponed = world.links()
                .hold(envelope -> envelope.message() instanceof MembershipMessage.Notice notice
                        && !notice.ready().isEmpty());
        world.runUntil(() -> amendment.newcomers().stream().allMatch(SimNode::isReady));
        world.links().drop(envelope -> envelope.carries(OrderingMessage.History.class));
        SimNetwork.Rule withheld = world.links().drop(envelope -> envelope.carries(Ancestors.class));
        world.runFor(3000);

        postponed.lift();
        world.runUntil(() -> boundary.tip().view() > Epoch.openingViewOf(1) + 3);
        assertThat(amendment.leavers()).allMatch(leaver -> leaver.role() == Role.LEAVER);
        withheld.lift();
        world.runUntil(() -> amendment.leavers().stream().allMatch(leaver -> leaver.role() == Role.RETIRED));

        boundary.awaitEpoch(1);
        amendment.newcomers().forEach(SimNode::cutPower);
        amendment.newcomers().forEach(boundary::assertHoldsWholeChain);
        assertThat(amendment.newcomers()).allMatch(node -> node.monitor().metric("disk_losses") == 0);
    }

    @Test
    void aNewcomerWithARecentGapAsksForNothingThatOnlyVotersMay() {
        world.runFor(5000);
        world.links().drop(envelope -> envelope.carries(Ancestors.class));
        world.links()
                .rewrite(envelope -> envelope.carries(OrderingMessage.HistoryRequest.class)
                        ? new OrderingMessage.HistoryRequest(boundary.tip().height(), Long.MAX_VALUE)
                        : envelope.message());

        SimNode newcomer = boundary.replacing(3).begin().newcomers().getFirst();
        world.runFor(2000);

        assertThat(newcomer.height()).isPositive();
        assertThat(newcomer.isReady()).isFalse();
        assertThat(boundary.orderers())
                .allSatisfy(orderer ->
                        assertThat(orderer.monitor().counts().keySet()).noneMatch(name -> name.contains("unexpected")));
    }

    /** Two orderers may both be behind, and only a node with a seat makes a quorum with them (B2713). */
    @Test
    void aRestartedNewcomerIsReadyOnlyOnceAWholeQuorumHasNamedTheTip() {
        SimNode newcomer = boundary.replacing(3).begin().newcomers().getFirst();
        world.links()
                .hold(envelope -> envelope.message() instanceof MembershipMessage.Notice notice
                        && !notice.ready().isEmpty());
        world.runUntil(newcomer::isReady);
        SimNetwork.Rule unheard = world.links()
                .drop(envelope -> envelope.carries(OrderingMessage.StartAnswer.class)
                        && boundary.orderers().subList(0, 2).contains(envelope.from()));

        newcomer.restart();

        assertThat(world.reaches(newcomer::isReady, 3000)).isFalse();
        unheard.lift();
        world.runUntil(newcomer::isReady, 1000);
    }

    @Test
    void aDeadOrdererIsExpelledAndItsSeatIsFilledLater() {
        boundary.orderer(3).crash();

        boundary.replacing().expel(NodeId.ordering(3)).enact();
        boundary.awaitEpoch(1);
        boundary.replacing(3).enact();
        boundary.awaitEpoch(2);

        boundary.assertHoldsWholeChain(boundary.orderer(3));
    }

    @Test
    void theCommitteeGrowsAndShrinks() {
        boundary.replacing(4, 5, 6).enact();
        boundary.awaitEpoch(1);
        assertThat(boundary.orderers()).hasSize(7).allSatisfy(boundary::assertHoldsWholeChain);

        boundary.replacing().shrink(Layer.ORDERING, 4).enact();
        boundary.orderers().forEach(SimNode::restart);
        boundary.awaitEpoch(2);

        assertThat(boundary.orderers()).hasSize(4).allSatisfy(boundary::assertHoldsWholeChain);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrdererThatSleptThroughFiveEpochsFillsInThemAll(boolean wiped) {
        SimNode sleeper = boundary.orderer(1);
        sleeper.replaceDisk(wiped ? SimDisk.Copy.EMPTY : sleeper.disk().copy());
        for (int epoch = 1; epoch <= 5; epoch++) {
            boundary.replacing().enact();
            world.runFor(1500);
        }

        sleeper.start();
        boundary.awaitEpoch(5);

        boundary.assertHoldsWholeChain(sleeper);
        world.runUntil(() -> sleeper.monitor().metric("scrub_passes") > 0, 60_000);
    }
}
