package granary.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import java.util.List;
import java.util.OptionalLong;

/** Decides when to give up on a view. Every such decision is local, and none can harm safety. */
final class LeaderWatch {
    private static final int MAX_FORWARDED = 8;

    private final NodeId self;
    private final Committee orderers;
    private final Host host;
    private final Alarm alarm;
    private final Pace pace;
    private final Timeouts timeouts;
    private final Attendance attendance;
    private final Tally tally;
    private final Suspects suspects;
    private final Newcomers newcomers;

    LeaderWatch(
            Identity identity,
            Host host,
            Alarm alarm,
            Pace pace,
            Timeouts timeouts,
            Attendance attendance,
            Tally tally) {
        this.self = identity.self();
        this.host = host;
        this.alarm = alarm;
        this.pace = pace;
        this.timeouts = timeouts;
        this.attendance = attendance;
        this.tally = tally;
        orderers = identity.genesis().ordering();
        suspects = new Suspects(orderers);
        newcomers = new Newcomers(orderers, self, host);
    }

    boolean givesUpOn(Round round, Ancestry tip) {
        if (round.watchedMillis == Round.NEVER) {
            round.watchedMillis = alarm.nowMillis();
            round.dueMillis = round.watchedMillis;
        }
        if (shuns(round)) {
            onOffence(round);
            return true;
        }
        return tally.hasNullified(round.leader, round.view) ? cutShort(round) : isOutOfTime(round, tip);
    }

    /**
     * Whether to give the view no vote but to nullify it. An equivocator could get one of two blocks notarized, and those
     * who were sent the other would have to fetch it before they could go on.
     */
    boolean shuns(Round round) {
        return round.proposalIsBad || tally.hasEquivocatedLately(round.leader);
    }

    private boolean isOutOfTime(Round round, Ancestry tip) {
        if (round.proposal == null) {
            round.dueMillis = Math.max(round.watchedMillis, pace.dueFromPeer(tip));
            round.batchWaited = round.batchWaited
                    || (tip instanceof Ancestry.Known known
                            && pace.owedSince(known).isPresent());
            if (isAbsent(round.leader) || newcomers.sitsOut(round.leader)) {
                return cutShort(round);
            }
        }
        boolean suspect = isSuspect(round.leader);
        boolean hurried = suspect || timeouts.isInRunOfFailures();
        boolean expired = round.proposal == null
                ? proposalIsOverdue(round, tip, hurried ? timeouts.shortMillis() : timeouts.fullMillis())
                : notarizationIsOverdue(round, hurried ? 2 * timeouts.shortMillis() : timeouts.fullMillis());
        if (!expired) {
            return false;
        }
        if (!suspect) {
            timeouts.onFailure(round.view);
        }
        if (hurried) {
            return cutShort(round);
        }
        host.monitor().count("views.timed_out", 1);
        onOffence(round);
        return true;
    }

    /** The absent use up places among the f faults. With f absent, suspecting anybody else could only lose views. */
    private boolean isSuspect(NodeId leader) {
        return suspects.isAmongWorst(leader, orderers.faults())
                && suspects.isAmongWorst(
                        leader,
                        orderers.faults()
                                - (int) orderers.nodes().stream()
                                        .filter(this::isAbsent)
                                        .count());
    }

    void onFinalization() {
        timeouts.onFinalization();
        newcomers.onFinalization();
    }

    void onStarting(NodeId peer) {
        newcomers.onStarting(peer);
    }

    private void onOffence(Round round) {
        if (!round.judged && !round.leader.equals(self)) {
            round.judged = true;
            suspects.onOffence(round.leader);
            host.monitor().gauge("suspects", suspects.count());
        }
    }

