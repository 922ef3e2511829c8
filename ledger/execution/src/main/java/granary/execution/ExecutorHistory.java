package granary.execution;

import granary.execution.archive.Archive;
import granary.execution.archive.ClosedAttestations;
import granary.execution.archive.ClosedIds;
import granary.execution.archive.ClosedKeyLogs;
import granary.execution.archive.ClosedResults;
import granary.execution.catchup.CheckpointKeeper;
import granary.execution.catchup.FileRepair;
import granary.execution.chain.ClosedLog;
import granary.execution.chain.EchoedChain;
import granary.execution.index.ClosedEntries;
import granary.execution.index.EntryIndex;
import granary.execution.prune.HistoryPruner;
import granary.protocol.genesis.Genesis;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.ClosedHistory;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.HistoryStatus;
import granary.protocol.rows.TieredDisk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts together the parts that keep an executor's closed history in files, scrub it and repair it. */
final class ExecutorHistory {
    /** Without these an executor cannot do its duty. The other kinds only save time, or serve statements. */
    private static final List<String> NEEDED_KINDS =
            List.of(ClosedChain.KIND, ClosedResults.KIND, ClosedIds.KIND, ClosedKeyLogs.KIND);

    private final Archive archive;
    private final EntryIndex index;
    private final EchoedChain chain;
    private final ClosedHistory closed;
    private final FileRepair repair;
    private final HistoryStatus status;
    private final HistoryPruner.Stores stores;

    ExecutorHistory(
            NodeIdentity identity, Host host, TieredDisk disk, Archive archive, EntryIndex index, EchoedChain chain) {
        this.archive = archive;
        this.index = index;
        this.chain = chain;
        Genesis genesis = identity.genesis();
        var ids = new ClosedIds(genesis, archive);
        var keyLogs =
                new ClosedKeyLogs(genesis, archive, lost -> repair().keyPages().fetch(lost));
        var kinds = new ArrayList<ClosedRows>(List.of(
                new ClosedChain(ClosedLog.layout(genesis), disk, chain.closedLog()),
                new ClosedResults(genesis, archive),
                new ClosedAttestations(ClosedAttestations.layout(identity), archive),
                keyLogs,
                ids));
        if (index.isConfigured()) {
            kinds.add(new ClosedEntries(genesis, archive, index));
        }
        closed = new ClosedHistory(host, disk.with(ids.layout()), kinds);
        repair = new FileRepair(identity, host, disk, archive, closed.damaged());
        status = new HistoryStatus(host, genesis.volumes(), closed, NEEDED_KINDS);
        stores =
                new HistoryPruner.Stores(archive, index, chain.closedLog(), repair.checkpoints(), closed, ids, keyLogs);
    }

    HistoryPruner.Stores stores() {
        return stores;
    }

    /** Returns the disk through which all the executor's parts must read. */
    static TieredDisk tiered(NodeIdentity identity, Disk database) {
        Genesis genesis = identity.genesis();
        return new TieredDisk(database)
                .with(ClosedLog.layout(genesis))
                .with(ClosedResults.layout(genesis))
                .with(ClosedAttestations.layout(identity))
                .with(ClosedKeyLogs.layout(genesis))
                .with(ClosedEntries.layout(genesis));
    }

    FileRepair repair() {
        return repair;
    }

    CheckpointKeeper checkpoints() {
        return repair.checkpoints();
    }

    boolean isBackedUp() {
        return closed.isBackedUp();
    }

    void start() {
        closed.start();
    }

    /** Checkpoints are fetched last, since no client waits for them. */
    void tick(@Nullable Replica replica) {

        long lackedByLog = chain.closedLog().missingBlocks();
        status.update(lackedByLog, archive.lackedBlocks(), index.held().missing());
        if (replica != null && replica.isAtTip() && lackedByLog + archive.lackedBlocks() == 0) {
            checkpoints().search(replica.height());
        }
    }

    boolean isIntact() {
        return status.isIntact() && checkpoints().isIntact();
    }

    NodeStatus amend(NodeStatus own, boolean hasMetLoss) {
        NodeStatus amended = status.amend(own, hasMetLoss);
        return amended.state() == NodeStatus.State.READY && !checkpoints().isIntact()
                ? new NodeStatus(
                        NodeStatus.State.REFILLING, own.height(), "it is fetching the checkpoint files that it lacks")
                : amended;
    }
}
