package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.genesis.Capacity;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GreatestBlockTest {
    @Test
    @Slow(seconds = 40)
    void aFullBlockOfTheGreatestCapacityRunsAndItsResultsReachAWipedExecutor() {
        Capacity capacity = Capacity.sharedEqually(Capacity.MAX_PER_SECOND, TestGenesis.MEMBERS, 4, 4);
        var layer = new ExecutionLayer(1, new TestGenesis(NetworkSize.SMALL, TestGenesis.SHORT_TIMING, capacity));
        SimNode wiped = layer.executor(3);
        wiped.crash();
        Transaction last = layer.transfer(1, 2, 1);
        long height = layer.order(Stream.concat(
                                Stream.generate(() -> layer.transfer(1, 2, 1)).limit(Block.maxWeight(capacity) - 1L),
                                Stream.of(last))
                        .toArray(Transaction[]::new))
                .height();
        layer.world.runFor(300 * ExecutionLayer.BLOCK_MILLIS);

        wiped.wipe();
        layer.world.allowWaitsOf(10_000);
        layer.awaitReady();

        assertThat(layer.inquirer(1).receiptFrom(wiped, last).height()).isEqualTo(height);
        assertThat(layer.executors().stream()
                        .mapToLong(peer -> peer.monitor().metric("snapshot.served_bytes"))
                        .sum())
                .as("what its peers served")
                .isGreaterThan((long) Block.maxWeight(capacity) * Result.BYTES);
    }
}
