package granary.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Proposal;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What this node has seen of one view. None of it bears on safety, so none of it is on disk. Times are steady. */
final class Round {
    static final long NEVER = Long.MAX_VALUE;

    final long view;
    final NodeId leader;

    /** The leader's first proposal, which is the only one that may get this node's vote. */
    @Nullable
    Proposal proposal;

    long proposedMillis = NEVER;

    /** Those of the proposal's availability certificates that had to be checked for it, and passed. */
    final Set<AvailabilityCertificate> checked = new HashSet<>();

    boolean proposalIsBad;

    /** When this node began to wait for the leader, and when it expected the proposal. */
    long watchedMillis = NEVER;

    long dueMillis = NEVER;

    /** Whether a batch was waiting here before the proposal came. */
    boolean batchWaited;

    /** When the leader was shown what is waiting, and what that was. */
    long forwardedMillis = NEVER;

    List<AvailabilityCertificate> forwarded = List.of();

    /** A view counts for or against its leader only once. */
    boolean judged;

    /** Whether this node gave up before the leader had had its full time. */
    boolean cutShort;

    /** When this node's latest vote in the view is to be repeated, and when everything is. */
    long repeatMillis = NEVER;

    long resendMillis = NEVER;

    /** Peers whose votes say that they have left this view. */
    final Set<NodeId> peersAhead = new LinkedHashSet<>();

    Round(long view, NodeId leader) {
        this.view = view;
        this.leader = leader;
    }
}
