package granary.ordering.vote;

import granary.ordering.chain.BlockTree;
import granary.ordering.view.ActiveViews;
import granary.ordering.view.ViewDeadline;
import granary.ordering.view.ViewState;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.dispersal.ProposalCode;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Sends a large block as erasure-coded pieces, one to each orderer, which passes it on to the others. Losses narrow a TCP
 * window to what the link usually carries, so a whole block would take many round trips, where pieces take two message
 * delays. A voter passes on its piece of a block that came whole too, so a leader cannot get a large block notarized and
 * keep it from the others. See journal/coded-proposals.md.
 */
public final class CodedProposals {
    /** A larger block is sent in pieces. This is about twice a calm ledger's block. */
    private static final int MAX_WHOLE_BYTES = 8 << 10;

    private final NodeIdentity identity;
    private final NodeId self;
    private final Host host;
    private final ActiveViews views;
    private final ViewDeadline deadline;
    private final CollectedVotes collected;
    private final BiConsumer<NodeId, Proposal> rebuilt;
    private final Runnable changed;
    private final BlockTree tree;
    private final ProposalCode code;
    private final boolean isActive;

    public CodedProposals(
            NodeIdentity identity,
            Host host,
            BlockTree tree,
            ActiveViews views,
            ViewDeadline deadline,
            CollectedVotes collected,
            BiConsumer<NodeId, Proposal> rebuilt,
            Runnable changed) {
        this.identity = identity;
        self = identity.self();
        this.host = host;
        this.views = views;
        this.deadline = deadline;
        this.collected = collected;
        this.rebuilt = rebuilt;
        this.changed = changed;
        this.tree = tree;
        Epoch epoch = identity.epoch();
        code = new ProposalCode(epoch);
        isActive = ProposalCode.isUsedIn(epoch);
    }

    /** Sends this leader's proposal in pieces if that pays, and returns whether it did. */
    boolean propose(ViewState viewState, OrderingMessage message) {
        if (!(message instanceof Proposal proposal && isWorthCoding(proposal))) {
            return false;
        }
        List<ProposalPiece> pieces = code.cut(proposal);
        othersThan(self).forEach(peer -> host.network().send(peer, pieces.get(peer.index())));
        viewState.codedBlock = proposal.block().digest();
        host.monitor().count("proposals.coded", 1);
        return true;
    }

    void onVoted(ViewState viewState, Hash block) {
        if (viewState.proposal instanceof Proposal proposal
                && proposal.block().digest().equals(block)
                && isLarge(proposal)) {
            viewState.largeVotedFor = proposal;
            relayIfVoted(viewState);
        }
    }

    /**
     * Passes on this voter's piece of the block for which it has voted, unless the leader sent it that very piece. A voter
     * that would not code does so too once another has, since every honest voter's piece may be needed.
     */
    private void relayIfVoted(ViewState viewState) {
        Proposal proposal = viewState.largeVotedFor;
        if (proposal != null && viewState.codedBlock == null && (viewState.hasSeenPiece || isWorthCoding(proposal))) {
            ProposalPiece own = code.cut(proposal).get(self.index());
            if (viewState.relayedPiece == null || !own.isCutLike(viewState.relayedPiece)) {
                relay(viewState, own);
            }
            viewState.codedBlock = proposal.block().digest();
        }
    }

    /**
     * Passes on this voter's piece of a late block of any size, unless it has done so. Returns false if this ledger's blocks do not
     * travel in pieces.
     */
    public boolean passOn(ViewState viewState) {
        if (!isActive || !(viewState.proposal instanceof Proposal proposal)) {
            return false;
        }
        if (viewState.codedBlock == null && !viewState.leader.equals(self)) {
            relay(viewState, code.cut(proposal).get(self.index()));
        }
        return true;
    }

    /** A piece counts only from the orderer that it belongs to, or from the leader if it is this node's own. */
    public void onPiece(NodeId sender, ProposalPiece piece) {
        ViewState viewState = views.near(piece.view()).orElse(null);
        boolean isOwn = piece.orderer() == self.index();
        if (viewState == null
                || viewState.leader.equals(self)
                || (isOwn && (viewState.relayedPiece != null || !sender.equals(viewState.leader)))) {
            return;
        }
        if (!isActive || !(isOwn || piece.orderer() == sender.index()) || !code.isWellFormed(piece)) {
            host.monitor().blame(sender, Fault.BAD_PIECE);
            return;
        }
        if (isOwn) {
            relay(viewState, piece);
        }
        viewState.hasSeenPiece = true;
        relayIfVoted(viewState);
        code.forgetBelow(views.current().view - ActiveViews.WINDOW_VIEWS);
        List<Proposal> candidates = code.add(piece);
        if (!candidates.isEmpty() && viewState.view > tree.chain().head().view()) {
            // The block may be notarized whatever its leader has told this node. Honest pieces allow only a few in a
            // view.
            tree.pending().hold(candidates.getFirst().block());
            candidates.stream()
                    .filter(proposal -> isSignedByLeader(viewState, proposal))
                    .findFirst()
                    .ifPresentOrElse(proposal -> rebuilt.accept(viewState.leader, proposal), changed);
        }
    }

    /** Others passed the pieces on, so nothing else may count against the leader. */
    private boolean isSignedByLeader(ViewState viewState, Proposal proposal) {
        return proposal.vote().signer() == viewState.leader.index()
                && proposal.vote()
                        .statement()
                        .equals(Vote.toNotarize(viewState.view, proposal.block().digest()))
                && identity.verifier().ordering().vote(proposal.vote()).holds();
    }

    private void relay(ViewState viewState, ProposalPiece own) {
        viewState.relayedPiece = own;
        host.network().sendToAll(othersThan(viewState.leader), own);
    }

    private boolean isLarge(Proposal proposal) {
        return isActive && proposal.block().bytes() > MAX_WHOLE_BYTES;
    }

    private boolean isWorthCoding(Proposal proposal) {
        return isLarge(proposal) && !collected.prefersFewMessages(proposal.view()) && !deadline.wereAllTurnsQuick();
    }

    private List<NodeId> othersThan(NodeId leader) {
        return identity.epoch().ordering().nodesExcept(leader).stream()
                .filter(peer -> !peer.equals(self))
                .toList();
    }
}
