package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.register.RecordKey;
import granary.protocol.rows.DamagedFiles;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Fetches what only closed files can lack: checkpoints, and single pages of key logs. It runs beside state sync. */
public final class FileRepair {
    private final Archive archive;
    private final ChunkFetcher checkpointFetcher;
    private final ChunkFetcher pageFetcher;
    private final CheckpointKeeper checkpoints;

    /** The logs of which pages are being fetched, by number. */
    private final Set<Integer> fetchingLogs = new TreeSet<>();

    public FileRepair(NodeIdentity identity, Host host, Disk disk, Archive archive, DamagedFiles damaged) {
        this.archive = archive;
        checkpointFetcher = new ChunkFetcher(identity, host);
        pageFetcher = new ChunkFetcher(identity, host);
        checkpoints = new CheckpointKeeper(identity.epoch(), host, disk, damaged, checkpointFetcher);
    }

    public CheckpointKeeper checkpoints() {
        return checkpoints;
    }

    public void enter(NodeIdentity next) {
        checkpointFetcher.enter(next);
        pageFetcher.enter(next);
        checkpoints.enter(next.epoch());
    }

    public void receive(NodeId sender, ExecutionMessage.ChunkAnswer chunk) {
        checkpointFetcher.receive(sender, chunk);
        pageFetcher.receive(sender, chunk);
    }

    /** Fetches pages of a key log, each given by the frontier at its end, unless others of that log are still being fetched. */
    public void fetchPages(RecordKey.OfKeyLog log, List<MerkleFrontier> ends) {
        if (fetchingLogs.add(log.number())) {
            var backfill = new KeyLogBackfill(archive, pageFetcher, List.of());
            DownloadQueue.run(
                    ends.stream().map(end -> backfill.onePage(log, end)).toList(),
                    () -> fetchingLogs.remove(log.number()));
        }
    }
}
