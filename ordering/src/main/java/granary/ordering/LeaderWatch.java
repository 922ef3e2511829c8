package granary.ordering;

import granary.protocol.chain.Vote;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Host;
import java.util.OptionalLong;

/**
 * Decides when to give up on a view: at its one deadline, or at once if the leader is absent, has given up itself, or is
 * proven faulty. It keeps no opinion of a leader beyond that, since a liar could stay just inside any. Every such decision is
 * local, and none can harm safety.
 */
final class LeaderWatch {
    private final NodeId self;
    private final Host host;
    private final Alarm alarm;
    private final Pace pace;
    private final ViewDeadline deadline;
    private final Attendance attendance;
    private final Tally tally;

    LeaderWatch(
            NodeId self, Host host, Alarm alarm, Pace pace, ViewDeadline deadline, Attendance attendance, Tally tally) {
        this.self = self;
        this.host = host;
        this.alarm = alarm;
        this.pace = pace;
        this.deadline = deadline;
        this.attendance = attendance;
        this.tally = tally;
    }

    boolean givesUpOn(Round round, Ancestry tip) {
        round.watchedMillis = Math.min(round.watchedMillis, alarm.nowMillis());
        round.expectedMillis = Math.max(round.watchedMillis, pace.dueFromPeer(tip));
        round.dueMillis = Math.max(round.watchedMillis, Math.min(round.expectedMillis, round.proposedMillis));
        if (shuns(round)
                || tally.hasNullified(round.leader, round.view)
                || (round.proposal == null && isAbsent(round.leader))) {
            host.monitor().count("views.cut_short", 1);
            return true;
        }
        boolean late = alarm.hasCome(round.dueMillis + deadline.millis());
        if (late) {
            host.monitor().count("views.timed_out", 1);
        }
        return late;
    }

    /**
     * Whether to give the view no vote but to nullify it. An equivocator could get one of two blocks notarized, and those
     * who were sent the other would have to fetch it before they could go on.
     */
    boolean shuns(Round round) {
        return round.proposalIsBad || tally.hasEquivocatedLately(round.leader);
    }

    /** Half the deadline, which leaves a vote that is sent again the other half. */
    long patienceMillis() {
        return deadline.millis() / 2;
    }

    boolean hasVotedIn(NodeId node, long view) {
        return attendance.lastViewOf(node) >= view;
    }

    /** The view has its first certificate. */
    void onEnded(Round round, Vote certified) {
        if (round.dueMillis != Round.NEVER) {
            deadline.onTurn(
                    round.leader,
                    Math.max(0, alarm.nowMillis() - round.dueMillis),
                    certified.choice() != Vote.Choice.NULLIFY);
            host.monitor().gauge("view_deadline_millis", deadline.millis());
        }
    }

    /** The wait runs from when it first missed a view, so in a run of dead leaders only the first two cost time. */
    private boolean isAbsent(NodeId leader) {
        if (leader.equals(self)) {
            return false;
        }
        OptionalLong since = attendance.absentSince(leader);
        return !host.network().isConnected(leader)
                || (since.isPresent() && alarm.hasCome(since.getAsLong() + deadline.millis()));
    }
}
