package granary.protocol.volume;

import granary.protocol.message.NodeStatus;

/** Says how far the scrubbers have come since a start. A node is not verified until they have read every byte. */
public final class StartStatus {
    /** Counts what the scrubbers have read for that, so that an alert can tell a long check from a node that is stuck. */
    static final String BYTES_METRIC = "start_check_bytes";

    private StartStatus() {}

    /** A node that has met one loss since its start may have others, so it is not even ready until it has read everything. */
    public static NodeStatus amend(NodeStatus status, boolean hasReadAll, boolean hasMetLoss) {
        if (status.state() != NodeStatus.State.READY || hasReadAll) {
            return new NodeStatus(status.state(), status.height(), status.detail(), hasReadAll);
        }
        return new NodeStatus(
                        hasMetLoss ? NodeStatus.State.REFILLING : status.state(), status.height(), status.detail())
                .adding("it is checking its data");
    }
}
