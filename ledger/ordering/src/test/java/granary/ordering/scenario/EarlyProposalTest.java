package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.message.StorageMessage.Acknowledged;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** The first holder may be a liar, which tells only one orderer that it is at half pace. */
    @ParameterizedTest
    @CsvSource({"1, false, 30", "2, false, 30", "3, true, 26", "3, false, 15"})
    void blocksSlowDownOnlyWhenEveryVoterAllowsForIt(int slowHolders, boolean firstLies, int blocks) {
        cluster.awaitProgress();
        int before = cluster.chain().size();
        long failedBefore = cluster.failedViews();
        for (int round = 0; round < 15; round++) {
            cluster.world.runFor(Math.floorMod(-cluster.world.wallMillis(), 2 * tickMillis));
            List<SignedHeader> batch = List.of(cluster.batches.next(4));
            for (int holder = 0; holder < 4; holder++) {
                var signed = cluster.batches.acknowledged(holder, batch).acknowledgement();
                for (var orderer : cluster.world.genesis().ordering().nodes()) {
                    boolean slow = holder < slowHolders && !(firstLies && holder == 0 && orderer.index() > 0);
                    cluster.holder(holder).send(orderer, new Acknowledged(signed, slow));
                }
            }
            cluster.world.runFor(2 * tickMillis - 1);
        }

        assertThat(cluster.chain().size() - before).isBetween(blocks - 2, blocks + 2);
        assertThat(cluster.failedViews()).isEqualTo(failedBefore);
    }

    private void runUntilPhase(long phaseMillis) {
        cluster.world.runFor(Math.floorMod(phaseMillis - cluster.world.wallMillis(), tickMillis));
    }
}
