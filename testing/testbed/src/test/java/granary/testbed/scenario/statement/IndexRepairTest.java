package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.index.IndexMode;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hole that every indexer has is mended with no operator. Here it comes from their all opting in late. */
class IndexRepairTest {
    @Test
    void oneIndexerReplaysAndTheOthersFillTheirHolesFromIt() {
        IndexedLedger indexed = withHistoryThatNobodyIndexed(6);
        List<SimNode> indexers = indexed.ledger.execution();
        optIn(indexed, indexers);
        indexed.world.allowWaitsOf(10_000);
        assertThat(indexed.ledger.await(indexed.askFeed(0, 0, 3000))).isEmpty();

        for (SimNode indexer : indexers) {
            awaitWhole(indexed, indexer);
            indexed.assertServesEverything(indexer);
        }
        assertThat(indexers).extracting(IndexRepairTest::replays).containsExactly(1L, 0L, 0L, 0L);
    }

    /** A seal needs two executors, and only two are running. */
    @Test
    void theIndexerSignsCurrentBlocksWhileItReplays() {
        IndexedLedger indexed = withHistoryThatNobodyIndexed(7);
        SimNode indexer = indexed.executor(0);
        optIn(indexed, List.of(indexer));
        // One peer is down and another neither attests nor answers, so every seal needs the indexer's attestation.
        SimNode mute = indexed.executor(2);
        indexed.world
                .links()
                .drop(envelope -> envelope.from().equals(mute)
                        && (envelope.carries(ExecutionMessage.Attested.class)
                                || envelope.to().equals(indexed.client)));
        indexed.executor(3).crash();
        SimNetwork.Rule stuck = stallMidway(indexed, indexer);

        indexed.pay(10);

        assertThat(indexer.isReady()).isTrue();
        assertThat(indexer.status().detail()).contains("has replayed");
        stuck.lift();
        awaitWhole(indexed, indexer);
        indexed.assertServesEverything(indexer);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void powerCutsMidwayAndALiarInEachLayerOnlyCostTime(long seed) {
        IndexedLedger indexed = withHistoryThatNobodyIndexed(seed);
        SimNode indexer = indexed.executor(0);
        var liars = new SimAdversary(indexed.world);
        liars.begin(Lie.CORRUPT, indexed.ledger.storage().get(1));
        liars.begin(Lie.UNCERTIFIED, indexed.ledger.ordering().get(2));
        optIn(indexed, List.of(indexer, indexed.executor(3)));
        liars.begin(Lie.BAD_SNAPSHOT, indexed.executor(3));

        for (int cut = 0; cut < 2; cut++) {
            long missing = missingBlocks(indexer);
            indexed.world.allowWaitsOf(40_000);
            indexed.world.runUntil(() -> missingBlocks(indexer) < missing - 10);
            assertThat(missingBlocks(indexer)).isPositive();
            indexer.cutPower();
            indexer.start();
            indexed.pay(2);
            indexed.ledger.awaitReady(List.of(indexer));
        }

        awaitWhole(indexed, indexer);
        indexed.assertServesEverything(indexer);
    }

    @Test
    void aLiarCannotStartAReplayWhileAnHonestIndexerHasTheEntries() {
        var indexed = new IndexedLedger(8, NetworkSize.SMALL, index -> index >= 2 ? IndexMode.KEEP : IndexMode.OFF);
        for (int round = 0; round < 3; round++) {
            indexed.payAtOnce(80, TransactionBody.MAX_OPERATIONS);
            indexed.pay(20);
        }
        var liars = new SimAdversary(indexed.world);
        liars.begin(Lie.BAD_SNAPSHOT, indexed.executor(3));
        indexed.ledger.awaitReady();
        SimNode indexer = indexed.executor(0);
        optIn(indexed, List.of(indexer));

        awaitWhole(indexed, indexer);
        indexed.world.runFor(60_000);

        assertThat(liars.told(Lie.BAD_SNAPSHOT)).isPositive();
        assertThat(replays(indexer)).isZero();
        indexed.world.allowWaitsOf(5000);
        indexed.assertServesEverything(indexer);
    }

    private static IndexedLedger withHistoryThatNobodyIndexed(long seed) {
        var indexed = new IndexedLedger(seed, NetworkSize.SMALL, _ -> IndexMode.OFF);
        indexed.pay(100);
        indexed.payAtOnce(80, TransactionBody.MAX_OPERATIONS);
        indexed.pay(100);
        return indexed;
    }

    private static void optIn(IndexedLedger indexed, List<SimNode> executors) {
        executors.forEach(executor -> indexed.restartWith(IndexMode.KEEP, executor));
        indexed.ledger.awaitReady(executors);
        indexed.pay(1);
    }

    /** Keeps from the indexer the pieces that it asks for. Current batches are forwarded to it unasked. */
    private static SimNetwork.Rule stallMidway(IndexedLedger indexed, SimNode indexer) {
        indexed.world.allowWaitsOf(40_000);
        indexed.world.runUntil(() -> indexer.monitor().metric("index.replayed_blocks") > 0);
        long cutMillis =
                indexed.world.wallMillis() + indexed.world.genesis().timing().batchLifetimeMillis() - 5000;
        return indexed.world
                .links()
                .drop(envelope -> envelope.from().equals(indexer)
                        && envelope.asksForPiece(request -> request.expiryMillis() < cutMillis));
    }

    private static void awaitWhole(IndexedLedger indexed, SimNode indexer) {
        indexed.world.allowWaitsOf(40_000);
        indexed.runUntil(indexer + " to mend its index", () -> indexer.isReady() && missingBlocks(indexer) == 0);
    }

    private static long missingBlocks(SimNode indexer) {
        return indexer.monitor().metric("index.missing_blocks");
    }

    private static long replays(SimNode indexer) {
        return indexer.monitor().metric("index.replays");
    }
}
