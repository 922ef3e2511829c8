package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.ScriptedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An orderer that heard the holders but not its peers jumps to the tip, just as its own turn comes. */
class LeadingAfterAGapTest {
    private final Stage stage = new Stage();
    private final Genesis genesis = stage.world.genesis();

    @Test
    void leaderProposesNoBatchThatWasOrderedInItsGap() {
        List<ScriptedMachine> holders =
                genesis.storage().nodes().stream().map(stage.world::scripted).toList();
        stage.world.runFor(200);
        SignedHeader ordered = stage.batches.next(0);
        SignedHeader waiting = stage.batches.next(1);
        for (int holder = 0; holder < holders.size(); holder++) {
            holders.get(holder).send(stage.node.id(), stage.batches.acknowledged(holder, List.of(ordered, waiting)));
        }
        stage.settle();
        List<NodeId> secondLap = Stage.lap(genesis, 1);
        long ownView = secondLap.size() + secondLap.indexOf(stage.node.id());
        Block inGap = stage.block(stage.first, 1, ordered);
        Block tip = stage.block(inGap.header(), ownView - 1);
        serveOneAtATime(inGap, tip);

        stage.show(Stage.finalize(tip));

        ScriptedMachine voter = stage.peer(1);
        stage.world.runUntil(() -> !voter.received(Proposal.class).isEmpty(), 2000);
        assertThat(voter.received(Proposal.class).getFirst().block().batches()).containsExactly(waiting.header());
    }

    private void serveOneAtATime(Block lower, Block tip) {
        VoteCertificate finalization = stage.certificate(Stage.finalize(tip));
        var top = new History(new ChainSegment(List.of(tip), List.of(), finalization));
        var rest = new History(new ChainSegment(List.of(lower), List.of(tip.header()), finalization));
        for (int number = 1; number <= 3; number++) {
            ScriptedMachine peer = stage.peer(number);
            peer.on(
                    HistoryRequest.class,
                    (sender, request) -> peer.send(sender, request.throughHeight() >= tip.height() ? top : rest));
        }
    }
}
