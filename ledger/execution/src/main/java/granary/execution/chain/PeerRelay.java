package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks the peers that have echoed a block for that block, if the log lacks it. A block needs n − f echoes, so orderers that
 * withhold it from a few executors could otherwise delay most seals.
 */
final class PeerRelay {
    /**
     * A peer whose echo is at most this far ahead is asked for the block at once. The answer of a peer that is further
     * ahead may be large, so only one such peer is asked in each tick.
     */
    private static final int NEAR_BLOCKS = 2;

    private final List<NodeId> peers;
    private final int faults;
    private final EchoTally tally;
    private final ChainFollower follower;
    private final Set<NodeId> asked = new HashSet<>();
    private long askedAboveHeight;
    private int turn;

    PeerRelay(List<NodeId> peers, int faults, EchoTally tally, ChainFollower follower) {
        this.peers = peers;
        this.faults = faults;
        this.tally = tally;
        this.follower = follower;
    }

    /** More than f peers include an honest one, so no more are asked for one block. */
    void askNearPeers() {
        if (askedAboveHeight != follower.head().height()) {
            askedAboveHeight = follower.head().height();
            asked.clear();
        }
        for (NodeId peer : peers) {
            long lead = leadOf(peer);
            if (lead > 0 && lead <= NEAR_BLOCKS && asked.size() <= faults && asked.add(peer)) {
                follower.askAlso(peer);
            }
        }
    }

    /** Covers lost messages too, by asking the peers that are ahead in turn. Stopped executors echo nothing, so then any may be ahead. */
    void tick(boolean isStopped) {
        for (int tries = 0; tries < peers.size(); tries++) {
            turn = (turn + 1) % peers.size();
            if (isStopped || leadOf(peers.get(turn)) > 0) {
                follower.askAlso(peers.get(turn));
                return;
            }
        }
    }

    private long leadOf(NodeId peer) {
        return tally.latest(peer).map(BlockHeader::height).orElse(0L)
                - follower.head().height();
    }
}
