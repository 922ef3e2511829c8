package granary.execution;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.Arrays;

/**
 * Keeps an executor from taking the orderers' word for the time. A block's time ends holds and transactions for good, so
 * a block that is dated in the future waits until that time has nearly come.
 *
 * <p>The executor's own clock may be the wrong one. So it also runs what a quorum of its peers has run, since one of those
 * is honest and has made the same check.
 */
final class TimeCheck {
    /** This is far more than honest clocks differ by, and so the most by which wrong ones can shorten a hold. */
    static final long MAX_AHEAD_MILLIS = 15_000;

    private final Clock clock;
    private final int quorum;
    private final long[] peerHeights;

    TimeCheck(Committee executors, Clock clock) {
        this.clock = clock;
        quorum = executors.quorum();
        peerHeights = new long[executors.size()];
    }

    void peerHasRun(NodeId peer, long height) {
        peerHeights[peer.index()] = Math.max(peerHeights[peer.index()], height);
    }

    boolean isDue(BlockHeader block) {
        return block.timeMillis() - MAX_AHEAD_MILLIS <= clock.wallMillis()
                || Arrays.stream(peerHeights)
                                .filter(height -> height >= block.height())
                                .count()
                        >= quorum;
    }
}
