package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Partitions make honest executors take a second snapshot before they have filled the gap that the first one left. No
 * disk is lost, and four executors at most are faulty: they ignore requests for older results, and in the end they die.
 */
@Slow(seconds = 110)
class TwoSnapshotsTest {
    private static final long OUTAGE_MILLIS = 80_000;
    private static final long HOUR_MILLIS = 3_600_000;

    private final ExecutionLayer layer = ExecutionLayer.withThirteenExecutors();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final List<SimNode> faulty = layer.executors().subList(0, 4);
    private final List<SimNode> honest = layer.executors().subList(4, 13);
    private final List<SimNode> one = honest.subList(0, 1);
    private final List<SimNode> eight = honest.subList(1, 9);
    private long ignoredThrough;

    @Test
    void everyReceiptCanStillBeHadAndTheHonestExecutorsBecomeReady() {
        layer.setLoad(1);
        Transaction saved = layer.transfer(1, 2, 500);
        long savedHeight = layer.order(saved).height();
        assertThat(client.receiptFrom(one.getFirst(), saved).height()).isEqualTo(savedHeight);
        world.runFor(10_000);
        faulty.forEach(SimNode::markFaulty);
        world.links()
                .drop(envelope -> faulty.contains(envelope.to())
                        && envelope.message() instanceof ChunkRequest(long _, ChunkQuery.Records records)
                        && records.first() <= ignoredThrough);

        SimNetwork.Rule apart = layer.partLedgers(one, eight);
        cutOffUntilTheyNeedASnapshot(eight);
        cutOffUntilTheyNeedASnapshot(one);
        cutOffUntilTheyNeedASnapshot(eight);
        apart.lift();
        faulty.forEach(SimNode::crash);

        layer.setLoad(0);
        world.runFor(HOUR_MILLIS);
        client.receipts().clear();
        honest.forEach(node -> client.watch(node, saved));
        world.runFor(5000);

        assertThat(client.receipts())
                .as("receipts of a saved transfer, after an hour without faults\n%s", world.describeNodes())
                .isNotEmpty();
        assertThat(honest).allMatch(SimNode::isReady);
    }

    private void cutOffUntilTheyNeedASnapshot(List<SimNode> side) {
        long adopted = side.getFirst().monitor().metric("snapshot.adopted");
        ignoredThrough = layer.chain.tip().height() + 1;
        SimNetwork.Rule outage = layer.isolateLedgers(side);
        world.runFor(OUTAGE_MILLIS);
        // A replay would otherwise win, since their surveys have failed so often that the next one waits long.
        SimNetwork.Rule noReplay = world.links()
                .drop(envelope -> side.contains(envelope.to())
                        && envelope.carries(StorageMessage.PiecesAnswer.class)
                        && ((SimNode) envelope.to()).monitor().metric("snapshot.adopted") <= adopted);
        outage.lift();
        world.allowWaitsOf(30_000);
        for (SimNode node : side) {
            world.runUntil(() -> node.monitor().metric("snapshot.adopted") > adopted);
            layer.awaitState(node, NodeStatus.State.REFILLING);
        }
        noReplay.lift();
    }
}
