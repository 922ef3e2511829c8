package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.MembershipMessage.Amend;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B3350. */
class PendingIsDurableTest {
    @Test
    void aCharterThatOneNodeHasCalledPendingIsEnactedAlthoughAllLosePowerAtOnce() {
        Simulation ledger = Simulation.small(1);
        SimWorld world = ledger.world();
        world.allowWaitsOf(30_000);
        world.setConditions(new SimConditions(2_000, 1_000, 200_000, 0, 0, 0, 0));
        SimAmendment amendment = ledger.replacing(List.of()).begin();
        world.runUntil(() -> amendment.answers().contains(Optional.empty()));

        world.links().drop(sent -> sent.carries(Amend.class));
        Stream.of(ledger.ordering(), ledger.storage(), ledger.execution())
                .flatMap(List::stream)
                .forEach(SimNode::cutPower);
        world.setConditions(SimConditions.CALM);
        ledger.start();

        assertThat(world.reaches(amendment::isEnacted, 30_000)).isTrue();
    }
}
