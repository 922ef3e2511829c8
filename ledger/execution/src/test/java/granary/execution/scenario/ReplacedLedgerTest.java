package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.StorageMessage;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** An executor's heap has room for one ledger, so a ledger that a snapshot has replaced must become garbage. */
@Slow
class ReplacedLedgerTest {
    private static final int SNAPSHOTS = 3;

    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode deaf = layer.executor(0);
    private final SimNode learner = layer.executor(3);

    @Test
    void peerThatReadsNothingKeepsNoLedgerInMemory() {
        assertThat(ledgersKept(() -> {})).isZero();
    }

    @Test
    void peerThatAsksForAChunkAndReadsNothingKeepsNoLedgerInMemory() {
        var request = new SimMessage(deaf, learner, new ChunkRequest(1, new ChunkQuery.Head()));

        assertThat(ledgersKept(() -> world.links().inject(request))).isZero();
    }

    private long ledgersKept(Runnable beforeEachSnapshot) {
        layer.setLoad(1);
        deaf.markFaulty();
        deaf.pause();
        world.allowWaitsOf(30_000);
        // Attestations fill the link meanwhile.
        world.runFor(300_000);
        var replaced = new ArrayList<WeakReference<Object>>();
        for (int count = 1; count <= SNAPSHOTS; count++) {
            replaced.add(new WeakReference<>(assertThat(learner.machine(ExecutionNode.class))
                    .extracting("replica.ledger")
                    .actual()));
            beforeEachSnapshot.run();
            fallBehindUntilSnapshot(count);
        }
        System.gc();
        return replaced.stream().filter(ledger -> ledger.get() != null).count();
    }

    private void fallBehindUntilSnapshot(int count) {
        SimNetwork.Rule noPieces = world.links()
                .drop(envelope -> envelope.to().equals(learner) && envelope.carries(StorageMessage.PiecesAnswer.class));
        world.runUntil(() -> learner.monitor().metric("snapshot.adopted") == count);
        noPieces.lift();
        world.runFor(30_000);
    }
}
