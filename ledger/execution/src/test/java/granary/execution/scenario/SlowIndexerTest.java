package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

/** Of f + 1 indexers, f are Byzantine, and the honest one has a hole because it was down for a while. */
@Slow(seconds = 80)
class SlowIndexerTest {
    private static final long OUTAGE_MILLIS = 20 * 60_000;
    private static final ChunkQuery NOT_HELD = new ChunkQuery.Entries(1L << 40, 1L << 40, 0);

    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode liar = layer.executor(0);
    private final SimNode indexer = layer.executor(1);
    private long servedMillis;

    @Test
    void liarThatServesNothingDoesNotPutOffTheReplay() {
        assertThat(millisToFillTheHoleWhenTheLiarAnswersEvery(Integer.MAX_VALUE))
                .isLessThan(300_000);
    }

    @Test
    void liarThatServesASliceNowAndThenDoesNotPutOffTheReplay() {
        assertThat(millisToFillTheHoleWhenTheLiarAnswersEvery(15_000)).isLessThan(300_000);
    }

    private long millisToFillTheHoleWhenTheLiarAnswersEvery(long periodMillis) {
        ExecutionTuning noIndex = ExecutionTuning.SIMULATION.with(IndexMode.OFF);
        for (SimNode other : layer.executors().subList(2, 4)) {
            other.wrap(_ -> (identity, host, disk) ->
                    new ExecutionNode(identity, host, disk, world.keys().accounts(), noIndex));
            other.restart();
        }
        layer.setLoad(1);
        indexer.crash();
        world.runFor(OUTAGE_MILLIS);
        long backMillis = world.elapsedMillis();
        servedMillis = backMillis;
        liar.markFaulty();
        world.links().rewrite(envelope -> {
            if (envelope.to().equals(liar)
                    && envelope.message() instanceof ChunkRequest(long request, ChunkQuery.Entries wanted)) {
                if (world.elapsedMillis() - servedMillis < periodMillis + 10 * wanted.first() - 3000) {
                    return new ChunkRequest(request, NOT_HELD);
                }
                servedMillis = world.elapsedMillis();
            }
            return envelope.message();
        });

        indexer.start();
        world.allowWaitsOf(3_600_000);
        world.runUntil(() -> indexer.monitor().metric("index.missing_blocks") > 0);
        world.runUntil(() -> indexer.monitor().metric("index.missing_blocks") == 0);
        return world.elapsedMillis() - backMillis;
    }
}
