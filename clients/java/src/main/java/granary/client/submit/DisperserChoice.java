package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.client.submit.Penalty.Cause;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.port.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the shared disperser for new parcels: the one that is advised at a light load, the member's own, or the next in the charter's order that has not lately
 * been silent, refused a parcel or failed one. When two fail in a row, the fault may be in them all. The shortcut is then
 * <b>closed</b> for a pause, and new parcels go straight to the member's own lane.
 */
final class DisperserChoice {
    /** The shortcut's first pause, in receipt deadlines. A disperser that answers late is passed over for as long, and one that refuses for twice as long. */
    private static final int LEAST_DEADLINES = 2;

    /** While the own lane is no quicker, a disperser is allowed at most this many receipt deadlines more than usual. */
    private static final int MOST_GRACE_DEADLINES = 4;

    /** A member stays with a disperser that fails at most one parcel for every so many that it delivers. Any ledger has slow moments. */
    private static final int DELIVERIES_PER_FAILURE = 10;

    /** Past deliveries excuse at most this many failures. */
    private static final int MOST_EXCUSED = 60;

    /** One shared disperser, as this client knows it. */
    static final class Candidate {
        final NodeId node;

        /** How many more parcels it has been handed than it has answered for. */
        long unanswered;

        /** What it last said of its lane. */
        boolean backlogged;

        long heardMillis = LedgerClock.NEVER;

        /** When the last of a parcel that relied on it was saved. */
        long deliveredMillis = LedgerClock.NEVER;

        /** When it was handed the first of the parcels that it has failed since then. */
        private long failingSinceMillis = Long.MAX_VALUE;

        private final Penalty avoided;

        /** When it last failed a parcel, even if that was excused. */
        private long missedMillis = LedgerClock.NEVER;

        private long restsUntilMillis = LedgerClock.NEVER;
        private boolean silent;

        Candidate(NodeId node, long leastMillis) {
            avoided = new Penalty(leastMillis);
            this.node = node;
        }
    }

    private final int member;
    private final Network network;
    private final List<NodeId> dispersers;
    private final PeerHealth peerHealth;
    private final List<Candidate> candidates;
    private final long deadlineMillis;
    private final long leastMillis;
    private final Penalty closed;
    private long failedMillis = LedgerClock.NEVER;

    /** The recent deliveries that have not yet excused a failure. */
    private int deliveries;

    private boolean isDoubtful;

    private Optional<Candidate> onTrial = Optional.empty();
    private int advisedLanes;
    private long advisedMillis = LedgerClock.NEVER;

    /** The disperser that is tried first while the load is light. */
    private Optional<Candidate> advised = Optional.empty();

    private long graceMillis;
    private long savedLateMillis = LedgerClock.NEVER;
    private long gracedMillis = LedgerClock.NEVER;

    /** Whether the own lane has yet to show, since the shortcut was closed, that it does better or no better. */
    private boolean ownLaneOnProbation;

    DisperserChoice(Epoch epoch, int member, PeerHealth peerHealth, Network network) {
        this.member = member;
        this.network = network;
        dispersers = epoch.dispersers();
        this.peerHealth = peerHealth;
        deadlineMillis = epoch.timing().receiptDeadlineMillis();
        leastMillis = LEAST_DEADLINES * deadlineMillis;
        closed = new Penalty(leastMillis);
        candidates = epoch.disperserOf(member).stream()
                .flatMap(own -> inTurnFrom(own, epoch).stream())
                .map(node -> new Candidate(node, 2 * leastMillis))
                .toList();
    }

    /** Before version 3 a disperser serves only its own members. */
    private static List<NodeId> inTurnFrom(NodeId own, Epoch epoch) {
        var all = new ArrayList<>(epoch.version() < ProtocolVersions.THIRD ? List.of(own) : epoch.dispersers());
        Collections.rotate(all, -all.indexOf(own));
        return all;
    }

    Optional<Candidate> find(NodeId node) {
        return candidates.stream().filter(each -> each.node.equals(node)).findFirst();
    }

    /** Returns the disperser for a new parcel, or for one that the given disperser has not taken. */
    Optional<Candidate> choose(@Nullable Candidate except, long nowMillis) {
        return nowMillis < closed.untilMillis()
                ? Optional.empty()
                : Stream.concat(advised.filter(each -> network.isConnected(each.node)).stream(), candidates.stream())
                        .filter(each -> !each.equals(except) && nowMillis >= each.restsUntilMillis)
                        .filter(each -> peerHealth.isUsable(each.node))
                        .min(Comparator.comparingLong(each -> Math.max(each.avoided.untilMillis(), nowMillis)));
    }

    /** Returns a disperser for a parcel that the own lane cannot take, even while the shortcut is closed. */
    Optional<Candidate> lastResort() {
        return candidates.stream()
                .filter(each -> peerHealth.isUsable(each.node))
                .min(Comparator.comparingLong(each -> Math.max(each.missedMillis, each.restsUntilMillis)));
    }

    /** While fewer lanes suffice, the members share the first few dispersers. Those learn of a rise at different times, so the highest advice lasts a while. */
    void onAdvice(int lanes, long nowMillis) {
        int count = lanes == 0 ? dispersers.size() : Math.min(lanes, dispersers.size());
        if (count >= advisedLanes || nowMillis - advisedMillis >= 2 * leastMillis) {
            advisedLanes = count;
            advisedMillis = nowMillis;
            advised = count == dispersers.size() ? Optional.empty() : find(dispersers.get(member % count));
        }
    }

