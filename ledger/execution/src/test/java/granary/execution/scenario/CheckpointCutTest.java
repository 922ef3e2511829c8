package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** No block under a checkpoint runs again, so the checkpoint must become durable together with the index of their ids. */
class CheckpointCutTest {
    private static final byte[] CHECKPOINT_KEY = {1};

    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode executor = layer.executor(0);

    @Test
    void anIdIsStillFoundIfPowerFailsJustAsEachCheckpointBecomesDurable() {
        world.allowWaitsOf(20_000);
        Transaction transfer = layer.transfer(1, 2, 500);
        long height = layer.order(transfer).height();
        layer.setLoad(3);
        for (int cuts = 0; cuts < 3; cuts++) {
            byte[] last = executor.disk().durableValue(CHECKPOINT_KEY);
            world.runUntil(() -> !Arrays.equals(last, executor.disk().durableValue(CHECKPOINT_KEY)));
            executor.cutPower();
            executor.start();
        }
        world.runFor(3 * world.genesis().timing().idWindowMillis());

        assertThat(layer.inquirer(0).receiptFrom(executor, transfer).height()).isEqualTo(height);
    }
}