    void onNotarized(Round round, Hash block) {
        pace.onNotarized(round);
        timeouts.onNotarization();
        Proposal proposal = round.proposal;
        if (proposal == null
                || !proposal.vote().statement().block().equals(block)
                || round.watchedMillis == Round.NEVER) {
            return;
        }
        timeouts.measure(alarm.nowMillis() - Math.max(round.proposedMillis, round.watchedMillis));
        long lateMillis = round.proposedMillis - round.dueMillis;
        report(round, proposal.block(), lateMillis);
        if (censors(round, proposal.block())) {
            onOffence(round);
        } else if (lateMillis <= timeouts.shortMillis() && !round.judged) {
            round.judged = true;
            suspects.onTimelyTurn(round.leader);
            host.monitor().gauge("suspects", suspects.count());
        } else if (lateMillis > timeouts.dawdleMillis() && !round.cutShort) {
            onOffence(round);
        }
    }

    /** An unlucky leader does these now and then, so they are for the operator to weigh, and decide nothing. */
    private void report(Round round, Block block, long lateMillis) {
        if (round.batchWaited && block.certificates().isEmpty()) {
            host.monitor().count("views.left_out", 1);
        }
        if (lateMillis > timeouts.dawdleMillis()) {
            host.monitor().count("views.late", 1);
        }
    }

    /** A leader that was not given its full time has done nothing wrong, or suspicion would feed itself. */
    private boolean cutShort(Round round) {
        host.monitor().count("views.cut_short", 1);
        round.cutShort = true;
        return true;
    }

    /** The wait runs from when it first missed a view, so that in a run of dead leaders only the first costs time. */
    private boolean isAbsent(NodeId leader) {
        if (leader.equals(self)) {
            return false;
        }
        OptionalLong since = attendance.absentSince(leader);
        return !host.network().isConnected(leader)
                || (since.isPresent() && alarm.hasCome(since.getAsLong() + timeouts.shortMillis()));
    }

    /** The leader may never have seen what we are waiting for. It is shown that, and then has half its time again. */
    private boolean proposalIsOverdue(Round round, Ancestry tip, long patienceMillis) {
        if (round.forwardedMillis == Round.NEVER) {
            long forwardMillis = round.dueMillis + patienceMillis / 2;
            OptionalLong owedSince = tip instanceof Ancestry.Known known ? pace.owedSince(known) : OptionalLong.empty();
            if (owedSince.isPresent()) {
                forwardMillis = Math.min(forwardMillis, owedSince.getAsLong() + timeouts.fullMillis());
            }
            if (!alarm.hasCome(forwardMillis)) {
                return false;
            }
            round.forwardedMillis = alarm.nowMillis();
            if (owedSince.isPresent() && tip instanceof Ancestry.Known known) {
                forward(round, known);
            }
        }
        return alarm.hasCome(Math.max(round.dueMillis + patienceMillis, round.forwardedMillis + patienceMillis / 2));
    }

    private boolean notarizationIsOverdue(Round round, long patienceMillis) {
        return alarm.hasCome(Math.max(round.proposedMillis, round.watchedMillis) + patienceMillis);
    }

    private void forward(Round round, Ancestry.Known tip) {
        if (!round.leader.equals(self)) {
            round.forwarded = pace.nextBlock(tip, round.view).certificates().stream()
                    .limit(MAX_FORWARDED)
                    .toList();
            round.forwarded.forEach(certificate -> host.network().send(round.leader, new Available(certificate)));
        }
    }

    /** Whether a block with room to spare leaves out what we had sent to its leader in good time. */
    private boolean censors(Round round, Block block) {
        if (round.forwarded.isEmpty() || round.proposedMillis - round.forwardedMillis < timeouts.shortMillis() / 2) {
            return false;
        }
        List<BatchHeader> named = block.certificates().stream()
                .map(AvailabilityCertificate::header)
                .toList();
        long roomBytes = Block.MAX_NAMED_BYTES
                - named.stream().mapToLong(BatchHeader::length).sum();
        return named.size() < Block.MAX_CERTIFICATES
                && round.forwarded.stream()
                        .map(AvailabilityCertificate::header)
                        .anyMatch(header -> header.length() <= roomBytes && !named.contains(header));
    }
}
