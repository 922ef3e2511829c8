package granary.gateway.watch;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The health of one node, as the gateway sees it.
 *
 * @param reported the status that the node reported, or null if it did not answer
 * @param charge the misbehaviour that is proven against the node, or null
 */
public record NodeHealth(
        NodeId node,
        @Nullable ReportedStatus reported,
        @Nullable String charge) {
    public enum Condition {
        /** The node reports that it is ready, at a height that is not stale. */
        HEALTHY,
        BEHIND,
        /** The node does not answer the gateway, or reports that it has halted. */
        DOWN,
        LYING;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Condition condition() {
        if (charge != null) {
            return Condition.LYING;
        }
        if (reported == null || reported.status().state() == NodeStatus.State.HALTED) {
            return Condition.DOWN;
        }
        return reported.isWorking() && reported.status().state() == NodeStatus.State.READY
                ? Condition.HEALTHY
                : Condition.BEHIND;
    }

    boolean isWorking() {
        return charge == null && reported != null && reported.isWorking();
    }
}
