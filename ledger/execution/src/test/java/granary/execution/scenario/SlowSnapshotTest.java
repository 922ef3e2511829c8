package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Eight honest executors come back after a short outage, and only the four Byzantine ones can still serve the latest
 * sealed height. The eight could replay what they missed in a few seconds.
 */
@Slow
class SlowSnapshotTest {
    /** These fill 25 pages. Two million fill 489. */
    private static final int ACCOUNTS = 100_000;

    private final ExecutionLayer layer =
            new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 4, 13), TestGenesis.SHORT_TIMING, ACCOUNTS));
    private final SimWorld world = layer.world;
    private final List<SimNode> liars = layer.executors().subList(0, 4);
    private final SimNode survivor = layer.executor(4);
    private final List<SimNode> learners = layer.executors().subList(5, 13);

    @Test
    void liarsThatServeNoPageDoNotStopTheReplay() {
        assertThat(waitForAReceiptWhenLiarsServeAPageEvery(Integer.MAX_VALUE)).isLessThan(20_000);
    }

    @Test
    void liarsThatServeAPageJustBeforeEachTimeoutDoNotStopTheReplay() {
        assertThat(waitForAReceiptWhenLiarsServeAPageEvery(3000)).isLessThan(20_000);
    }

    private long waitForAReceiptWhenLiarsServeAPageEvery(long periodMillis) {
        layer.setLoad(3);
        world.runFor(2000);
        learners.forEach(SimNode::crash);
        world.runFor(120_000);

        liars.forEach(SimNode::markFaulty);
        world.links().drop(envelope -> liars.contains(envelope.from()) && envelope.carries(Attested.class));
        world.links().drop(envelope -> liars.contains(envelope.to()) && envelope.carries(Attested.class));
        var servedMillis = new HashMap<SimProcess, Long>();
        world.links().rewrite(envelope -> {
            if (liars.contains(envelope.to())
                    && envelope.message() instanceof ChunkRequest(long request, ChunkQuery.Page page)) {
                long lastMillis = servedMillis.computeIfAbsent(envelope.from(), _ -> world.elapsedMillis());
                if (world.elapsedMillis() - lastMillis < periodMillis) {
                    return new ChunkRequest(request, new ChunkQuery.Page(Long.MAX_VALUE, page.index()));
                }
                servedMillis.put(envelope.from(), world.elapsedMillis());
            }
            return envelope.message();
        });
        // Its undo log no longer reaches the last seal. Two minutes at the peak would do the same.
        world.runFor(3000);
        survivor.restart();

        learners.forEach(SimNode::start);
        long backMillis = world.elapsedMillis();
        Transaction transfer = layer.transfer(1, 2, 500);
        layer.order(transfer);
        world.allowWaitsOf(600_000);
        layer.inquirer(0).receiptFrom(survivor, transfer);
        return world.elapsedMillis() - backMillis;
    }
}
