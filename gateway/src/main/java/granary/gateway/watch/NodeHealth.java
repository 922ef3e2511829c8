package granary.gateway.watch;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How one node seems from here.
 *
 * @param word null if it did not answer
 * @param charge what it is proven to have done, or null
 */
public record NodeHealth(
        NodeId node, @Nullable Word word, @Nullable String charge) {
    public enum Condition {
        /** It says that it is ready, at a height that is not stale. */
        HEALTHY,
        BEHIND,
        /** It does not answer us, or says that it has halted. */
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
        if (word == null || word.status().state() == NodeStatus.State.HALTED) {
            return Condition.DOWN;
        }
        return word.isWorking() && word.status().state() == NodeStatus.State.READY
                ? Condition.HEALTHY
                : Condition.BEHIND;
    }

    boolean isWorking() {
        return charge == null && word != null && word.isWorking();
    }
}
