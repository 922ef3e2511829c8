package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.message.ExecutionMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Most peers cannot serve a snapshot, and say so. One more says nothing. */
class RefusingPeersTest {
    private final ExecutionLayer layer = ExecutionLayer.withThirteenExecutors();
    private final SimWorld world = layer.world;
    private final SimNode learner = layer.executor(12);

    @Test
    void aSilentPeerDoesNotMakeEachRefusalCostASecond() {
        layer.setLoad(1);
        world.runFor(20_000);
        layer.partLedgers(List.of(learner), layer.executors().subList(1, 11));
        world.links()
                .drop(envelope ->
                        envelope.from().equals(layer.executor(0)) && envelope.carries(ExecutionMessage.Chunk.class));
        world.links()
                .drop(envelope ->
                        envelope.to().equals(learner) && envelope.from().isIn(Layer.STORAGE));

        learner.wipe();

        world.runUntil(() -> learner.monitor().metric("snapshot.adopted") > 0, 10_000);
        assertThat(learner.monitor().metric("snapshot.abandoned")).isZero();
    }
}
