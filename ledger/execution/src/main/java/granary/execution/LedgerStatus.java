package granary.execution;

import granary.execution.archive.Archive;
import granary.execution.catchup.HistoryRepair;
import granary.execution.catchup.StateSyncClient;
import granary.execution.index.EntryIndex;
import granary.protocol.follow.ChainFollower;
import granary.protocol.message.NodeStatus;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Describes how far an executor's ledger has come, and what history it lacks. */
record LedgerStatus(
        ChainFollower follower,
        Archive archive,
        EntryIndex index,
        StateSyncClient stateSyncClient,
        HistoryRepair repair) {
    NodeStatus of(@Nullable Replica replica, long lastHeight) {
        if (replica == null) {
            return new NodeStatus(NodeStatus.State.CATCHING_UP, lastHeight, "loading its register and id window");
        }
        long height = replica.height();
        if (!replica.isAtTip()) {
            return new NodeStatus(
                    NodeStatus.State.CATCHING_UP,
                    height,
                    stateSyncClient.describeSnapshot().orElse(describeReplay(height)));
        }
        return !archive.lacksResults()
                ? new NodeStatus(NodeStatus.State.READY, height, describeIndex())
                : new NodeStatus(
                        NodeStatus.State.REFILLING,
                        height,
                        "lacks the results of " + archive.lackedBlocks() + " older blocks" + describeRepair());
    }

    /** A hole in the index does not count as a fault of the layer, so the node is still ready. */
    private String describeIndex() {
        long missing = index.held().missing();
        return missing == 0 ? "" : "its index lacks the entries of " + missing + " older blocks" + describeRepair();
    }

    private String describeRepair() {
        if (repair.lacksRoom()) {
            return ", and its heap has no room to replay them";
        }
        OptionalLong replayed = repair.replayHeight();
        return replayed.isPresent() ? ", and it has replayed " + replayed.getAsLong() + " blocks for them" : "";
    }

    private String describeReplay(long height) {
        long tipHeight = follower.tip().height();
        return tipHeight > height
                ? "running blocks up to height " + tipHeight
                : "waiting to hear the tip from a quorum of orderers";
    }
}
