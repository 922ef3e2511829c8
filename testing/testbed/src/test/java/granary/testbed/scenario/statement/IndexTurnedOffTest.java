package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.StatementAnswer;
import granary.execution.index.ClosedEntries;
import granary.execution.index.IndexMode;
import granary.execution.index.store.IndexTable;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B3243. The only indexer is no archiver. It turns its index off, prunes, and later keeps an index and all history again. */
class IndexTurnedOffTest {
    private final IndexedLedger indexed = new IndexedLedger(
            1,
            new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(4).with(Pruning.withFirst(2, 1)),
            index -> index == 3 ? IndexMode.KEEP : IndexMode.OFF);
    private final SimWorld world = indexed.world;
    private final SimNode indexer = indexed.executor(3);

    IndexTurnedOffTest() {
        world.allowWaitsOf(120_000);
    }

    @Test
    void pruningDeletesAnIndexThatIsOff() {
        indexed.pay(20);
        indexed.runUntil("a file of entries", this::hasFilesOfEntries);

        turnOffAndPrune();

        assertThat(hasFilesOfEntries()).isFalse();
        assertThat(indexRows()).isEmpty();
    }

    /** Release 0.5.0 left such an index on the disk. */
    @Test
    void anIndexThatHasOutlastedItsResultsAnswersOnlyOnceTheyAreBack() {
        indexer.disk().files().setRoom(0);
        indexed.pay(20);
        world.runFor(1000);
        var oldIndex = new Writes();
        indexRows().forEach(row -> oldIndex.put(row.key().array(), row.value().array()));
        indexer.disk().files().setRoom(Long.MAX_VALUE);
        turnOffAndPrune();
        SimNetwork.Rule slowRefill = world.links()
                .drop(sent ->
                        sent.to().equals(indexer) && (sent.carries(Chunk.class) || sent.carries(PiecesAnswer.class)));
        indexed.ledger
                .replacing(List.of())
                .change(terms -> terms.withPruning(Pruning.NONE))
                .begin();
        world.runFor(1000);
        indexer.crash();
        indexer.disk().tamper(oldIndex);
        indexed.restartWith(IndexMode.KEEP, indexer);
        indexed.runUntil("a refill", () -> indexer.monitor().metric(NodeStatus.OLDEST_HEIGHT) == 1);

        StatementAnswer early = indexed.askStatement(IndexedLedger.PAYER, 0, Long.MAX_VALUE, 5000);

        assertThat(early).isNotInstanceOf(StatementAnswer.Proven.class);
        assertThat(indexer.isUp()).isTrue();
        slowRefill.lift();
        indexed.ledger.awaitReady();
        var late = (StatementAnswer.Proven) indexed.askStatement(IndexedLedger.PAYER, 0, Long.MAX_VALUE, 60_000);
        assertThat(IndexedLedger.linesIn(late.statement().entries())).isEqualTo(indexed.linesOf(IndexedLedger.PAYER));
    }

    private List<Disk.Entry> indexRows() {
        return indexer.disk().inspect().scan(IndexTable.HELD.key(), IndexTable.SEED.key(0), Integer.MAX_VALUE);
    }

    private void turnOffAndPrune() {
        long height = indexer.height();
        indexed.restartWith(IndexMode.OFF, indexer);
        indexed.runUntil("pruning", () -> indexer.monitor().metric(NodeStatus.OLDEST_HEIGHT) > height);
        world.runFor(1000);
    }

    private boolean hasFilesOfEntries() {
        return indexer.disk().files().durable().keySet().stream()
                .anyMatch(name -> name.kind().equals(ClosedEntries.KIND));
    }
}
