package granary.execution.scenario;

import static granary.execution.scenario.Payers.BUSY;
import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.archive.ClosedResults;
import granary.execution.archive.StoredBlocks;
import granary.execution.chain.ClosedLog;
import granary.execution.chain.LogTable;
import granary.execution.index.ClosedEntries;
import granary.execution.index.store.PageReader;
import granary.execution.ledger.ExecutedBlock;
import granary.protocol.chain.Block;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.rows.FileCatalogue;
import granary.protocol.rows.TieredDisk;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Executors with short volumes under load, whose early history has rows for every kind of file. */
final class AgedLayer {
    final ExecutionLayer layer;
    final SimWorld world;
    final SimNode node;
    final Payers payers;
    final Transaction early;
    final long earlyHeight;

    private final Transaction neverSent;
    private final QueryClient client;
    private final KeyLogClient keyReader;

    AgedLayer(int volumeBlocks, int keys) {
        layer = new ExecutionLayer(1, new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(volumeBlocks));
        world = layer.world;
        world.allowWaitsOf(60_000);
        node = layer.executor(0);
        payers = new Payers(layer);
        client = layer.inquirer(0);
        keyReader = new KeyLogClient(world, 1);
        early = layer.transfer(1, 2, 500);
        neverSent = layer.transfer(1, 2, 7);
        earlyHeight = layer.order(early).height();
        payers.use(BUSY, keys);
        layer.setLoad(3);
    }

    static List<Name> listed(SimNode executor, String kind) {
        return FileCatalogue.FILED.between(executor.disk().inspect(), kind, 0, Long.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** Returns the file of that kind with the early rows, once every executor has it. */
    Name awaitFile(String kind) {
        boolean byVolume = !List.of("ids", "keys", "checkpoints").contains(kind);
        long least = byVolume ? world.genesis().volumes().of(earlyHeight) : 0;
        Function<SimNode, Optional<Name>> first = executor -> listed(executor, kind).stream()
                .filter(name -> name.number() >= least)
                .findFirst();
        world.pollUntil(
                () -> "a file of " + kind,
                () -> layer.executors().stream().map(first).allMatch(Optional::isPresent));
        return first.apply(node).orElseThrow();
    }

    void awaitMetric(SimNode executor, String name, long least) {
        world.pollUntil(() -> name + " of " + executor, () -> executor.monitor().metric(name) >= least);
    }

    /** A file of the id index that is taken for empty would make the executor sign that the early transfer never ran. */
    void assertAnswersForTheEarlyBlocks(SimNode executor) {
        assertThat(client.receiptFrom(executor, early).block().record())
                .isEqualTo(layer.blockAt(earlyHeight).record());
        assertThat(client.absences()).isEmpty();
        client.watch(executor, neverSent);
        world.runUntil(() -> !client.absences().isEmpty());
        client.absences().clear();
        assertThat(keyReader.all(executor, BUSY)).isEqualTo(payers.logged(BUSY));
    }

    /** Reads every block, record, result and entry from the disk, but those of the last second. */
    void assertHoldsEverything(SimNode executor) {
        layer.awaitReady();
        long through = executor.height();
        world.runFor(1000);
        world.pollUntil(
                () -> executor + " to lack nothing",
                () -> executor.status().equals(NodeStatus.verifiedAt(executor.height())));
        Disk disk = new TieredDisk(executor.disk().inspect())
                .with(ClosedLog.layout(world.genesis()))
                .with(ClosedResults.layout(world.genesis()))
                .with(ClosedEntries.layout(world.genesis()));
        var stored = new StoredBlocks(disk);
        for (long height = 1; height <= through; height++) {
            ExecutedBlock truth = layer.blockAt(height);
            assertThat(LayoutReader.decode(disk.get(LogTable.BLOCKS.key(height)), Block::read)
                            .header())
                    .isEqualTo(truth.head().header());
            assertThat(stored.record(height)).isEqualTo(truth.record());
            assertThat(stored.frontier(height)).isEqualTo(truth.head().history());
            assertThat(stored.results(truth.record())).isEqualTo(truth.results());
            if (truth.entries().count() > 0) {
                assertThat(new PageReader(disk, stored)
                                .slice(height, 0)
                                .orElseThrow()
                                .entries())
                        .isEqualTo(truth.entries().packed());
            }
        }
        assertAnswersForTheEarlyBlocks(executor);
    }

    /** Returns the database's key for the early block's first row of a table. */
    byte[] earlyKey(int table) {
        byte[] from = new LayoutWriter().u8(table).i64(earlyHeight).toArray();
        return node.disk()
                .inspect()
                .scan(from, new byte[] {(byte) (table + 1)}, 1)
                .getFirst()
                .key()
                .array();
    }
}
