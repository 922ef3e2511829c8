package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Timing;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five members reserve 1,500 a second each, and share one disperser. */
class ExcessTrafficTest {
    private static final Principal SHARED = NodeId.storage(0);
    private static final Principal GREEDY = new MemberId(0);

    private final Cluster cluster = new Cluster(new SimWorld(
            1,
            new TestGenesis(
                    new NetworkSize(4, 4, 13),
                    Timing.STANDARD,
                    new Capacity(70_000, Collections.nCopies(5, 1500), Collections.nCopies(5, 0)))));

    @Test
    void aFloodLeavesStalledExecutorsAShortQueueAndTheShortcutOpen() {
        cluster.stallExecutionAt(0);
        cluster.saturate(GREEDY, 1000);
        cluster.world.runFor(3000);

        assertThat(cluster.weightOf(GREEDY))
                .as("the least window, and 3 s of its reservation")
                .isLessThanOrEqualTo(4096 + 3 * 1500);
        assertThat(cluster.awaitOrdered(cluster.offer(cluster.batches.next(SHARED, 1000))))
                .isLessThan(125);
    }

    /** Execution is always eight blocks behind, so its queue is never short. */
    @Test
    void aBusyLedgerStillGivesAMemberSomeOfTheSpare() {
        cluster.every(
                20, () -> cluster.stallExecutionAt(Math.max(0, cluster.chain().size() - 8)));
        cluster.every(200, () -> cluster.offer(cluster.batches.next(SHARED, 800)));
        IntStream.range(1, 5)
                .forEach(member ->
                        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(member), 140))));
        cluster.saturate(GREEDY, 200);
        cluster.world.runFor(4000);
        long before = cluster.weightOf(GREEDY);

        cluster.world.runFor(4000);

        assertThat((cluster.weightOf(GREEDY) - before) / 4).isBetween(1500L + 1000, 1500L + 2000);
    }

    @Test
    void aLaneGetsTheWholeSpareWhileExecutionKeepsUp() {
        cluster.saturate(GREEDY, 1000);
        cluster.world.runFor(2000);
        long before = cluster.weightOf(GREEDY);

        cluster.world.runFor(2000);

        assertThat(cluster.weightOf(GREEDY) - before).isGreaterThan(2 * 65_000);
    }
}
