package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.HeapRequirement;
import granary.execution.ledger.LedgerSize;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import org.junit.jupiter.api.Test;

/** A very large network's heap need not hold the worst case of a second ledger, so a replay must never be what overruns it. */
class ReplayRoomTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode first = layer.executor(0);

    @Test
    void withoutRoomANodeGoesOnAndSaysWhyItDoesNotReplay() {
        layer.setLoad(1);
        world.runFor(400 * ExecutionLayer.BLOCK_MILLIS);
        world.allowWaitsOf(120_000);
        world.links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery.Records records)
                        && records.last() < 200);
        giveHeap(1 << 20);
        first.wipe();
        layer.awaitState(first, NodeStatus.State.REFILLING);
        long height = first.height();

        world.runFor(20_000);

        assertThat(first.monitor().metric("replays_from_genesis")).isZero();
        assertThat(first.height()).isGreaterThan(height);
        assertThat(first.machine(ExecutionNode.class).status().detail())
                .contains("its heap has no room to replay them");
        giveHeap(HeapRequirement.of(world.genesis()).mebibytes() << 20);
        first.restart();
        layer.awaitState(first, NodeStatus.State.READY);
        assertThat(first.monitor().metric("replays_from_genesis")).isOne();
    }

    @Test
    void fourExecutorsOfTwentyMillionAccountsFitOneMachineAndCanReplayAnHonestHistory() {
        var needed = new HeapRequirement(
                79_000_000, 22_250_000, 1_800_000, 1_040_000_000, 2_000_000_000, 1_500_000, 2466L << 20, 45, 4);
        long heapBytes = needed.mebibytes() << 20;
        var atPeak = new LedgerSize(12_000_000, 12_000_000, 20_000_000, 2_400_000_000L);
        var fullest = new LedgerSize(79_000_000, 75_000_000, 22_250_000, 8_000_000_000L);

        assertThat(4 * heapBytes).isLessThan(120L << 30);
        assertThat(needed.mebibytes()).isEqualTo(needed.oneLedgerMebibytes());
        assertThat(needed.hasRoomToReplay(heapBytes, atPeak, atPeak)).isTrue();
        assertThat(needed.hasRoomToReplay(heapBytes, fullest, atPeak.withoutWindows()))
                .isFalse();
        assertThat(needed.hasRoomToReplay(needed.bothLedgersMebibytes() << 20, fullest, fullest))
                .isTrue();
    }

    private void giveHeap(long bytes) {
        first.wrap(_ -> (identity, host, disk) ->
                new ExecutionNode(identity, host, disk, world.keys().accounts(), ExecutionTuning.SIMULATION, bytes));
    }
}
