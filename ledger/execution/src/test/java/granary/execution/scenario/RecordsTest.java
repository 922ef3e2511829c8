package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.OperatorMessage.Records;
import granary.protocol.message.OperatorMessage.RecordsRequest;
import granary.protocol.state.BlockRecord;
import granary.protocol.verify.ExecutionVerifier;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an onlooker is told of the newest blocks. */
class RecordsTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final ScriptedMachine onlooker = layer.inquirer(0).puppet;

    @Test
    void requestWaitsForTheNextSealAndIsAnsweredOnceWithProvenCounts() {
        long before = standStill();

        ask(before);
        world.runFor(2000);
        assertThat(onlooker.received(Records.class)).isEmpty();
        layer.order(layer.transfer(1, 2, 5), layer.transfer(2, 3, 5));
        layer.order(layer.transfer(3, 4, 5));
        world.runFor(2000);

        assertThat(onlooker.received(Records.class)).hasSize(1);
        BlockRecord first = proven(onlooker.received(Records.class).getFirst()).getFirst();
        assertThat(first.height()).isEqualTo(before + 1);
        assertThat(first.results()).isEqualTo(2);
    }

    @Test
    void floodOfRequestsIsRationed() {
        long height = standStill();

        for (int i = 0; i < 2000; i++) {
            ask(Long.MIN_VALUE);
        }
        world.runFor(2000);

        assertThat(onlooker.received(Records.class)).hasSizeBetween(1, 500);
        assertThat(proven(onlooker.received(Records.class).getLast()).getLast().height())
                .isEqualTo(height);
    }

    private long standStill() {
        layer.setOrdering(false);
        long height = layer.order(layer.transfer(1, 2, 5)).height();
        layer.awaitReady();
        world.runFor(2000);
        return height;
    }

    private void ask(long aboveHeight) {
        onlooker.send(layer.executor(0).id(), new RecordsRequest(1, aboveHeight));
    }

    private List<BlockRecord> proven(Records answer) {
        ExecutionVerifier verifier = world.keys().verifier().execution();
        var seal = verifier.seal(answer.seal()).orThrow();
        return answer.blocks().stream()
                .map(block -> verifier.block(seal, block).orThrow().value().record())
                .toList();
    }
}
