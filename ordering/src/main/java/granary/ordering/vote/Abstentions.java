package granary.ordering.vote;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Abstention;
import granary.protocol.port.Network;
import granary.protocol.port.NodeIdentity;
import java.util.List;

/**
 * Lets orderers whose machines have restarted end the views in which they abstain, even if all of them do. Such a node may
 * have forgotten a vote to finalize. So it votes to nullify only once a quorum of the <i>other</i> orderers have said that
 * they will never finalize that view. More than f of those are honest, so its forgotten vote can no longer make a quorum.
 */
public final class Abstentions {
    private final Network network;
    private final VoteCollector votes;
    private final List<NodeId> peers;
    private final int quorum;
    private final long[] latestViews;

    public Abstentions(NodeIdentity identity, Network network, VoteCollector votes) {
        this.network = network;
        this.votes = votes;
        peers = identity.genesis().ordering().nodesExcept(identity.self());
        quorum = identity.genesis().ordering().quorum();
        latestViews = new long[identity.genesis().ordering().size()];
    }

    public void announce(long view) {
        network.sendToAll(peers, new Abstention(view));
    }

    /** Returns whether this is news. */
    public boolean add(NodeId peer, Abstention abstention) {
        boolean isNews = abstention.view() > latestViews[peer.index()];
        if (isNews) {
            latestViews[peer.index()] = abstention.view();
        }
        return isNews;
    }

    /** A vote to nullify says as much as an abstention. */
    public boolean ruleOutFinalizing(long view) {
        return peers.stream()
                        .filter(peer -> latestViews[peer.index()] == view || votes.hasNullified(peer, view))
                        .count()
                >= quorum;
    }
}
