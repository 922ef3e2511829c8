package granary.execution;

import granary.protocol.follow.ChainFollower;

/**
 * Tracks whether this executor is at the tip of the chain. It reaches the tip by running everything that a quorum of
 * orderers knew of when it asked, and leaves it if it falls well behind.
 */
final class TipTracker {
    private static final long NO_GOAL = -1;

    private final ChainFollower follower;
    private final int lagBlocks;
    private long goalHeight = NO_GOAL;
    private boolean atTip;

    TipTracker(ChainFollower follower, int lagBlocks) {
        this.follower = follower;
        this.lagBlocks = lagBlocks;
    }

    boolean isAtTip() {
        return atTip;
    }

    void update(long height) {
        long tipHeight = follower.tip().height();
        if (tipHeight - height > lagBlocks) {
            atTip = false;
            goalHeight = NO_GOAL;
        } else if (goalHeight == NO_GOAL && follower.hasReachedTip()) {
            goalHeight = tipHeight;
        }
        atTip |= goalHeight != NO_GOAL && height >= goalHeight;
    }
}
