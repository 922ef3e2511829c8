package granary.ordering.consensus;

import granary.ordering.chain.Ancestry;
import granary.ordering.proposal.ProposalSchedule;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewDeadline;
import granary.ordering.view.ViewState;
import granary.ordering.vote.VoteCollector;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * Decides when to give up on a view: at its deadline, or at once if the leader is absent, has voted to nullify, or is
 * proven faulty. It keeps no reputation score, because a Byzantine leader could stay just inside any threshold. Every
 * decision is local, and none can harm safety.
 */
final class LeaderFailureDetector {
    private final NodeId self;
    private final Host host;
    private final DeadlineTimer timer;
    private final ProposalSchedule schedule;
    private final ViewDeadline deadline;
    private final VoterActivity voterActivity;
    private final VoteCollector voteCollector;
    private final TurnHistory turns;

    LeaderFailureDetector(
            NodeIdentity identity,
            Host host,
            DeadlineTimer timer,
            ProposalSchedule schedule,
            ViewDeadline deadline,
            VoterActivity voterActivity,
            VoteCollector voteCollector) {
        self = identity.self();
        turns = new TurnHistory(identity.epoch().ordering(), host.monitor());
        this.host = host;
        this.timer = timer;
        this.schedule = schedule;
        this.deadline = deadline;
        this.voterActivity = voterActivity;
        this.voteCollector = voteCollector;
    }

    /** @param waitsLonger is asked once the deadline has passed */
    boolean givesUpOn(ViewState viewState, Ancestry tip, BooleanSupplier waitsLonger) {
        viewState.watchedMillis = Math.min(viewState.watchedMillis, timer.nowMillis());
        viewState.expectedMillis = Math.max(viewState.watchedMillis, schedule.dueFromPeer(tip));
        viewState.dueMillis =
                Math.max(viewState.watchedMillis, Math.min(viewState.expectedMillis, viewState.proposedMillis));
        if (skips(viewState)
                || voteCollector.hasNullified(viewState.leader, viewState.view)
                || (viewState.proposal == null && isAbsent(viewState.leader))) {
            host.monitor().count("views.cut_short", 1);
            return true;
        }
        boolean late = timer.hasCome(viewState.dueMillis + deadline.millis()) && !waitsLonger.getAsBoolean();
        if (late) {
            host.monitor().count("views.timed_out", 1);
        }
        return late;
    }

    /**
     * Whether this node refuses to notarize the view's proposal, because it is invalid or its leader has equivocated.
     * An equivocator could get one of two blocks notarized, and the nodes that were sent the other would stall to fetch
     * it.
     */
    boolean skips(ViewState viewState) {
        return viewState.proposalIsBad || voteCollector.hasEquivocatedLately(viewState.leader);
    }

    /** Returns the wait before a vote is resent: half the deadline, which leaves the resent vote the other half. */
    long timeoutMillis() {
        return deadline.millis() / 2;
    }

    boolean hasVotedIn(NodeId node, long view) {
        return voterActivity.lastViewOf(node) >= view;
    }

    /** Whether every honest orderer gets this view's finalization without being shown it. */
    boolean isFinalForAll(long view) {
        return view == 0 || voteCollector.hasAllFinalized(view);
    }

    /** Has the links timed once a view has outlasted both its deadline and the votes to nullify it. */
    void watch(ViewState viewState) {
        if (viewState.dueMillis != ViewState.NEVER
                && timer.hasCome(viewState.dueMillis + deadline.longestTurnMillis())) {
            deadline.onOverdueTurn();
        }
    }

    /** Returns whether the deadline has changed. */
    boolean onEcho(NodeId peer, Echo echo) {
        boolean changed = deadline.onEcho(peer, echo);
        if (changed) {
            host.monitor().gauge("view_deadline_millis", deadline.millis());
        }
        return changed;
    }

    /** Adapts the deadline when the view gets its first certificate. */
    void onEnded(ViewState viewState, Vote certified) {
        // A leader with no link is down, which costs no wait and is reported in other ways.
        turns.onTurn(
                viewState.leader,
                certified.choice() == Vote.Choice.NULLIFY
                        && (viewState.leader.equals(self) || host.network().isConnected(viewState.leader)));
        if (viewState.dueMillis != ViewState.NEVER) {
            deadline.onTurn(
                    viewState,
                    Math.max(0, timer.nowMillis() - viewState.dueMillis),
                    certified.choice() != Vote.Choice.NULLIFY);
            host.monitor().gauge("view_deadline_millis", deadline.millis());
        }
    }

    /** Adapts the deadline when a view that had been nullified is notarized after all. */
    void onNotarizedLate(ViewState viewState) {
        if (viewState.dueMillis != ViewState.NEVER) {
            deadline.onLateNotarization(viewState.leader, Math.max(0, timer.nowMillis() - viewState.dueMillis));
            host.monitor().gauge("view_deadline_millis", deadline.millis());
        }
    }

    /** Whether the peer has no link, or has not voted since it started again. */
    boolean isDown(NodeId node) {
        return !node.equals(self) && (!host.network().isConnected(node) || voterActivity.isStarting(node));
    }

    /** Absence is timed from a leader's first missed view, so in a run of dead leaders only the first two cost time. */
    private boolean isAbsent(NodeId leader) {
        if (leader.equals(self)) {
            return false;
        }
        OptionalLong since = voterActivity.absentSince(leader);
        return isDown(leader) || (since.isPresent() && timer.hasCome(since.getAsLong() + deadline.millis()));
    }
}
