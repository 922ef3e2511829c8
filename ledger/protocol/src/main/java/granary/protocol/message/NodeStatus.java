package granary.protocol.message;

import java.util.Locale;
import java.util.OptionalLong;

/**
 * The readiness and height that a node reports about itself.
 *
 * @param height the highest block that it has finalized, followed or run, according to its layer
 * @param detail for an operator: what it is waiting for, or what is wrong. It is mostly empty when it is ready
 * @param verified whether it is ready and has also read all its data since its start. Whatever destroys a copy waits for this
 */
public record NodeStatus(State state, long height, String detail, boolean verified) {
    /** How the detail begins while an orderer waits for a fence. */
    public static final String LOST_VOTES = "its disk was lost or is old";

    /** The gauge with the lowest block that a node keeps. A node that has pruned nothing need not set it. */
    public static final String OLDEST_HEIGHT = "history.oldest_height";

    /**
     * A node starts {@code CATCHING_UP}. It becomes {@code REFILLING} at the tip, and {@code READY} once it also has
     * all its history; one that lacks nothing skips the middle state. It goes back whenever it falls behind or finds a
     * loss. Any state can become {@code HALTED}, from which the node starts again as {@code CATCHING_UP} once its disk
     * works or it is restarted.
     */
    public enum State {
        /**
         * The node is behind, or has not yet confirmed that it is up to date. It signs and answers nothing that could
         * be stale.
         */
        CATCHING_UP,
        /**
         * The node is at the tip and working, but it still lacks older history or cannot yet rule that out, and so
         * counts among its layer's faults.
         */
        REFILLING,
        /** The node is at the tip, signs and serves, and knows of no loss. It may not have read all its data yet. */
        READY,
        /** The node signs nothing, because its disk is full or failing, or it disagrees with its peers. */
        HALTED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public NodeStatus {
        verified &= state == State.READY;
    }

    /** Creates the status of a node that is not verified. */
    public NodeStatus(State state, long height, String detail) {
        this(state, height, detail, false);
    }

    /**
     * The block through which a verified node is intact: it holds all that the chain up to there relies on it for. It claims
     * nothing about later blocks, so the claim stays true if the node is resumed from a snapshot.
     */
    public OptionalLong intactHeight() {
        return verified ? OptionalLong.of(height) : OptionalLong.empty();
    }

    public static NodeStatus ready(long height) {
        return new NodeStatus(State.READY, height, "");
    }

    public static NodeStatus verifiedAt(long height) {
        return new NodeStatus(State.READY, height, "", true);
    }

    /** Returns this status with a further remark in its detail. */
    public NodeStatus adding(String remark) {
        return new NodeStatus(state, height, detail.isEmpty() ? remark : detail + "; " + remark, verified);
    }
}
