package granary.testbed.sim.chaos;

import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.StorageMessage;
import granary.testbed.liar.Lie;
import granary.testbed.sim.Links;
import granary.testbed.sim.SimNode;
import java.util.concurrent.atomic.AtomicInteger;

/** Drives executors to take snapshots, which they otherwise seldom do, since a simulated replay takes no time. */
final class SnapshotMishaps {
    private SnapshotMishaps() {}

    /** It hears of blocks but gets no pieces. That is no fault of its own, so even among four a teacher can lie to it. */
    static void starvedExecutor(Storm storm) {
        SimNode learner = storm.oneOf(storm.ledger().execution());
        long lastsMillis = storm.random().nextLong(1_000, 8_000);
        storm.record("starved-executor", learner);
        Links.Rule famine = storm.world()
                .links()
                .drop(envelope -> envelope.to().equals(learner) && envelope.carries(StorageMessage.Pieces.class));
        storm.repairAfter(lastsMillis, "starving " + learner, famine::lift);
        switch (storm.random().nextInt(4)) {
            case 0 -> ByzantineMishaps.tell(storm, Lie.BAD_SNAPSHOT);
            case 1 -> wipeIfAffordable(storm, learner);
            case 2 -> crashWhileLearning(storm, learner, lastsMillis);
            default -> {}
        }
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
