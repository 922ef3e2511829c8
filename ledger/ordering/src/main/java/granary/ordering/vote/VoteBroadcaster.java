package granary.ordering.vote;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.CertificateStore;
import granary.ordering.view.ActiveViews;
import granary.ordering.view.ViewState;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.protocol.port.Network;
import granary.protocol.port.NodeIdentity;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Sends votes that are already on disk to the peers that need them, and to this node's own count. It cannot sign. */
public final class VoteBroadcaster {
    /** The earlier views whose votes a stuck orderer sends again. */
    private static final int RESENT_VIEWS = 3;

    private final Network network;
    private final VoteSigner voteSigner;
    private final BlockTree tree;
    private final ActiveViews activeViews;
    private final CollectedVotes collected;
    private final CodedProposals coded;
    private final NodeId self;
    private final List<NodeId> peers;
    private final Consumer<OrderingMessage> toSelf;

    public VoteBroadcaster(
            NodeIdentity identity,
            Network network,
            VoteSigner voteSigner,
            BlockTree tree,
            ActiveViews activeViews,
            CollectedVotes collected,
            CodedProposals coded,
            Consumer<OrderingMessage> toSelf) {
        this.network = network;
        this.voteSigner = voteSigner;
        this.tree = tree;
        this.activeViews = activeViews;
        this.collected = collected;
        this.coded = coded;
        this.toSelf = toSelf;
        self = identity.self();
        peers = identity.epoch().ordering().nodesExcept(self);
    }

    public void release(Signed<Vote> vote) {
        OrderingMessage message = messageFor(vote);
        ViewState viewState = activeViews.near(vote.statement().view()).orElse(null);
        Choice choice = vote.statement().choice();
        if (viewState != null && message instanceof Cast && collected.mayCollect(viewState, choice)) {
            collected.send(viewState, vote);
        } else if (viewState == null || !coded.propose(viewState, message)) {
            network.sendToAll(peers, message);
        }
        if (viewState != null && message instanceof Cast && choice == Choice.NOTARIZE) {
            coded.onVoted(viewState, vote.statement().block());
        }
        toSelf.accept(message);
    }

    /**
     * A peer that votes for another block was sent another proposal. Sending it the leader's vote for this node's
     * proposal gives it both halves of the evidence of equivocation.
     */
    public void exposeSecondProposal(NodeId peer, Vote vote) {
        activeViews
                .near(vote.view())
                .filter(viewState -> !viewState.leader.equals(peer))
                .map(viewState -> viewState.proposal)
                .filter(ours -> ours.vote().statement().conflictsWith(vote))
                .ifPresent(ours -> network.send(peer, new Cast(ours.vote())));
    }

    /**
     * Sends the next leader the certificate that opens its view. Byzantine voters may have withheld their votes from
     * that leader, whose deadline starts now.
     */
    public void showLeader(ViewState next, VoteCertificate opening) {
        if (!next.leader.equals(self)) {
            network.send(next.leader, new Certified(opening));
        }
    }

    /** Sends every peer the highest finalization, and the certificate that opened the current view. */
    public void showHighestCertificates() {
        tree.certificates().highest().forEach(certificate -> network.sendToAll(peers, new Certified(certificate)));
    }

    /** This node's own collector gets the votes again too, since a restart loses them and it may need every one. */
    public void resendToAll() {
        for (OrderingMessage message : currentMessages()) {
            network.sendToAll(peers, message);
            if (!(message instanceof Certified)) {
                network.send(self, message);
            }
        }
    }

    /** A block is large, so it goes again only if it went whole, and only to the peers that have not voted in its view. */
    public void repeatVotesFrom(long fromView, BiPredicate<NodeId, Long> hasVotedIn) {
        for (Signed<Vote> vote : voteSigner.storedFrom(fromView)) {
            OrderingMessage message = messageFor(vote);
            long view = vote.statement().view();
            boolean isCoded = activeViews.isCoded(view, vote.statement().block());
            for (NodeId peer : peers) {
                boolean isNeeded = message instanceof Proposed && !isCoded && !hasVotedIn.test(peer, view);
                network.send(peer, isNeeded ? message : new Cast(vote));
            }
        }
    }

    public void resendTo(NodeId peer) {
        currentMessages().forEach(message -> network.send(peer, message));
    }

    /** Returns the certificates that opened the current view, and this node's recent votes. */
    private List<OrderingMessage> currentMessages() {
        CertificateStore certificates = tree.certificates();
        long fromView = Math.max(certificates.finalizedView() + 1, certificates.currentView() - RESENT_VIEWS);
        return Stream.concat(
                        certificates.highest().stream().map(Certified::new),
                        voteSigner.storedFrom(fromView).stream().map(this::messageFor))
                .toList();
    }

    /** A leader's vote to notarize travels with its block. What an opening block needs beside it does not outlast a restart. */
    private OrderingMessage messageFor(Signed<Vote> signed) {
        Vote vote = signed.statement();
        ViewState led = vote.choice() != Choice.NOTARIZE
                ? null
                : activeViews
                        .near(vote.view())
                        .filter(viewState -> viewState.leader.equals(self))
                        .orElse(null);
        if (led == null) {
            return new Cast(signed);
        }
        if (led.ownOpening != null) {
            return led.ownOpening.apply(signed);
        }
        Block block = tree.pending().get(vote.view(), vote.block());
        return block == null || block.header().isOpening() ? new Cast(signed) : new Proposal(block, signed);
    }
}
