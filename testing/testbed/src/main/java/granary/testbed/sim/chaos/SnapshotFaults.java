package granary.testbed.sim.chaos;

import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.StorageMessage;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Drives executors to take snapshots, which they otherwise seldom do, since a simulated replay takes no time. */
final class SnapshotFaults {
    /** About what a snapshot takes. */
    private static final long HASTE_MILLIS = 1_200;

    private SnapshotFaults() {}

    /** It hears of blocks but gets no pieces. That is no fault of its own, so even among four a teacher can lie to it. */
    static void starvedExecutor(ChaosContext chaos) {
        SimNode learner = chaos.oneOf(chaos.ledger().execution());
        long lastsMillis = chaos.random().nextLong(1_000, 8_000);
        chaos.record("starved-executor", learner);
        chaos.repairAfter(lastsMillis, "starving " + learner, starve(chaos, learner)::lift);
        switch (chaos.random().nextInt(4)) {
            case 0 -> ByzantineFaults.tell(chaos, Lie.BAD_SNAPSHOT);
            case 1 -> wipeIfAffordable(chaos, learner);
            case 2 -> crashWhileLearning(chaos, learner, lastsMillis);
            default -> {}
        }
    }

    /**
     * An operator wipes each executor as soon as the last has a snapshot, without waiting for its older results, until
     * nobody holds those. This overdraws the budget. Recovery then takes all but the one that replays, so none may lie.
     */
    static void hastyWipes(ChaosContext chaos) {
        List<SimNode> executors = chaos.ledger().execution();
        if (executors.stream().allMatch(SimNode::isHonest)) {
            wipeInHaste(chaos, new ArrayDeque<>(chaos.someOf(executors, executors.size())));
        }
    }

    private static void wipeInHaste(ChaosContext chaos, Deque<SimNode> executors) {
        SimNode learner = executors.remove();
        long snapshots = learner.monitor().metric("snapshot.adopted");
        BooleanSupplier hasSnapshot = () -> learner.monitor().metric("snapshot.adopted") > snapshots;
        chaos.record("hasty-wipe", learner);
        learner.wipe();
        SimNetwork.Rule famine = chaos.world()
                .links()
                .drop(envelope -> envelope.to().equals(learner)
                        && envelope.carries(
                                hasSnapshot.getAsBoolean()
                                        ? ExecutionMessage.Chunk.class
                                        : StorageMessage.PiecesAnswer.class));
        chaos.repairAfter(HASTE_MILLIS * (executors.size() + 1), "starving " + learner, famine::lift);
        if (!executors.isEmpty()) {
            chaos.later(HASTE_MILLIS, () -> wipeInHaste(chaos, executors));
        }
    }

    static SimNetwork.Rule starve(ChaosContext chaos, SimNode learner) {
        return chaos.world()
                .links()
                .drop(envelope -> envelope.to().equals(learner) && envelope.carries(StorageMessage.PiecesAnswer.class));
    }

    private static void wipeIfAffordable(ChaosContext chaos, SimNode learner) {
        if (chaos.budget().affords(learner)) {
            chaos.record("wipe", learner);
            learner.wipe();
        }
    }

    private static void crashWhileLearning(ChaosContext chaos, SimNode learner, long withinMillis) {
        var chunksLeft = new AtomicInteger(chaos.random().nextInt(1, 16));
        SimNetwork.Rule listening = chaos.world().links().rewrite(envelope -> {
            if (envelope.to().equals(learner)
                    && envelope.carries(ExecutionMessage.Chunk.class)
                    && chunksLeft.decrementAndGet() == 0) {
                chaos.later(chaos.random().nextInt(20), () -> {
                    chaos.record("crash-while-learning", learner);
                    learner.restart();
                });
            }
            return envelope.message();
        });
        chaos.world().after(withinMillis, listening::lift);
    }
}
