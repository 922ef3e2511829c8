package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An orderer's peers finalize a block that is not on its chain (B2154). */
class RivalFinalizationTest {
    private final Stage stage = new Stage();
    private final Block own = stage.block(stage.first, 1);
    private final Block rival = stage.block(stage.first, 2);

    RivalFinalizationTest() {
        stage.checkers.chain().allowForks();
        stage.propose(own);
        stage.show(Stage.finalize(own));
    }

    @Test
    void oneThatItHoldsHaltsItWithEvidenceAlsoAfterARestart() {
        stage.show(Stage.finalize(rival));
        stage.world.runFor(500);
        stage.send(1, new OrderingMessage.BlockBody(rival));
        assertHaltedWithEvidence();

        stage.cutPowerAndRestart();
        assertHaltedWithEvidence();
    }

    @Test
    void oneThatComesAsHistoryHaltsItWithEvidence() {
        Block above = stage.block(rival.header(), 3);
        stage.show(Stage.finalize(above));
        stage.world.runFor(2000);

        stage.send(
                1,
                new OrderingMessage.History(
                        new ChainSegment(List.of(above), List.of(), stage.certificate(Stage.finalize(above)))));

        assertHaltedWithEvidence();
    }

    private void assertHaltedWithEvidence() {
        stage.settle();
        assertThat(stage.node.status().state()).isEqualTo(NodeStatus.State.HALTED);
        assertThat(stage.node.height()).isEqualTo(own.height());
        assertThat(stage.metric("alarm.fork")).isPositive();
        assertThat(new EvidenceStore(stage.node.disk().inspect())
                        .answer(new OperatorMessage.EvidenceRequest(0, 0))
                        .evidence())
                .isInstanceOf(Evidence.Fork.class);
    }
}
