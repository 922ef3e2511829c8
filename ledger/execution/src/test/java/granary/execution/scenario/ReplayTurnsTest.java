package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An executor that finds no source for older results replays history for them. Whatever four Byzantine executors do, that
 * must not take the layer out of service for as long as history takes.
 */
@Slow(seconds = 120)
class ReplayTurnsTest {
    private static final long HISTORY_MILLIS = 10 * 60_000;
    private static final long OUTAGE_MILLIS = 80_000;
    /** This is longer than the last executor's turn. */
    private static final long ALL_TURNS_MILLIS = 70_000;

    private final ExecutionLayer layer = ExecutionLayer.withThirteenExecutors();
    private final SimWorld world = layer.world;
    private final List<SimNode> liars = layer.executors().subList(0, 4);
    private final SimNode holder = layer.executor(4);
    private final List<SimNode> learners = layer.executors().subList(5, 13);

    @Test
    void transfersAreSavedAfterLiarsRefusedOlderResults() {
        leaveTheLearnersWithoutASource();
        SimNetwork.Rule apart = layer.partLedgers(learners, List.of(holder));
        reconnectTheLearners();

        world.runFor(ALL_TURNS_MILLIS + 2000);

        assertTransfersAreSavedOnceTheNetworkIsWhole(apart);
    }

    @Test
    void transfersAreSavedAfterLiarsAlsoHeldBackTheirAttestationsUntilEveryTurnHadCome() {
        leaveTheLearnersWithoutASource();
        SimNetwork.Rule apart = layer.partLedgers(learners, List.of(holder));
        SimNetwork.Rule quiet = world.links()
                .drop(envelope -> liars.contains(envelope.from())
                        && learners.contains(envelope.to())
                        && envelope.carries(Attested.class));
        reconnectTheLearners();

        world.runFor(ALL_TURNS_MILLIS);
        quiet.lift();
        world.runFor(2000);

        assertTransfersAreSavedOnceTheNetworkIsWhole(apart);
    }

    private void leaveTheLearnersWithoutASource() {
        layer.setLoad(1);
        world.runFor(HISTORY_MILLIS);
        long lastRun = layer.chain.tip().height();
        liars.forEach(SimNode::markFaulty);
        world.links()
                .rewrite(envelope -> liars.contains(envelope.to())
                                && envelope.message() instanceof ChunkRequest(long request, ChunkQuery.Records records)
                                && records.first() <= lastRun + 1
                        ? new ChunkRequest(request, ExecutionLayer.NOT_HELD)
                        : envelope.message());
    }

    private void reconnectTheLearners() {
        SimNetwork.Rule outage = layer.isolateLedgers(learners);
        world.runFor(OUTAGE_MILLIS);
        outage.lift();
        world.allowWaitsOf(15_000);
        learners.forEach(node -> layer.awaitState(node, NodeStatus.State.REFILLING));
    }

    private void assertTransfersAreSavedOnceTheNetworkIsWhole(SimNetwork.Rule apart) {
        apart.lift();
        liars.forEach(SimNode::crash);
        QueryClient client = layer.inquirer(0);
        world.runFor(5000);
        Transaction transfer = layer.transfer(1, 2, 500);
        long orderedMillis = world.elapsedMillis();
        layer.order(transfer);
        long replaying = learners.stream()
                .filter(node -> node.monitor().metric("replays_from_genesis") > 0)
                .count();

        world.allowWaitsOf(HISTORY_MILLIS);
        client.receiptFrom(holder, transfer);

        assertThat(world.elapsedMillis() - orderedMillis)
                .as("the wait for a receipt, after %d of the 9 honest executors had begun to replay history", replaying)
                .isLessThan(5000);
    }
}
