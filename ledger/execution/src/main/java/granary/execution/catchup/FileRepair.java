package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.rows.DamagedFiles;

/** Fetches what only closed files can lack: checkpoints, single pages of key logs, and pruned outcomes. It runs beside state sync. */
public final class FileRepair {

    private final ChunkFetcher checkpointFetcher;
    private final ChunkFetcher pageFetcher;
    private final CheckpointKeeper checkpoints;
    private final LostKeyPages keyPages;
    private final PrunedOutcomes prunedOutcomes;

    public FileRepair(NodeIdentity identity, Host host, Disk disk, Archive archive, DamagedFiles damaged) {

        checkpointFetcher = new ChunkFetcher(identity, host);
        pageFetcher = new ChunkFetcher(identity, host);
        checkpoints = new CheckpointKeeper(identity.epoch(), host, disk, damaged, checkpointFetcher);
        keyPages = new LostKeyPages(identity.genesis(), archive, damaged, pageFetcher);
        prunedOutcomes = new PrunedOutcomes(identity, host);
    }

    public PrunedOutcomes prunedOutcomes() {
        return prunedOutcomes;
    }

    public LostKeyPages keyPages() {
        return keyPages;
    }

    public CheckpointKeeper checkpoints() {
        return checkpoints;
    }

    public void enter(NodeIdentity next) {
        checkpointFetcher.enter(next);
        pageFetcher.enter(next);
        prunedOutcomes.enter(next);
        checkpoints.enter(next.epoch());
    }

    public void receive(NodeId sender, ExecutionMessage.ChunkAnswer chunk) {
        checkpointFetcher.receive(sender, chunk);
        pageFetcher.receive(sender, chunk);
        prunedOutcomes.receive(sender, chunk);
    }
}
