package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Layer;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader proposes as soon as a tick's batches are certified, and the tick's phase is only its deadline. */
class EarlyProposalTest {
    private final Cluster cluster = new Cluster(1, 7);
    private final long tickMillis = cluster.world.genesis().timing().tickMillis();

    @Test
    void ticksThatCompleteAtUnevenTimesGetOneEarlyBlockEach() {
        for (int tick = 0; tick < 20; tick++) {
            runUntilPhase(0);
            cluster.world.runFor(tick % 2 == 0 ? 5 : 30);
            cluster.offer();
        }
        runUntilPhase(0);

        assertThat(cluster.chain().stream().dropWhile(Block::isEmpty))
                .hasSize(20)
                .allMatch(block ->
                        block.batches().size() == 1 && block.header().timeMillis() % tickMillis < tickMillis / 2);
    }

    @Test
    void batchThatIsNeverCertifiedHoldsOthersBackByLessThanATick() {
        SignedHeader oneShort = cluster.batches.next(4);
        for (int holder = 1; holder < cluster.world.genesis().storage().quorum(); holder++) {
            cluster.holder(holder)
                    .sendToAll(
                            cluster.world.genesis().ordering().nodes(),
                            cluster.batches.acknowledged(holder, List.of(oneShort)));
        }
        cluster.awaitProgress();
        long failedBefore = cluster.failedViews();

        for (int tick = 0; tick < 10; tick++) {
            runUntilPhase(10);
            long offeredMillis = cluster.world.wallMillis();
            cluster.awaitOrdered(cluster.offer());
            assertThat(cluster.chain().getLast().header().timeMillis()).isLessThan(offeredMillis + tickMillis);
        }
        assertThat(cluster.failedViews()).isEqualTo(failedBefore);
    }

    @Test
    void batchesThatComeAtAllTimesGetAtMostTwoBlocksInATick() {
        cluster.startLoad();
        int before = cluster.chain().size();

        cluster.world.runFor(30 * tickMillis);

        assertThat(cluster.chain().size() - before).isBetween(30, 61);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void crowdedLeadersProposeNothingBetweenBatchesThatComeInEverySecondTick(int down) {
        cluster.world.nodes(Layer.ORDERING).forEach(node -> node.setCrowded(true));
        cluster.world.nodes(Layer.ORDERING).subList(0, down).forEach(SimNode::crash);
        cluster.awaitProgress();
        int before = cluster.chain().size();
        for (int round = 0; round < 20; round++) {
            runUntilPhase(0);
            cluster.world.runFor(round % 2 == 0 ? 10 : 80);
            cluster.offer();
            cluster.world.runFor(tickMillis);
        }
        assertThat(cluster.chain().stream().skip(before)).hasSize(20).noneMatch(Block::isEmpty);
    }

    @Test
    void votersThatAreNotCrowdedWaitForACrowdedLeader() {
        cluster.world.nodes(Layer.ORDERING).subList(0, 2).forEach(node -> node.setCrowded(true));
        cluster.awaitProgress();
        long failedBefore = cluster.failedViews();
        for (int round = 0; round < 60; round++) {
            cluster.holder(1)
                    .sendToAll(
                            cluster.world.genesis().ordering().nodes(),
                            cluster.batches.acknowledged(1, List.of(cluster.batches.next(4))));
            cluster.awaitOrdered(cluster.offer());
            cluster.world.runFor(23L * round);
        }
        assertThat(cluster.failedViews()).isEqualTo(failedBefore);
    }

    private void runUntilPhase(long phaseMillis) {
        cluster.world.runFor(Math.floorMod(phaseMillis - cluster.world.wallMillis(), tickMillis));
    }
}
