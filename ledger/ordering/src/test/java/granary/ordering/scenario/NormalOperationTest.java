package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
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
    void everyBatchIsOrderedOnceAndEveryOrdererHoldsTheSameChain(int size) {
        var cluster = new Cluster(size, size);
        cluster.startLoad();

        assertThat(cluster.waitsOver(3000)).hasSizeGreaterThan(80);

        cluster.stopLoad();
        cluster.orderers().forEach(cluster::assertHoldsWholeChain);
    }

    @Test
    void blocksAreATickApartUnderLoad() {
        var cluster = new Cluster(1, 4);
        cluster.startLoad();
        cluster.world.runFor(10_000);

        assertThat(cluster.chain().size()).isBetween(99, 101);
    }

    @Test
    void idleChainGainsAnEmptyBlockEachSecondAndNoViewFails() {
        var cluster = new Cluster(1, 7);
        cluster.world.runFor(20_500);

        assertThat(cluster.chain()).hasSize(20).allMatch(Block::isEmpty);
        assertThat(cluster.chain().getLast().header().view()).isEqualTo(20);
    }

    /** Holders acknowledge in the middle of a tick. */
    @Test
    void batchOnAnIdleChainIsOrderedInTheTickOfItsAcknowledgements() {
        var cluster = new Cluster(1, 7);
        cluster.world.runFor(3050 - cluster.world.elapsedMillis());

        assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(35 + 25);
    }

    @Test
    void batchThatOnlyOneOrdererSawIsOrderedInItsTurnAndCostsNoView() {
        var cluster = new Cluster(1, 7);
        long view = cluster.view();

        cluster.world.allowWaitsOf(4000);
        cluster.awaitOrdered(cluster.offer(
                cluster.batches.next(0), List.of(cluster.leaderOf(view + 1).id())));

        assertThat(cluster.chain().getLast().header().view()).isEqualTo(view + 1);
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void batchIsNotOrderedAgainWhenOfferedAfterEveryOrdererHasRestarted() {
        var cluster = new Cluster(1, 4);
        SignedHeader batch = cluster.offer();
        cluster.awaitOrdered(batch);
        cluster.awaitProgress();
        cluster.orderers().forEach(SimNode::restart);
        cluster.awaitReady(cluster.orderers());

        cluster.offer(batch);
        cluster.awaitProgress();

        assertThat(cluster.world.wallMillis()).isLessThan(batch.header().expiryMillis());
        assertThat(cluster.chain().stream().flatMap(block -> block.batches().stream()))
                .containsOnlyOnce(batch.header());
    }

    @Test
    void batchCutInTheFutureWaitsForItsTimeAndAnExpiredOneIsNeverOrdered() {
        var cluster = new Cluster(1, 4);
        List<NodeId> all = cluster.world.genesis().ordering().nodes();
        var expired = cluster.offer(cluster.batches.next(0, cluster.world.wallMillis() - 2000, 1000), all);
        var early = cluster.offer(cluster.batches.next(0, cluster.world.wallMillis() + 1500, 1000), all);

        cluster.world.allowWaitsOf(5000);
        assertThat(cluster.awaitOrdered(early)).isBetween(1500L, 1625L);
        assertThat(cluster.isOrdered(expired)).isFalse();
    }

    @Test
    void floodingLaneFillsOnlyItsOwnShareOfThePool() {
        var cluster = new Cluster(1, 4);
        List<NodeId> all = cluster.world.genesis().ordering().nodes();
        cluster.startLoad();
        for (int burst = 0; burst < 20; burst++) {
            IntStream.range(0, 300).forEach(_ -> cluster.offer(cluster.batches.next(4), all));
            assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(150);
            assertThat(cluster.orderer(0).monitor().metric("pool"))
                    .as("64 for each of three holders, and the honest load")
                    .isLessThan(3 * 64 + 22);
        }
    }
}
