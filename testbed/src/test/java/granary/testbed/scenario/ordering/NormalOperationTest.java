package granary.testbed.scenario.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.genesis.NodeId;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NormalOperationTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 7, 31})
    void everyCertificateIsOrderedOnceAndEveryOrdererHoldsTheSameChain(int size) {
        var cluster = new Cluster(size, size);
        cluster.startLoad();

        assertThat(cluster.waitsOver(3000)).hasSizeGreaterThan(80);

        cluster.stopLoad();
        cluster.orderers().forEach(cluster::assertHoldsWholeChain);
    }

    @Test
    void blocksAreAboutEightyMillisecondsApartUnderLoad() {
        var cluster = new Cluster(1, 4);
        cluster.startLoad();
        cluster.world.runFor(10_000);

        assertThat(cluster.chain().size()).isBetween(110, 135);
    }

    @Test
    void idleChainGainsAnEmptyBlockEachSecondAndNoViewFails() {
        var cluster = new Cluster(1, 7);
        cluster.world.runFor(20_500);

        assertThat(cluster.chain())
                .hasSize(20)
                .allMatch(block -> block.certificates().isEmpty());
        assertThat(cluster.chain().getLast().header().view()).isEqualTo(20);
    }

    @Test
    void certificateOnAnIdleChainDoesNotWaitForThePace() {
        var cluster = new Cluster(1, 7);
        cluster.world.runFor(3050);

        assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(40);
    }

    @Test
    void certificateThatOnlyOneOrdererSawIsForwardedAndCostsNoView() {
        var cluster = new Cluster(1, 7);
        long view = cluster.view();

        cluster.awaitOrdered(cluster.offer(
                cluster.batches.next(0), List.of(cluster.leaderOf(view + 1).id())));

        assertThat(cluster.chain().getLast().header().view()).isEqualTo(view);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().figure("views.timed_out") == 0);
    }

    @Test
    void batchIsNotOrderedAgainWhenOfferedAfterEveryOrdererHasRestarted() {
        var cluster = new Cluster(1, 4);
        AvailabilityCertificate certificate = cluster.offer();
        cluster.awaitOrdered(certificate);
        cluster.awaitProgress();
        cluster.orderers().forEach(SimNode::restart);
        cluster.awaitReady(cluster.orderers());

        cluster.offer(certificate, cluster.world.genesis().ordering().nodes());
        cluster.awaitProgress();

        assertThat(cluster.world.wallMillis()).isLessThan(certificate.header().expiryMillis());
        assertThat(cluster.chain().stream().flatMap(block -> block.certificates().stream()))
                .containsOnlyOnce(certificate);
    }

    @Test
    void certificateCutInTheFutureWaitsForItsTimeAndAnExpiredOneIsNeverOrdered() {
        var cluster = new Cluster(1, 4);
        List<NodeId> all = cluster.world.genesis().ordering().nodes();
        var expired = cluster.offer(cluster.batches.next(0, cluster.world.wallMillis() - 2000, 1000), all);
        var early = cluster.offer(cluster.batches.next(0, cluster.world.wallMillis() + 1500, 1000), all);

        assertThat(cluster.awaitOrdered(early)).isBetween(1500L, 1600L);
        assertThat(cluster.isOrdered(expired)).isFalse();
    }

    @Test
    void floodingDisperserFillsOnlyItsOwnShareOfThePool() {
        var cluster = new Cluster(1, 4);
        List<NodeId> all = cluster.world.genesis().ordering().nodes();
        cluster.startLoad();
        for (int burst = 0; burst < 20; burst++) {
            IntStream.range(0, 300).forEach(_ -> cluster.offer(cluster.batches.next(3), all));
            assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(150);
            assertThat(cluster.orderer(0).monitor().figure("pool")).isLessThan(150);
        }
    }

    @Test
    void leadersProposeNoBatchesWhileExecutionIsFarBehind() {
        var cluster = new Cluster(1, 4);
        cluster.stallExecutionAt(0);
        cluster.startLoad();
        cluster.world.runUntil(() -> cluster.chain().size() >= 265, 60_000);

        assertThat(cluster.chain().subList(260, 265))
                .allMatch(block -> block.certificates().isEmpty());

        cluster.stallExecutionAt(Long.MAX_VALUE);
        cluster.awaitProgress();
    }
}
