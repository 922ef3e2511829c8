package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Committee;

/** Judges whether this executor is so far behind that its link is better spent on catching up than on copies of blocks. */
final class OwnLag {
    /** A log or a ledger that lacks more blocks than this is far behind. */
    private static final int FAR_BLOCKS = 16;

    /** A ledger that was far behind has caught up once it lacks no more than this. */
    private static final int NEAR_BLOCKS = 4;

    /** A peer counts as echoing if its last echo is this near. On a full link, echoes come seconds after their blocks. */
    private static final int ECHOING_BLOCKS = 64;

    private final BlockLog log;
    private final EchoTally tally;
    private boolean ledgerLags;

    OwnLag(BlockLog log, EchoTally tally) {
        this.log = log;
        this.tally = tally;
    }

    /**
     * It takes f + 1 peers to show that the log is far behind, so liars cannot slow a node at the tip. A lagging ledger counts
     * only while n − f peers are echoing, since seals would otherwise wait for this node's echoes.
     */
    boolean isFar(Committee executors, long ledgerHeight) {
        long top = log.top().height();
        ledgerLags = top - ledgerHeight > (ledgerLags ? NEAR_BLOCKS : FAR_BLOCKS);
        return peersAbove(top + FAR_BLOCKS) >= executors.quorum()
                || (ledgerLags && peersAbove(top - ECHOING_BLOCKS) >= executors.liveQuorum());
    }

    private long peersAbove(long height) {
        return tally.peers().stream()
                .filter(peer -> tally.latest(peer).map(BlockHeader::height).orElse(0L) > height)
                .count();
    }
}
