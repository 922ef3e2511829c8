package granary.execution.scenario;

import static granary.execution.scenario.Payers.BUSY;
import static granary.execution.scenario.Payers.QUIET;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A key log grows over many pages while one executor misses long stretches, and its peers serve older blocks and pages
 * only by spells. So snapshots that are adopted or given up, backfills, replays and power cuts all write the same log.
 */
@Slow
class KeyLogChaosTest {
    private static final int STEPS = 16;

    private long withheldThrough;
    private boolean withholdsPages;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("granary.keys.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itSignsTheRightRootsThroughoutAndEndsWithEveryPage(long seed) {
        var layer = new ExecutionLayer(seed, new TestGenesis(NetworkSize.SMALL));
        SimWorld world = layer.world;
        RandomGenerator random = world.random();
        SimNode learner = layer.executor(0);
        var payers = new Payers(layer);
        world.links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery wanted)
                        && ((wanted instanceof ChunkQuery.Records records && records.last() <= withheldThrough)
                                || (wanted instanceof ChunkQuery.Uses uses
                                        && withholdsPages
                                        && uses.size() % 4096 == 0)));
        world.setConditions(SimConditions.ROUGH);

        for (int step = 0; step < STEPS; step++) {
            long tip = layer.chain.tip().height();
            withheldThrough = random.nextInt(3) == 0 ? random.nextLong(tip) : tip - 20;
            withholdsPages = random.nextInt(4) == 0;
            disturb(layer, learner, payers);
            pay(layer, payers, 15_000);
        }
        withheldThrough = seed % 2 == 0 ? 0 : layer.chain.tip().height() - 20;
        withholdsPages = false;
        world.allowWaitsOf(600_000);
        layer.awaitReady();
        world.setConditions(SimConditions.CALM);

        var client = new KeyLogClient(world, 1);
        assertThat(client.all(learner, BUSY)).hasSizeGreaterThan(4096).isEqualTo(payers.logged(BUSY));
        assertThat(client.all(learner, QUIET)).isEqualTo(payers.logged(QUIET));
        assertThat(learner.monitor().metric("index.replays_diverged")).isZero();
        assertThat(layer.executors()).allMatch(node -> node.monitor().blames().isEmpty());
    }

    /** Each spell also claims an old key again, with a time that reaches back over most of the window. */
    private static void pay(ExecutionLayer layer, Payers payers, int mostMillis) {
        RandomGenerator random = layer.world.random();
        for (int spell = 0; spell < 4; spell++) {
            payers.use(random.nextInt(4) == 0 ? QUIET : BUSY, 1 + random.nextInt(random.nextInt(8) == 0 ? 2500 : 40));
            layer.order(
                    payers.note(BUSY, layer.world.wallMillis() - ExecutionLayer.WINDOW_MILLIS + 50, random.nextInt(2)));
            layer.world.runFor(random.nextInt(mostMillis / 4));
        }
    }

    private static void disturb(ExecutionLayer layer, SimNode learner, Payers payers) {
        switch (layer.world.random().nextInt(8)) {
            case 0 -> learner.restart();
            case 1, 2 -> {
                learner.cutPower();
                learner.start();
            }
            case 3, 4, 5 -> {
                SimNetwork.Rule outage = layer.world.links().isolate(List.of(learner));
                pay(layer, payers, 160_000);
                outage.lift();
            }
            default -> {}
        }
    }
}