    void onSilence(Candidate disperser, long nowMillis) {
        disperser.silent = true;
        disperser.restsUntilMillis = nowMillis + Penalty.LONGEST_MILLIS;
    }

    /** A disperser that was only paused answers at last, and one that was restarted connects again. */
    void onSignOfLife(Candidate disperser, long nowMillis) {
        if (disperser.silent) {
            disperser.silent = false;
            disperser.restsUntilMillis = nowMillis + leastMillis;
        }
    }

    void onRefusal(Candidate disperser, long nowMillis) {
        disperser.restsUntilMillis = nowMillis + 2 * leastMillis;
    }

    /**
     * The disperser has not got a parcel ordered in time. Parcels that it was handed before its last failure tell nothing new.
     */
    void onFailure(Candidate disperser, long handedMillis, Cause cause, boolean strained, long nowMillis) {
        if (handedMillis < disperser.avoided.sinceMillis()) {
            return;
        }
        disperser.missedMillis = nowMillis;
        disperser.failingSinceMillis = Math.min(disperser.failingSinceMillis, handedMillis);
        // On a ledger in good order only a straggler is excused. Trouble can hold up all the parcels of a few ticks.
        long failingMillis = cause == Cause.DISPERSER
                ? nowMillis - disperser.deliveredMillis
                : handedMillis - disperser.failingSinceMillis;
        boolean isBrief = cause == Cause.CROWDED_MACHINE || failingMillis < deadlineMillis / 2;
        if (isBrief && deliveries >= DELIVERIES_PER_FAILURE && cause != Cause.FULL_LINK) {
            deliveries -= DELIVERIES_PER_FAILURE;
            return;
        }
        deliveries = 0;
        isDoubtful = !strained && (cause == Cause.DISPERSER || cause == Cause.TROUBLED_LEDGER);
        disperser.avoided.impose(cause, nowMillis);
        boolean again = nowMillis - failedMillis < Penalty.LONGEST_MILLIS || closed.isRecent(nowMillis);
        failedMillis = nowMillis;
        if (handedMillis >= closed.sinceMillis() && (again || cause == Cause.FULL_LINK || candidates.size() == 1)) {
            closed.impose(cause, nowMillis);
            ownLaneOnProbation = true;
        }
    }

    /** Returns the penalties of the shortcut and of each disperser. */
    Stream<Penalty> penalties() {
        return Stream.concat(Stream.of(closed), candidates.stream().map(each -> each.avoided));
    }

    /**
     * If the own lane has done no better than the shortcut for a whole pause, certifying is slow for everybody. The client then
     * returns to the shortcut, which costs the ledger less, and allows it one deadline more than before.
     */
    void onOwnLaneNoBetter(long nowMillis) {
        ownLaneOnProbation = false;
        shortenPause();
        graceMillis = Math.min(graceMillis(nowMillis) + deadlineMillis, MOST_GRACE_DEADLINES * deadlineMillis);
        gracedMillis = nowMillis;
    }

    /** The first parcels in the own lane do not count, since a run of faulty leaders could hold those up too. */
    boolean isTestOfOwnLane(long launchedMillis) {
        return ownLaneOnProbation && launchedMillis >= closed.sinceMillis() + deadlineMillis;
    }

    /** The dispersers may be blameless, so the pause is no longer than if the ledger had been late when they failed. */
    void shortenPause() {
        closed.doubt();
    }

    void onPromptInOwnLane() {
        ownLaneOnProbation = false;
    }

    void onSavedLate(long nowMillis) {
        savedLateMillis = nowMillis;
    }

    /** How much longer than usual a disperser may take. That lapses once nothing is late, and is tested again after a minute. */
    long graceMillis(long nowMillis) {
        boolean isNeeded = nowMillis - Math.max(gracedMillis, savedLateMillis) < graceMillis + 2 * leastMillis;
        return isNeeded && nowMillis - gracedMillis < 2 * Penalty.LONGEST_MILLIS ? graceMillis : 0;
    }

    /** The whole of a parcel has been saved without a copy. */
    void onDelivery(Candidate disperser, long nowMillis) {
        disperser.deliveredMillis = nowMillis;
        disperser.failingSinceMillis = Long.MAX_VALUE;
        deliveries = Math.min(deliveries + 1, MOST_EXCUSED * DELIVERIES_PER_FAILURE);
        isDoubtful &= deliveries < DELIVERIES_PER_FAILURE;
    }

    /** Once a promise has been broken while the ledger kept up, no other counts until dispersers have delivered again. */
    boolean trustsPromises(long nowMillis) {
        return !isDoubtful || graceMillis(nowMillis) > 0;
    }

    void onSavedByDisperser() {
        onTrial = Optional.empty();
    }

    /** The own lane saves nothing, so any disperser is better. One whose trial saved nothing either goes to the back. */
    void beginTrial(long nowMillis) {
        onTrial.ifPresent(disperser -> {
            disperser.avoided.impose(Cause.DISPERSER, nowMillis);
            disperser.missedMillis = nowMillis;
        });
        onTrial = lastResort();
        closed.endBy(nowMillis);
    }
}
