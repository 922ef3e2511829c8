package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.protocol.recovery.RecoveryPlan;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The last act of some chaos runs: a recovery after which the orderers keep their seats, and the blocks that it gave up. It may
 * follow a fork that stays below the base, made by orderers that all run on old snapshots. Nodes are backed up during the
 * recovery, and restored after it.
 */
final class RestoreStorm {
    private final ChaosContext chaos;
    private final Simulation ledger;
    private final SimWorld world;
    private final RandomGenerator random;
    private final Runnable saveOneMore;

    /** All nodes must be running. */
    RestoreStorm(ChaosContext chaos, Runnable saveOneMore) {
        this.chaos = chaos;
        this.saveOneMore = saveOneMore;
        ledger = chaos.ledger();
        world = chaos.world();
        random = chaos.random();
    }

    void run(boolean forks) {
        List<SimNode> sound = world.nodes().stream().filter(SimNode::isHonest).toList();
        ledger.awaitReady(sound);
        var backups = new LinkedHashMap<SimNode, SimDisk.Copy>();
        List<SimNode> restored = Stream.of(Layer.values())
                .flatMap(layer ->
                        chaos
                                .someOf(
                                        chaos.budget().affordable(layer),
                                        Math.max(0, chaos.budget().left(layer)))
                                .stream())
                .toList();
        ledger.checkers().chain().allowRecoveries();
        chaos.workload().start(200);
        if (forks) {
            forkBelowTheBase();
        }
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.demandPlan(true);
        chaos.workload().stop();
        for (SimNode node : restored) {
            world.runFor(random.nextLong(12_000 / restored.size()));
            backups.put(node, node.disk().copy());
        }
        recovery.enact(plan);
        saveOneMore.run();
        world.runFor(chaos.durationMillis());
        backups.forEach((node, backup) -> {
            chaos.record("backup-from-a-recovery", node);
            node.rollBack(backup);
        });
        chaos.workload().finish();
        ledger.awaitReady(sound);
        saveOneMore.run();
    }

    private void forkBelowTheBase() {
        Runnable restore = ledger.snapshotOrdering();
        saveOneMore.run();
        // The losing branch grows until the plan is enacted, but slowly, since it has few batches.
        world.runFor(random.nextLong(5000, 15_000));
        chaos.workload().stop();
        ledger.checkers().chain().allowForks();
        chaos.record("fork-below-the-base", "all orderers");
        restore.run();
        world.runFor(random.nextLong(3000));
    }
}
