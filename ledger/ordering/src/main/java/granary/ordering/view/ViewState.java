package granary.ordering.view;

import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.protocol.message.OrderingMessage.Proposed;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The in-memory state of one view. None of it bears on safety, so none is on disk. Times are by the steady clock. */
public final class ViewState {
    public static final long NEVER = Long.MAX_VALUE;

    public final long view;
    public final NodeId leader;

    /** The leader's first proposal, which is the only one that may get this node's vote. */
    public @Nullable Proposed proposal;

    /** Makes the proposal from this node's vote, if it leads the view and has chosen an opening block. */
    public @Nullable Function<Signed<Vote>, Proposed> ownOpening;

    /** This node's piece of a large proposal, once it has passed that on. */
    public @Nullable ProposalPiece relayedPiece;

    /** The proposal for which this node has voted, if it is large enough to travel in pieces. */
    public @Nullable Proposal largeVotedFor;

    public boolean hasSeenPiece;

    /** The block that this node has helped to send in pieces. Every peer gets it if it is notarized. */
    public @Nullable Hash codedBlock;

    public long proposedMillis = NEVER;

    /** Whether the proposal's availability certificate has been checked, and holds. */
    public boolean certified;

    public boolean proposalIsBad;

    /** When this node began to wait for the leader. The block is expected no earlier than that. */
    public long watchedMillis = NEVER;

    public long expectedMillis = NEVER;

    /** When the leader's deadline began to run: when the block was expected, or came if that was earlier. */
    public long dueMillis = NEVER;

    /** Until when this node waits beyond the deadline, for a block for which it has voted. */
    public long graceEndMillis = NEVER;

    /** When this node is to send its latest vote a second time, unless the view has ended. */
    public long earlyVoteResendMillis = NEVER;

    /** Whether the view has been late or has failed, so that its leader no longer collects the votes. */
    public boolean votesGoToAll;

    /** When this node is next to resend its votes and certificates, if the view is still stuck. */
    public long stuckViewResendMillis = NEVER;

    /** Whether this node, as the leader, has shown its peers why it has no block for them yet. */
    public boolean waitExplained;

    /** Peers whose votes say that they have left this view. */
    public final Set<NodeId> peersAhead = new LinkedHashSet<>();

    /** Peers that proposed in another's place. One of them may know of a final block that changes the leader. */
    public final Set<NodeId> rivalProposers = new LinkedHashSet<>();

    ViewState(long view, NodeId leader) {
        this.view = view;
        this.leader = leader;
    }
}
