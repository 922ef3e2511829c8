package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChainMessage;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Charters that have their signatures, and yet are never enacted. */
class LateCharterTest {
    private final Simulation ledger = Boundaries.running(1, NetworkSize.SMALL);
    private final SimWorld world = ledger.world();

    @Test
    void theNewcomersOfALapsedCharterAreSentOnlyTheDirectoryWhateverTheyAskFor() {
        SimAmendment lapsing = ledger.replacing(Boundaries.everySeat(ledger))
                .lapsingAfter(5000)
                .begin();
        lapsing.newcomers().getFirst().crash();
        var asked = new ArrayList<SimMessage>();
        var told = new ArrayList<Message>();
        world.links().rewrite(envelope -> {
            boolean fromNewcomer = lapsing.newcomers().contains(envelope.from());
            if (fromNewcomer) {
                asked.add(envelope);
            } else if (lapsing.newcomers().contains(envelope.to())) {
                told.add(envelope.message());
            }
            return envelope.message();
        });
        world.runFor(10_000);
        assertThat(told).anyMatch(ChainMessage.class::isInstance);
        told.clear();

        List.copyOf(asked).forEach(world.links()::inject);
        ledger.save(ledger.transfer(0, 1, 1));
        world.runFor(2000);

        assertThat(told.stream()
                        .filter(message -> !(message instanceof MembershipMessage))
                        .map(message -> message.getClass().getSimpleName())
                        .distinct())
                .isEmpty();
    }

    @Test
    void aRivalThatComesWhileTheOpeningBlockAwaitsItsEchoesChangesNothing() {
        SimAmendment winner = ledger.replacing(Boundaries.everySeat(ledger)).lapsingAfter(60_000);
        SimAmendment rival =
                ledger.replacing(Boundaries.thirdOfEachLayer(ledger, 0)).lapsingAfter(70_000);
        SimNetwork.Rule noEchoes = world.links()
                .rewrite(envelope -> envelope.message() instanceof MembershipMessage.Notice notice
                        ? new MembershipMessage.Notice(
                                notice.epoch(), notice.directory(), notice.complete(), notice.ready(), null)
                        : envelope.message());
        winner.begin();
        world.runUntil(() -> ledger.checkers().chain().tip().epoch() == 1);

        rival.begin();
        world.runFor(5000);
        assertThat(world.nodes())
                .allMatch(node -> node.roster()
                        .directory()
                        .amendment()
                        .orElseThrow()
                        .charter()
                        .equals(rival.charter()));
        world.nodes().forEach(SimNode::restart);
        winner.newcomers().forEach(SimNode::restart);
        world.runFor(2000);
        noEchoes.lift();

        world.runUntil(winner::isEnacted);
        var payers = new Payers(ledger, 50);
        rival.newcomers().forEach(SimNode::crash);
        Boundaries.deleteLeavers(ledger, winner);
        payers.finish();
        Boundaries.replayFromGenesis(ledger);
    }
}
