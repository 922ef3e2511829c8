package granary.testbed.sim.chaos;

import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.StorageMessage;
import granary.testbed.liar.Lie;
import granary.testbed.sim.Links;
import granary.testbed.sim.SimNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Drives executors to take snapshots, which they otherwise seldom do, since a simulated replay takes no time. */
final class SnapshotMishaps {
    /** About what a snapshot takes. */
    private static final long HASTE_MILLIS = 1_200;

    private SnapshotMishaps() {}

    /** It hears of blocks but gets no pieces. That is no fault of its own, so even among four a teacher can lie to it. */
    static void starvedExecutor(Storm storm) {
        SimNode learner = storm.oneOf(storm.ledger().execution());
        long lastsMillis = storm.random().nextLong(1_000, 8_000);
        storm.record("starved-executor", learner);
        storm.repairAfter(lastsMillis, "starving " + learner, starve(storm, learner)::lift);
        switch (storm.random().nextInt(4)) {
            case 0 -> ByzantineMishaps.tell(storm, Lie.BAD_SNAPSHOT);
            case 1 -> wipeIfAffordable(storm, learner);
            case 2 -> crashWhileLearning(storm, learner, lastsMillis);
            default -> {}
        }
    }

    /**
     * An operator wipes each executor as soon as the last has a snapshot, without waiting for its older results, until
     * nobody holds those. This overdraws the budget. Recovery then takes all but the one that replays, so none may lie.
     */
    static void hastyWipes(Storm storm) {
        List<SimNode> executors = storm.ledger().execution();
        if (executors.stream().allMatch(SimNode::isHonest)) {
            wipeInHaste(storm, new ArrayDeque<>(storm.someOf(executors, executors.size())));
        }
    }

    private static void wipeInHaste(Storm storm, Deque<SimNode> executors) {
        SimNode learner = executors.remove();
        long snapshots = learner.monitor().figure("snapshot.adopted");
        BooleanSupplier hasSnapshot = () -> learner.monitor().figure("snapshot.adopted") > snapshots;
        storm.record("hasty-wipe", learner);
        learner.wipe();
        Links.Rule famine = storm.world()
                .links()
                .drop(envelope -> envelope.to().equals(learner)
                        && envelope.carries(
                                hasSnapshot.getAsBoolean()
                                        ? ExecutionMessage.Chunk.class
                                        : StorageMessage.Pieces.class));
        storm.repairAfter(HASTE_MILLIS * (executors.size() + 1), "starving " + learner, famine::lift);
        if (!executors.isEmpty()) {
            storm.later(HASTE_MILLIS, () -> wipeInHaste(storm, executors));
        }
    }

    private static Links.Rule starve(Storm storm, SimNode learner) {
        return storm.world()
                .links()
                .drop(envelope -> envelope.to().equals(learner) && envelope.carries(StorageMessage.Pieces.class));
    }

    private static void wipeIfAffordable(Storm storm, SimNode learner) {
        if (storm.budget().affords(learner)) {
            storm.record("wipe", learner);
            learner.wipe();
        }
    }

    private static void crashWhileLearning(Storm storm, SimNode learner, long withinMillis) {
        var chunksLeft = new AtomicInteger(storm.random().nextInt(1, 16));
        Links.Rule listening = storm.world().links().rewrite(envelope -> {
            if (envelope.to().equals(learner)
                    && envelope.carries(ExecutionMessage.Chunk.class)
                    && chunksLeft.decrementAndGet() == 0) {
                storm.later(storm.random().nextInt(20), () -> {
                    storm.record("crash-while-learning", learner);
                    learner.restart();
                });
            }
            return envelope.message();
        });
        storm.world().after(withinMillis, listening::lift);
    }
}
