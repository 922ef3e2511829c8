package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One executor misses long stretches, and its peers serve older results only by spells. So it has several gaps, and
 * replays, backfills, snapshots, crashes and power cuts fall among each other.
 */
@Slow(seconds = 115)
class GapChaosTest {
    private static final int STEPS = 40;

    /** Peers serve no stretch that ends at or below this height. */
    private long withheldThrough;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("granary.gaps.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itEndsWithEveryReceiptAndNeverCallsATransferAbsent(long seed) {
        var layer = new ExecutionLayer(seed, new TestGenesis(NetworkSize.SMALL, TestGenesis.SHORT_TIMING, 600));
        SimWorld world = layer.world;
        RandomGenerator random = world.random();
        SimNode learner = layer.executor(0);
        ExecutionTuning tuning = ExecutionTuning.SIMULATION.with(seed % 2 == 0 ? IndexMode.OFF : IndexMode.KEEP);
        learner.wrap(_ -> (identity, host, disk) ->
                new ExecutionNode(identity, host, disk, world.keys().accounts(), tuning));
        learner.restart();
        world.links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery.Records wanted)
                        && wanted.last() <= withheldThrough);
        QueryClient client = layer.inquirer(0);
        Map<Transaction, Long> heights = new LinkedHashMap<>();
        world.setConditions(SimConditions.ROUGH);
        layer.setLoad(1);

        for (int step = 0; step < STEPS; step++) {
            orderOneMore(layer, heights);
            heights.keySet().stream()
                    .skip(random.nextInt(heights.size()))
                    .limit(8)
                    .forEach(t -> client.watch(learner, t));
            long tip = layer.chain.tip().height();
            withheldThrough = random.nextInt(5) == 0 ? random.nextLong(tip) : tip - 20;
            disturb(layer, learner, heights);
            world.runFor(random.nextInt(20_000));
        }
        withheldThrough = layer.chain.tip().height() - 20;
        world.allowWaitsOf(600_000);
        layer.awaitReady();
        world.runUntil(() -> learner.monitor().metric("index.missing_blocks") == 0);

        heights.forEach((transfer, height) ->
                assertThat(client.receiptFrom(learner, transfer).height()).isEqualTo(height));
        assertThat(client.absences()).isEmpty();
        assertThat(learner.monitor().metric("index.replays_diverged")).isZero();
        assertThat(layer.executors()).allMatch(node -> node.monitor().blames().isEmpty());
    }

    /** The transfer is ordered again a little later, and must not run twice. */
    private static void orderOneMore(ExecutionLayer layer, Map<Transaction, Long> heights) {
        Transaction fresh = layer.transfer(1, 2, 1);
        heights.put(fresh, layer.order(fresh).height());
        layer.world.after(layer.world.random().nextLong(ExecutionLayer.WINDOW_MILLIS / 4), () -> layer.order(fresh));
    }

    private static void disturb(ExecutionLayer layer, SimNode learner, Map<Transaction, Long> heights) {
        switch (layer.world.random().nextInt(8)) {
            case 0 -> learner.restart();
            case 1 -> {
                learner.cutPower();
                learner.start();
            }
            case 2, 3 -> {
                SimNetwork.Rule outage = layer.world.links().isolate(List.of(learner));
                for (int spell = 0; spell < 5; spell++) {
                    layer.world.runFor(layer.world.random().nextInt(40_000));
                    orderOneMore(layer, heights);
                }
                outage.lift();
            }
            default -> {}
        }
    }
}
