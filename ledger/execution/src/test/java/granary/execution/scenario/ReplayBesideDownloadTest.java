package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** An executor runs blocks and downloads others at once. Whichever wins, the work of the other still counts. */
@Slow
class ReplayBesideDownloadTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode learner = layer.executor(0);

    @Test
    void replayThatABackfillMeetsHalfwayStillClosesTheGap() {
        ExecutionTuning noIndex = ExecutionTuning.SIMULATION.with(IndexMode.OFF);
        learner.wrap(_ -> (identity, host, disk) ->
                new ExecutionNode(identity, host, disk, world.keys().accounts(), noIndex));
        Transaction ancient = layer.transfer(1, 2, 500);
        long ancientHeight = layer.order(ancient).height();
        layer.setLoad(1);
        world.runFor(150 * ExecutionLayer.BLOCK_MILLIS);
        long lateFromMillis = world.wallMillis() + world.genesis().timing().batchLifetimeMillis();
        world.runFor(450 * ExecutionLayer.BLOCK_MILLIS);
        SimNetwork.Rule slowStorage = world.links()
                .hold(envelope -> envelope.asksForPiece(request ->
                        request.expiryMillis() > lateFromMillis && request.expiryMillis() < lateFromMillis + 1000));
        refuseRecords(wanted -> wanted.first() == 1);
        SimNetwork.Rule secondStretch = refuseRecords(wanted -> wanted.first() < 150);
        learner.wipe();
        world.allowWaitsOf(60_000);

        world.runUntil(() -> learner.monitor().metric("index.replayed_blocks") >= 150);
        secondStretch.lift();
        world.runFor(5000);
        slowStorage.lift();

        world.runUntil(learner::isReady);
        assertThat(layer.inquirer(0).receiptFrom(learner, ancient).height()).isEqualTo(ancientHeight);
    }

    @Test
    void blocksThatRanDuringADownloadAreNotFetchedAgain() {
        layer.setLoad(1);
        learner.crash();
        world.runFor(2000 * ExecutionLayer.BLOCK_MILLIS);
        SimNetwork.Rule slowPeers = world.links().drop(envelope -> {
            if (envelope.message() instanceof ChunkRequest(long _, ChunkQuery wanted)
                    && !(wanted instanceof ChunkQuery.Head)) {
                world.after(3000, () -> world.links().inject(envelope));
                return true;
            }
            return false;
        });
        learner.start();
        world.allowWaitsOf(30_000);
        world.runUntil(() -> learner.monitor().metric("snapshot.adopted") > 0);
        long checkpointHeight = learner.monitor().metric("checkpoint_height");
        assertThat(checkpointHeight).isGreaterThan(100);

        slowPeers.lift();
        refuseRecords(wanted -> wanted.first() <= checkpointHeight);
        layer.awaitState(learner, NodeStatus.State.READY);

        assertThat(learner.monitor().metric("replays_from_genesis")).isZero();
    }

    private SimNetwork.Rule refuseRecords(Predicate<ChunkQuery.Records> which) {
        var notHeld = new ChunkQuery.Records(1L << 40, 1L << 40);
        return world.links()
                .rewrite(envelope -> envelope.message() instanceof ChunkRequest(long request, ChunkQuery.Records wanted)
                                && which.test(wanted)
                        ? new ChunkRequest(request, notHeld)
                        : envelope.message());
    }
}
