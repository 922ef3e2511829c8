package granary.ordering.sync;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.BlockTree;
import granary.ordering.view.ActiveViews;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewDeadline;
import granary.ordering.view.ViewState;
import granary.ordering.vote.VoteCollector;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Sends what a turn builds on to those whose votes do not show that they have it. Byzantine nodes can keep a block and its
 * notarization from some honest ones, and a deadline has no room for a request and its answer. It has room for three
 * messages: the parent to the leader, the proposal with the parent to the voters, and their votes.
 */
public final class ParentRelay {
    private final NodeId self;
    private final List<NodeId> peers;
    private final long tickMillis;
    private final Host host;
    private final DeadlineTimer timer;
    private final ViewDeadline deadline;
    private final ActiveViews activeViews;
    private final BlockTree tree;
    private final VoteCollector votes;

    /** The last block that each peer sent unasked. It may come before the certificate that names it has been checked. */
    private final Map<NodeId, Block> unasked = new LinkedHashMap<>();

    /** The view of the highest block that each peer was sent as a leader. */
    private final long[] relayedViews;

    public ParentRelay(
            NodeIdentity identity,
            Host host,
            DeadlineTimer timer,
            ViewDeadline deadline,
            ActiveViews activeViews,
            BlockTree tree,
            VoteCollector votes) {
        self = identity.self();
        peers = identity.epoch().ordering().nodesExcept(self);
        tickMillis = identity.epoch().timing().tickMillis();
        relayedViews = new long[identity.epoch().ordering().size()];
        this.host = host;
        this.timer = timer;
        this.deadline = deadline;
        this.activeViews = activeViews;
        this.tree = tree;
        this.votes = votes;
    }

    /**
     * Sends a leader its parent when its own block is due. The next leader's may be due before this view has ended here,
     * because Byzantine voters can show the notarization to others alone.
     */
    public void sendToLeaders(ViewState current, Ancestry tip) {
        if (current.expectedMillis == ViewState.NEVER) {
            return;
        }
        if (current.proposal == null && tip instanceof Ancestry.Known known) {
            sendToLeader(current.leader, known.view(), known.parent(), current.expectedMillis);
        } else if (current.proposal != null && current.certified && !current.leader.equals(self)) {
            BlockHeader proposed = current.proposal.block().header();
            activeViews
                    .near(current.view + 1)
                    .ifPresent(next ->
                            sendToLeader(next.leader, current.view, proposed, current.expectedMillis + tickMillis));
        }
    }

    /** Sends the voters what they need to vote for this node's proposal: its parent, and the certificates since that. */
    public void sendToVoters(Proposed proposed) {
        List<VoteCertificate> grounds = tree.certificates()
                .downFrom(proposed.view() - 1)
                .takeWhile(certificate -> certificate.view() >= proposed.baseView()
                        && ActiveViews.isNear(certificate.view(), proposed.view()))
                .toList();
        for (NodeId peer : peers) {
            if (mayLack(peer, proposed.baseView(), proposed.base())) {
                sendBlock(peer, proposed.baseView(), proposed.base());
            }
            grounds.stream()
                    .filter(certificate -> !votes.hasLeft(peer, certificate.view()))
                    .forEach(certificate -> host.network().send(peer, new Certified(certificate)));
        }
    }

    public void onUnasked(NodeId peer, Block block) {
        unasked.put(peer, block);
    }

    /** Holds a block that came unasked, once a certificate shows that the tip needs it. */
    public void holdIfNeeded() {
        unasked.values()
                .removeIf(block -> block.header().view() <= tree.chain().head().view());
        if (!unasked.isEmpty() && tree.tip() instanceof Ancestry.Missing(BlockRequest request)) {
            unasked.values().stream()
                    .filter(block -> block.digest().equals(request.digest()))
                    .findFirst()
                    .ifPresent(tree.pending()::hold);
        }
    }

    /** A stretched deadline leaves that much more time for the leader's vote to come, so slow nodes add little traffic. */
    private void sendToLeader(NodeId leader, long view, BlockHeader parent, long dueMillis) {
        if (!leader.equals(self)
                && view > relayedViews[leader.index()]
                && mayLack(leader, view, parent.digest())
                && timer.hasCome(dueMillis + deadline.stretchMillis())) {
            relayedViews[leader.index()] = view;
            sendBlock(leader, view, parent.digest());
        }
    }

    private boolean mayLack(NodeId peer, long view, Hash digest) {
        return view > 0 && !activeViews.isCoded(view, digest) && votes.hasMissed(peer, Vote.toNotarize(view, digest));
    }

    private void sendBlock(NodeId peer, long view, Hash digest) {
        if (host.network().hasRoom(peer)) {
            Optional.ofNullable(tree.pending().get(view, digest))
                    .or(() -> tree.chain().recent().find(digest))
                    .ifPresent(block -> {
                        host.network().send(peer, new BlockBody(block));
                        host.monitor().count("parents.relayed", 1);
                    });
        }
    }
}
