package granary.gateway.watch;

import granary.protocol.message.NodeStatus;

/**
 * The status that a node last reported about itself, which is unverified.
 *
 * @param dueHeight the height that had been proven final a few seconds before the node was asked
 */
public record ReportedStatus(NodeStatus status, long dueHeight) {
    private static final int MAX_DETAIL_CHARS = 300;

    public ReportedStatus {
        String detail = status.detail();
        status = new NodeStatus(
                status.state(),
                status.height(),
                detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS)),
                status.verified());
    }

    /** Returns whether the node signs and serves at the tip, though it may still lack older history. */
    boolean isWorking() {
        return status.height() >= dueHeight
                && (status.state() == NodeStatus.State.READY || status.state() == NodeStatus.State.REFILLING);
    }
}
