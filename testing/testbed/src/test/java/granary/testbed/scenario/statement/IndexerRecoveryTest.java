package granary.testbed.scenario.statement;

import static granary.testbed.scenario.statement.IndexedLedger.PAYER;
import static granary.testbed.scenario.statement.IndexedLedger.linesIn;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.StatementAnswer;
import granary.execution.index.IndexMode;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Fault;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.support.Forgery;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexerRecoveryTest {
    /** With no other indexer to learn from, a hole would cost a replay of all history. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void powerCutsLeaveNoHole(long seed) {
        var indexed = new IndexedLedger(seed, NetworkSize.SMALL, index -> index == 3 ? IndexMode.KEEP : IndexMode.OFF);
        SimNode indexer = indexed.executor(3);

        for (int cut = 0; cut < 8; cut++) {
            long checkpoint = indexer.monitor().metric("checkpoint_height");
            indexed.payAtOnce(cut % 2 == 0 ? 70 : 3, TransactionBody.MAX_OPERATIONS);
            indexed.world.allowWaitsOf(25_000);
            indexed.world.runUntil(() -> indexer.monitor().metric("checkpoint_height") > checkpoint);
            indexer.cutPower();
            indexer.start();
            indexed.ledger.awaitReady();
        }

        assertThat(indexer.monitor().metric("snapshot.adopted")).isZero();
        preventReplays(indexed);
        assertThat(indexer.monitor().metric("index.replayed_blocks")).isZero();
        indexed.assertServesEverything(indexer);
    }

    @Test
    void afterASnapshotItServesWhatItHasAndFillsInTheRestPastALyingTeacher() {
        var indexed = IndexedLedger.withIndexers(4);
        SimNode indexer = indexed.executor(3);
        indexed.payAtOnce(150, TransactionBody.MAX_OPERATIONS);
        long lastLost = indexed.pay(12);
        int lost = indexed.lines().size();
        SimNetwork.Rule untaught = keepEntriesFrom(indexed, indexer);
        wipeAndSnapshot(indexed, indexer);
        preventReplays(indexed);
        long firstKept = indexed.pay(1);
        indexed.pay(2);

        SimNetwork.Rule alone = indexed.askOnly(indexer);
        assertThat(indexer.status().detail()).contains("index lacks");
        assertThat(linesIn(indexed.feed(lost).entries()))
                .isEqualTo(indexed.lines().subList(lost, lost + 6));
        indexed.world.allowWaitsOf(4000);
        assertThat(indexed.statement(PAYER, firstKept + 1, Long.MAX_VALUE).entries())
                .hasSize(2);
        indexed.world.allowWaitsOf(12_000);
        assertThat(indexed.ledger.await(indexed.askFeed(lost - 1, 0, 4000))).isEmpty();
        assertThat(indexed.askStatement(PAYER, lastLost, Long.MAX_VALUE, 4000))
                .isInstanceOf(StatementAnswer.Unanswered.class);
        assertThat(indexed.askStatement(PAYER, 0, lastLost, 4000)).isInstanceOf(StatementAnswer.Unanswered.class);
        assertThat(indexed.client.monitor().blames()).isEmpty();
        alone.lift();

        new SimAdversary(indexed.world).begin(Lie.BAD_SNAPSHOT, indexed.executor(0));
        indexed.ledger.awaitReady(indexed.ledger.execution());
        SimNetwork.Rule onlyTheLiar = indexed.world
                .links()
                .drop(envelope -> asksForEntries(envelope) && !envelope.to().equals(indexed.executor(0)));
        // An answer that never ends proves no lie, so the liar's are altered and ended instead.
        SimNetwork.Rule ending = indexed.world
                .links()
                .rewrite(envelope -> envelope.message() instanceof ExecutionMessage.Chunk chunk
                                && chunk.parts() == ExecutionMessage.Chunk.MAX_PARTS
                        ? new ExecutionMessage.Chunk(
                                chunk.request(), 0, 1, Forgery.altered(chunk.bytes(), indexed.world.random()))
                        : envelope.message());
        untaught.lift();
        indexed.runUntil(
                "the lie", () -> indexer.monitor().hasBlamed(indexed.executor(0).id(), Fault.BAD_SNAPSHOT));
        ending.lift();
        onlyTheLiar.lift();
        awaitWhole(indexed, indexer);
        indexed.assertServesEverything(indexer);
        assertReplayedNoEntry(indexed, indexer);
    }

    @Test
    void indexersWithDifferentHolesFillEachOthers() {
        var indexed = new IndexedLedger(5, NetworkSize.SMALL, index -> index == 0 ? IndexMode.KEEP : IndexMode.OFF);
        SimNetwork.Rule untaught = indexed.world.links().drop(IndexerRecoveryTest::asksForEntries);
        indexed.pay(12);
        preventReplays(indexed);
        indexed.restartWith(IndexMode.KEEP, indexed.executor(1));
        indexed.ledger.awaitReady();
        // Entries since the last checkpoint may be lost in a restart, and with its index off nothing would make them
        // again.
        long secondKeepsFrom = indexed.executor(1).height();
        indexed.world.allowWaitsOf(10_000);
        indexed.runUntil(
                "the first indexer's entries to be durable",
                () -> indexed.executor(0).monitor().metric("checkpoint_height") >= secondKeepsFrom);
        indexed.restartWith(IndexMode.OFF, indexed.executor(0));
        indexed.pay(20);
        indexed.restartWith(IndexMode.KEEP, indexed.executor(0));
        indexed.restartWith(IndexMode.KEEP, indexed.executor(2));
        indexed.ledger.awaitReady();
        indexed.pay(1);
        assertThat(indexed.ledger.execution().subList(0, 3))
                .allMatch(indexer -> indexer.monitor().metric("index.missing_blocks") > 0);

        untaught.lift();

        for (SimNode indexer : indexed.ledger.execution().subList(0, 3)) {
            awaitWhole(indexed, indexer);
            indexed.assertServesEverything(indexer);
            assertReplayedNoEntry(indexed, indexer);
        }
    }

    /** Neither indexer is executor 0, and the reader asks only once, while no index has its entries. */
    @Test
    void aFeedResumesByItselfAfterEveryIndexerLostItsDisk() {
        var indexed = new IndexedLedger(9, NetworkSize.SMALL, index -> index % 2 == 1 ? IndexMode.KEEP : IndexMode.OFF);
        List<SimNode> indexers = List.of(indexed.executor(1), indexed.executor(3));
        indexed.payAtOnce(80, TransactionBody.MAX_OPERATIONS);
        indexed.pay(12);
        int cursor = indexed.feed(0).entries().size();
        SimNetwork.Rule untaught = indexed.world.links().drop(IndexerRecoveryTest::asksForEntries);
        indexers.forEach(indexer -> wipeAndSnapshot(indexed, indexer));
        untaught.lift();
        indexed.pay(1);

        var page = indexed.askFeed(cursor, 0, 120_000);
        indexed.pay(20);
        assertThat(page).isNotDone();

        indexed.world.allowWaitsOf(60_000);
        assertThat(linesIn(indexed.ledger.await(page).orElseThrow().entries()))
                .isEqualTo(indexed.lines().subList(cursor, cursor + FeedPage.FULL));
        for (SimNode indexer : indexers) {
            awaitWhole(indexed, indexer);
            indexed.assertServesEverything(indexer);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void powerCutsAndALiarDuringARefillOnlyCostTime(long seed) {
        var indexed = IndexedLedger.withIndexers(seed);
        SimNode indexer = indexed.executor(3);
        for (int round = 0; round < 6; round++) {
            indexed.payAtOnce(80, TransactionBody.MAX_OPERATIONS);
            indexed.pay(100);
        }
        SimNetwork.Rule untaught = keepEntriesFrom(indexed, indexer);
        wipeAndSnapshot(indexed, indexer);
        preventReplays(indexed);
        indexed.pay(1);
        var liars = new SimAdversary(indexed.world);
        liars.begin(Lie.BAD_SNAPSHOT, indexed.executor(0));
        indexed.ledger.awaitReady(indexed.ledger.execution());
        untaught.lift();

        indexed.world.allowWaitsOf(20_000);
        for (int cut = 0; cut < 3; cut++) {
            long missing = missingBlocks(indexer);
            indexed.world.runUntil(() -> missingBlocks(indexer) < missing);
            assertThat(missingBlocks(indexer)).isPositive();
            indexer.cutPower();
            indexer.start();
            indexed.world.runUntil(() -> missingBlocks(indexer) > 0 && indexer.isReady());
        }

        awaitWhole(indexed, indexer);
        indexed.assertServesEverything(indexer);
        assertThat(liars.told(Lie.BAD_SNAPSHOT)).isPositive();
        assertReplayedNoEntry(indexed, indexer);
    }

    private static long missingBlocks(SimNode indexer) {
        return indexer.monitor().metric("index.missing_blocks");
    }

    private static void wipeAndSnapshot(IndexedLedger indexed, SimNode indexer) {
        indexed.world.allowWaitsOf(50_000);
        indexed.runUntil("a chain worth a snapshot", () -> indexer.height() > 30);
        SimNetwork.Rule noReplay = indexed.world
                .links()
                .drop(envelope -> envelope.carries(StorageMessage.PiecesAnswer.class)
                        && envelope.to().equals(indexer));
        indexer.wipe();
        indexed.runUntil("a snapshot", () -> indexer.monitor().metric("snapshot.adopted") > 0);
        noReplay.lift();
        indexed.ledger.awaitReady();
    }

    /** A replay would fill the hole too, and hide that peers did not. Only a replay still asks for the first batch. */
    private static void preventReplays(IndexedLedger indexed) {
        long expiryMillis =
                indexed.firstPaidMillis() + indexed.world.genesis().timing().batchLifetimeMillis();
        var _ = indexed.world
                .links()
                .drop(envelope -> envelope.from().isIn(Layer.EXECUTION)
                        && envelope.asksForPiece(request -> request.expiryMillis() <= expiryMillis));
    }

    private static void assertReplayedNoEntry(IndexedLedger indexed, SimNode indexer) {
        assertThat(indexer.monitor().metric("index.replayed_blocks"))
                .isLessThan(indexed.lines().getFirst().height());
    }

    private static SimNetwork.Rule keepEntriesFrom(IndexedLedger indexed, SimNode indexer) {
        return indexed.world
                .links()
                .drop(envelope -> asksForEntries(envelope) && envelope.from().equals(indexer));
    }

    private static boolean asksForEntries(SimMessage envelope) {
        return envelope.message() instanceof ExecutionMessage.ChunkRequest request
                && request.wanted() instanceof ChunkQuery.Entries;
    }

    private static void awaitWhole(IndexedLedger indexed, SimNode indexer) {
        indexed.world.allowWaitsOf(50_000);
        indexed.runUntil(
                indexer + " to fill its index",
                () -> indexer.isReady() && indexer.status().detail().isEmpty());
    }
}
