package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.register.LeafRange;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Executors are crashed, wiped and rolled back at random, also while they catch up, on links that lose messages. */
@Slow
class ExecutorChaosTest {
    private static final int SEEDS = Integer.getInteger("granary.turmoil.seeds", 12);
    private static final int STEPS = 60;

    @Test
    void everyExecutorEndsWithEveryReceiptAndNoneEverAttestsAnotherRoot() {
        for (long seed = 1; seed <= SEEDS; seed++) {
            try {
                run(seed);
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed + " failed", e);
            }
        }
    }

    private static void run(long seed) {
        var layer = new ExecutionLayer(seed, new TestGenesis(NetworkSize.SMALL, TestGenesis.SHORT_TIMING, 600));
        RandomGenerator random = layer.world.random();
        QueryClient client = layer.inquirer(0);
        var heights = new LinkedHashMap<Transaction, Long>();
        var oldDisks = new HashMap<NodeId, SimDisk.Copy>();
        layer.world.setConditions(SimConditions.ROUGH);
        layer.setLoad(8);
        for (int step = 0; step < STEPS; step++) {
            Transaction fresh = layer.transfer(random.nextInt(5), 5 + random.nextInt(5), 10);
            heights.put(fresh, layer.order(fresh).height());
            Transaction earlier = List.copyOf(heights.keySet()).get(random.nextInt(Math.max(0, step - 10), step + 1));
            layer.order(earlier);
            client.watch(layer.executor(random.nextInt(4)), earlier);
            client.sendRead(layer.executor(random.nextInt(4)), LeafRange.of(5), 0);
            disturb(layer.executor(random.nextInt(4)), random, oldDisks);
            layer.world.runFor(random.nextInt(3000));
        }
        layer.executors().forEach(SimNode::start);
        layer.executors().forEach(SimNode::resume);
        layer.world.allowWaitsOf(20_000);
        layer.awaitReady();

        heights.forEach((transfer, height) -> assertThat(client.receiptFrom(layer.executor(random.nextInt(4)), transfer)
                        .height())
                .isEqualTo(height));
        assertThat(client.absences()).isEmpty();
        assertThat(layer.executors()).anyMatch(node -> node.monitor().metric("snapshot.adopted") > 0);
        assertThat(layer.executors())
                .allSatisfy(node -> assertThat(node.monitor().blames()).isEmpty());
    }

    private static void disturb(SimNode node, RandomGenerator random, Map<NodeId, SimDisk.Copy> oldDisks) {
        switch (random.nextInt(10)) {
            case 0 -> node.crash();
            case 1 -> node.cutPower();
            case 2 -> node.wipe();
            case 3 -> node.rollBack(oldDisks.getOrDefault(node.id(), SimDisk.Copy.EMPTY));
            case 4 -> oldDisks.put(node.id(), node.disk().copy());
            case 5 -> node.pause();
            case 6 -> node.restart();
            default -> {
                node.start();
                node.resume();
            }
        }
    }
}
