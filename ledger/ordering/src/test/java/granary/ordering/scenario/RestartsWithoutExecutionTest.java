package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An orderer that restarts while execution is out knows less of the queue than its peers, until it has read it or been told. */
class RestartsWithoutExecutionTest {
    private static final MemberId MEMBER = new MemberId(0);

    private final Cluster cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 4, 13)));

    @Test
    void aQueueThatLiesUnderManyEmptyBlocksStillCountsWhenAllOrderersHaveRestarted() {
        cluster.stallExecutionAt(0);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(MEMBER, 1000)));
        cluster.world.runFor(40_000);
        assertThat(cluster.weightOf(MEMBER)).isEqualTo(32_000);

        restart(cluster.orderers());
        cluster.world.runFor(5000);

        assertThat(cluster.weightOf(MEMBER)).isEqualTo(32_000);
        cluster.stallExecutionAt(Long.MAX_VALUE);
        cluster.awaitProgress();
    }

    @Test
    void votersThatHaveHeardFromNoExecutorFailNoView() {
        runThenSilence(13);
        restart(cluster.orderers().subList(0, 2));
        long failedBefore = failedViewsOnceSettled();
        int height = cluster.chain().size();

        cluster.every(100, () -> cluster.offer(cluster.batches.next(MEMBER, 1)));
        cluster.world.runFor(10_000);

        assertThat(cluster.failedViews()).as("failed views").isEqualTo(failedBefore);
        assertThat(cluster.chain().size()).isGreaterThan(height + 90);
    }

    /** One honest executor is left, and four liars make five with it for the orderers that did not restart. */
    @Test
    void liarsThatReportOnlyToSomeOrderersCannotFailTwoViewsInARow() {
        runThenSilence(8);
        List<SimNode> restarted = cluster.orderers().subList(0, 2);
        cluster.world
                .links()
                .rewrite(envelope -> envelope.carries(Progress.class)
                                && !envelope.from().is(NodeId.execution(8))
                                && restarted.contains(envelope.to())
                        ? null
                        : envelope.message());
        restart(restarted);
        failedViewsOnceSettled();
        int height = cluster.chain().size();

        cluster.every(100, () -> cluster.offer(cluster.batches.next(MEMBER, 1)));
        cluster.world.runFor(10_000);

        assertThat(cluster.chain().subList(height, cluster.chain().size()))
                .hasSizeGreaterThan(30)
                .allMatch(block -> block.header().view() - block.header().parentView() <= 2);
    }

    /**
     * Execution starts again from the first block. A member's old batches fill its window, but they lie below the longest
     * possible queue, where the orderers that restarted do not read.
     */
    @Test
    void leadersThatHaveCountedLessThanTheirVotersCannotFailTwoViewsInARow() {
        var light = new MemberId(1);
        long longestQueue = 65_536
                + cluster.world.genesis().capacity().reservations().stream()
                        .mapToLong(perSecond -> Math.min(16_384, 2L * perSecond))
                        .sum()
                + cluster.world.genesis().dispersers().stream()
                        .mapToLong(node -> cluster.world.genesis().capacity().reservedThrough(node.index()) / 2)
                        .sum();
        order(light, 17_000);
        order(MEMBER, longestQueue + 2000);
        cluster.stallExecutionAt(0);
        restart(cluster.orderers().subList(0, 2));
        long failedBefore = failedViewsOnceSettled();
        int height = cluster.chain().size();

        cluster.offer(cluster.batches.next(light, 1));
        cluster.world.runFor(10_000);

        assertThat(cluster.failedViews()).as("voters refused the batch").isGreaterThan(failedBefore);
        assertThat(cluster.chain().subList(height, cluster.chain().size()))
                .hasSizeGreaterThan(30)
                .allMatch(block -> block.header().view() - block.header().parentView() <= 2);
    }

    private void order(MemberId member, long weight) {
        for (long ordered = 0; ordered < weight; ordered += 1000) {
            cluster.awaitOrdered(cluster.offer(cluster.batches.next(member, 1000)));
        }
    }

    /** More than any window is ordered and run, and then the first so many executors are heard no more. */
    private void runThenSilence(int executors) {
        for (int batch = 0; batch < 40; batch++) {
            cluster.awaitOrdered(cluster.offer(cluster.batches.next(MEMBER, 1000)));
        }
        cluster.world.runFor(1000);
        cluster.world
                .links()
                .rewrite(envelope -> envelope.carries(Progress.class)
                                && IntStream.range(0, executors)
                                        .anyMatch(silent -> envelope.from().is(NodeId.execution(silent)))
                        ? null
                        : envelope.message());
    }

    private long failedViewsOnceSettled() {
        cluster.world.runFor(5000);
        return cluster.failedViews();
    }

    private void restart(List<SimNode> orderers) {
        orderers.forEach(SimNode::crash);
        orderers.forEach(SimNode::start);
        cluster.awaitReady(cluster.orderers());
    }
}
