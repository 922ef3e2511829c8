package granary.ordering;

import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where a vote goes. While all is well it goes to one <b>collector</b>, the leader of its view, which sends everybody
 * the certificate. If that does not come soon, the vote goes to all after all. So a collector can delay a vote, by a
 * bounded time, and nothing else: to Simplex it is a slow link.
 */
final class Routes {
    private final Host host;
    private final Alarm alarm;
    private final Certificates certificates;
    private final Rounds rounds;
    private final Timeouts timeouts;
    private final NodeId self;
    private final int faults;

    /** The votes that were left with a collector and have no certificate yet, and when each is to go to all. */
    private final Map<Signed<Vote>, Long> entrusted = new LinkedHashMap<>();

    private long lastVotedView;
    private long lastHeardByAllView;
    private long lastNullifiedView;
    private long distrustThroughView;

    Routes(Identity identity, Host host, Alarm alarm, Certificates certificates, Rounds rounds, Timeouts timeouts) {
        this.host = host;
        this.alarm = alarm;
        this.certificates = certificates;
        this.rounds = rounds;
        this.timeouts = timeouts;
        self = identity.self();
        faults = identity.genesis().ordering().faults();
    }

    /** Chooses for a vote that is about to leave, and remembers. Without a collector it is to go to all. */
    Optional<NodeId> entrust(Signed<Vote> signed, boolean proposes) {
        Vote vote = signed.statement();
        Optional<NodeId> collector = collectorOf(vote)
                .filter(node -> node.equals(self) || host.network().isConnected(node))
                .filter(_ -> !proposes && vote.view() > distrustThroughView && !mayLookAbsentIn(vote.view()));
        lastVotedView = Math.max(lastVotedView, vote.view());
        if (collector.isPresent()) {
            long dueMillis = alarm.nowMillis() + timeouts.collectorMillis();
            entrusted.put(signed, dueMillis);
            alarm.wakeBy(dueMillis);
        } else {
            lastHeardByAllView = Math.max(lastHeardByAllView, vote.view());
        }
        return collector;
    }

    /** The votes whose collector is out of time. Each is returned once. */
    List<Signed<Vote>> takeOverdue() {
        entrusted.keySet().removeIf(vote -> !certificates.lacks(vote.statement()));
        var overdue = new ArrayList<Signed<Vote>>();
        entrusted.forEach((vote, dueMillis) -> {
            if (alarm.hasCome(dueMillis)) {
                overdue.add(vote);
            }
        });
        for (Signed<Vote> vote : overdue) {
            entrusted.put(vote, Round.NEVER);
            host.monitor().count("collectors.late", 1);
        }
        return overdue;
    }

    boolean collects(NodeId node, Vote vote) {
        return collectorOf(vote).filter(node::equals).isPresent();
    }

    /**
     * A late certificate that comes from the collector only shows that the voters were slow. From anywhere else it shows
     * that the collector failed. The next f may be its accomplices, so they are passed over, and a run costs one wait.
     */
    void onCertificate(Vote vote, boolean fromCollector) {
        if (vote.choice() == Choice.NULLIFY) {
            lastNullifiedView = Math.max(lastNullifiedView, vote.view());
        } else if (!fromCollector
                && entrusted.keySet().stream().map(Signed::statement).anyMatch(vote::equals)) {
            distrustThroughView = vote.view() + faults;
            host.monitor().count("collectors.failed", 1);
        }
    }

    /** Votes to nullify have none: it is the leader that has failed. */
    private Optional<NodeId> collectorOf(Vote vote) {
        return vote.choice() == Choice.NULLIFY
                ? Optional.empty()
                : rounds.near(vote.view()).map(round -> round.leader);
    }

    /** Peers skip the turn of a node that was silent in a nullified view, until they hear from it: see {@link Attendance}. */
    private boolean mayLookAbsentIn(long view) {
        return lastHeardByAllView < lastNullifiedView || lastVotedView < view - 1;
    }
}
