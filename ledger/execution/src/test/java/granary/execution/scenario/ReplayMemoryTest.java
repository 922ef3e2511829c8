package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import granary.execution.ExecutionNode;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

/** What an executor holds in memory must not grow with history, or a long replay can never end. */
@Slow(seconds = 70)
class ReplayMemoryTest {
    private static final int HISTORY_BLOCKS = 3000;

    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode first = layer.executor(0);

    @Test
    void replayAfterAWipeForgetsBatchesThatHaveExpired() {
        runHistory();

        layer.executors().forEach(SimNode::wipe);

        world.runUntil(() -> first.height() < 100);
        world.runUntil(() -> first.height() >= HISTORY_BLOCKS - 500);
        assertFewBatchesAreRememberedBy("supply");
    }

    @Test
    void replayForResultsThatNobodyHoldsForgetsBatchesThatHaveExpired() {
        runHistory();
        SimNetwork.Rule noOldRecords = world.links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery.Records records)
                        && records.last() < HISTORY_BLOCKS - 50);
        for (SimNode node : layer.executors()) {
            node.wipe();
            layer.awaitState(node, NodeStatus.State.REFILLING);
        }
        noOldRecords.lift();

        world.runUntil(() -> first.monitor().metric("replays_from_genesis") == 1);

        world.runUntil(() -> first.monitor().metric("index.replayed_blocks") >= HISTORY_BLOCKS - 500);
        assertFewBatchesAreRememberedBy("repair.replay.supply");
        assertFewBatchesAreRememberedBy("supply");
    }

    private void runHistory() {
        layer.setLoad(1);
        world.runFor(HISTORY_BLOCKS * ExecutionLayer.BLOCK_MILLIS);
        world.allowWaitsOf(120_000);
    }

    private void assertFewBatchesAreRememberedBy(String queue) {
        int remembered = assertThat(first.machine(ExecutionNode.class))
                .extracting("parts." + queue + ".batches.prefetch.ordered", MAP)
                .actual()
                .size();
        assertThat(remembered)
                .as("batches that %s remembers late in the replay, with one to a block", queue)
                .isLessThan(300);
    }
}
