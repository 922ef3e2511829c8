package granary.runtime;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes to the database of a stopped node for an operator's command, after checking that the data is that node's. */
public record StoppedNode(Epoch epoch, NodeId node, Path dataDir) {
    /**
     * Applies the writes to the node's data, and syncs them. Throws a {@link SetupException}, having written nothing,
     * if the node is running or the folder does not hold its data: a mistyped path must not pass for success.
     */
    public void amend(Writes writes) {
        if (!Files.isDirectory(dataDir)) {
            throw holdsNoData();
        }
        try (DataFolder folder = DataFolder.hold(dataDir, node.layer())) {
            if (folder.isEmpty()) {
                throw holdsNoData();
            }
            try (BlockingStore store = folder.open()) {
                if (!DiskHeader.isOn(store::get, epoch, node)) {
                    throw holdsNoData();
                }
                store.apply(List.of(DiskHeader.of(epoch, node), writes), true);
            }
        } catch (DiskFailedException | DiskDamagedException | UnreadableDataException | IllegalStateException e) {
            throw new SetupException("cannot change the data of " + node + ": " + e.getMessage(), e);
        }
    }

    private SetupException holdsNoData() {
        return new SetupException(
                dataDir + " holds no data. A node that starts on it will know that it has lost its disk");
    }
}
