package granary.testbed.aged;

import granary.execution.ExecutionTuning;
import granary.execution.archive.Archive;
import granary.execution.archive.Checkpointer;
import granary.execution.archive.ClosedIds;
import granary.execution.archive.ClosedResults;
import granary.execution.index.ClosedEntries;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.PackedTransactions;
import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.rows.ClosedHistory;
import granary.protocol.rows.TieredDisk;
import java.util.List;

/** Runs blocks through an executor's own ledger, archive, index and filing. It keeps no attestations and no checkpoint files. */
final class GeneratedExecutor {
    private final InstantHost ports;
    private final Archive archive;
    private final EntryIndex index;
    private Ledger ledger;
    private Checkpointer checkpointer;

    GeneratedExecutor(NodeIdentity identity, OpeningAccounts opening, ImmutableFiles files) {
        Genesis genesis = identity.genesis();
        ExecutionTuning tuning = ExecutionTuning.STANDARD;
        ports = new InstantHost(files);
        Host host = ports.in(genesis);
        TieredDisk disk =
                new TieredDisk(ports).with(ClosedResults.layout(genesis)).with(ClosedEntries.layout(genesis));
        archive = new Archive(identity, host, disk);
        index = new EntryIndex(host, disk, archive, tuning.indexing(), tuning.segmentBlocks());
        var ids = new ClosedIds(genesis, archive);
        new ClosedHistory(
                        host,
                        disk.with(ids.layout()),
                        List.of(new ClosedResults(genesis, archive), ids, new ClosedEntries(genesis, archive, index)))
                .start();
        archive.restore(opening, restored -> {
            ledger = restored.ledger();
            checkpointer =
                    new Checkpointer(archive, host, restored, tuning.checkpoints(), index::afterQueued, () -> {});
        });
        ports.runFor(0);
    }

    void run(Block block, VoteCertificate finalization, List<PackedTransactions> batches) {
        ExecutedBlock executed = ledger.applyPacked(block.header(), batches);
        archive.append(executed, null, () -> {});
        index.add(executed, () -> {});
        checkpointer.ran(executed, finalization);
        ports.runFor(0);
    }

    void fileClosedVolumes() {
        ports.runFor(1000);
    }

    Writes database() {
        return ports.allRows();
    }
}
