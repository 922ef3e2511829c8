package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.client.peer.OrderingProgress;
import granary.client.peer.PeerHealth;
import granary.client.submit.DisperserChoice.Candidate;
import granary.client.submit.Penalty.Cause;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.message.ClientMessage.SubmitReply.Intent;
import granary.protocol.port.Host;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Hands parcels to shared dispersers, and moves them to another when one is silent, refuses them or loses its link. That adds no
 * batch to the ledger's work, as a copy in the own lane does.
 *
 * <p>The own lane can fail too. If it saves nothing for an interval, the shortcut is given a <b>trial</b>: the new parcels, and one
 * of those that are stuck. The others follow once a later parcel has overtaken them that way, so a ledger that is slow or stalled
 * is not sent its backlog twice.
 */
final class Shortcut {
    /** An own lane that saves nothing for this long has failed. A stuck parcel is handed to a disperser at most this often. */
    private static final long TRIAL_INTERVAL_MILLIS = 10_000;

    /** A parcel moves to another disperser at most this often, and then goes in the own lane. */
    private static final int MAX_MOVES = 3;

    private final Host host;
    private final Timing timing;
    private final LedgerClock ledger;
    private final DisperserChoice choice;
    private final Consumer<Parcel> toOwnLane;

    /** When the own lane last saved something, was given a trial's turn, or began to be used. */
    private long ownLaneHopedMillis = LedgerClock.NEVER;

    private boolean linkFull;
    private long ownLaneSavedMillis = LedgerClock.NEVER;
    private long ownLaneLateMillis = LedgerClock.NEVER;

    /** The newest parcel that a disperser was handed and of which something has been saved. */
    private long newestSavedParcel = -1;

    Shortcut(
            Epoch epoch, int member, Host host, PeerHealth peerHealth, LedgerClock ledger, Consumer<Parcel> toOwnLane) {
        this.host = host;
        this.ledger = ledger;
        this.toOwnLane = toOwnLane;
        timing = epoch.timing();
        choice = new DisperserChoice(epoch, member, peerHealth, host.network());
    }

    /**
     * While the client's own link is full, new promises count for nothing. The shortcut would take transfers faster than the link brings
     * their results, where the own lane's upload holds them back.
     */
    void setLinkFull(boolean linkFull) {
        this.linkFull = linkFull;
    }

    /** Returns whether a disperser was handed the parcel. */
    boolean offer(Parcel parcel) {
        Optional<Candidate> next = choice.choose(parcel.disperser, host.clock().steadyMillis());
        next.ifPresent(disperser -> {
            parcel.disperser = disperser;
            submit(parcel, disperser);
        });
        return next.isPresent();
    }

    /** Hands over a parcel that the own lane cannot take, or has not got ordered. */
    void offerAsLastResort(Parcel parcel) {
        choice.lastResort().ifPresent(disperser -> submit(parcel, disperser));
    }

    /** Whether the link to the disperser in use is too full to be sure of carrying another parcel. */
    boolean isFull() {
        return choice.choose(null, host.clock().steadyMillis())
                .filter(disperser -> !host.network().hasRoom(disperser.node))
                .isPresent();
    }

    /** Returns whether the node owed a reply about so many parcels. It may take back a promise, so each can have two. */
    boolean onReply(NodeId node, SubmitReply reply, Map<Long, Parcel> parcels) {
        Candidate disperser = choice.find(node).orElse(null);
        int answers = Math.max(1, reply.parcels().size());
        if (disperser == null || answers > disperser.unanswered) {
            return false;
        }
        long nowMillis = host.clock().steadyMillis();
        disperser.unanswered -= answers;
        disperser.heardMillis = nowMillis;
        choice.onAdvice(reply.lanes(), nowMillis);
        choice.onSignOfLife(disperser, nowMillis);
        disperser.backlogged = reply.backlogged();
        for (long number : reply.parcels()) {
            Parcel parcel = parcels.get(number);
            if (parcel == null || !disperser.equals(parcel.disperser)) {
                continue;
            }
            if (reply.intent() == Intent.REFUSED) {
                choice.onRefusal(disperser, nowMillis);
                moveOn(parcel);
            } else if (parcel.intent != Intent.BEST_EFFORT) {
                parcel.intent = linkFull ? Intent.BEST_EFFORT : reply.intent();
            }
        }
        return true;
    }

    /** Whether the parcel's disperser should have answered for it by now. */
    boolean lacksReply(Parcel parcel, long nowMillis) {
        return parcel.disperser != null && parcel.intent == null && nowMillis - parcel.handedMillis >= replyMillis();
    }

    /** A disperser that still answers for other parcels may be behind only because the client's own link is full. */
    void hedgeIfSilent(Parcel parcel, List<Parcel> launched, long nowMillis) {
        Candidate disperser = parcel.disperser;
        long slackMillis = ledger.progress().isShortOfProcessors(nowMillis)
                ? timing.receiptDeadlineMillis()
                : Math.min(ledger.progress().queueMillis(), timing.receiptDeadlineMillis());
        if (disperser != null
                && !parcel.hedged
                && nowMillis - Math.max(disperser.heardMillis, parcel.handedMillis) >= replyMillis() + slackMillis
                && choice.choose(disperser, nowMillis).isPresent()) {
            choice.onSilence(disperser, nowMillis);
            for (Parcel each : launched) {
                if (disperser.equals(each.disperser) && !each.hedged) {
                    each.hedged = true;
                    each.intent = null;
                    moveOn(each);
                }
            }
        }
    }

    /** While the ledger is strained, a disperser's reply may be late too, and the parcel waits as if it had been promised. */
    boolean isEntrusted(Parcel parcel, long nowMillis) {
        return ledger.progress().isStrained(nowMillis)
                ? parcel.isPromised() || (parcel.disperser != null && parcel.intent == null && !linkFull)
                : parcel.isPromised() && choice.trustsPromises(nowMillis);
    }

    /** Whether the ledger has gone on without a parcel that a disperser has promised to keep. */
    boolean isPassedOver(Parcel parcel, long nowMillis) {
        long fromMillis = countsFromMillis(parcel) + choice.graceMillis(nowMillis);
        return ledger.progress().hasPassed(fromMillis, nowMillis)
                || (parcel.disperser != null
                        && ledger.progress().hasWorkedWithout(fromMillis, parcel.disperser.deliveredMillis, nowMillis))
                || nowMillis - parcel.handedMillis >= timing.batchLifetimeMillis();
    }

    /**
     * A second disperser has the full time for a parcel, but a chain of refusals cannot put that off. A parcel beyond the reservation may
     * wait for its turn, for as long as the disperser gets others saved.
     */
    long countsFromMillis(Parcel parcel) {
        long deliveredMillis = parcel.disperser == null ? LedgerClock.NEVER : parcel.disperser.deliveredMillis;
        return Math.max(
                Math.min(parcel.handedMillis, parcel.launchedMillis + replyMillis()),
                Math.min(parcel.reservedMillis, deliveredMillis));
    }

    /** The parcel is about to be copied into the own lane. Its disperser is not blamed if the ledger has run nothing else either. */
    void onFailure(Parcel parcel, long nowMillis) {
        if (parcel.disperser != null) {
            OrderingProgress progress = ledger.progress();
            Cause cause = causeOfFailure(parcel, nowMillis);
            host.monitor().count("client.left_disperser." + cause.name().toLowerCase(Locale.ROOT), 1);
            if (cause != Cause.TROUBLED_LEDGER || !parcel.isPromised() || progress.hasWorkedPast(parcel.handedMillis)) {
                choice.onFailure(
                        parcel.disperser, parcel.handedMillis, cause, progress.isStrained(nowMillis), nowMillis);
            }
            parcel.disperser = null;
        }
    }

    private Cause causeOfFailure(Parcel parcel, long nowMillis) {
        if (linkFull) {
            return Cause.FULL_LINK;
        } else if (parcel.intent == Intent.BEST_EFFORT) {
            return Cause.INVALID_PARCEL;
        } else if (ledger.progress().isShortOfProcessors(nowMillis)) {
            return Cause.CROWDED_MACHINE;
        }
        return ledger.progress().isTroubled(nowMillis) ? Cause.TROUBLED_LEDGER : Cause.DISPERSER;
    }

    void reviewPenalties(long nowMillis) {
        if (ledger.progress().isShortOfProcessors(nowMillis)) {
            choice.penalties().forEach(Penalty::onCrowdedMachine);
        } else if (!ledger.progress().isTroubled(nowMillis)) {
            choice.penalties().forEach(penalty -> penalty.onLedgerInOrder(nowMillis));
        }
    }

    /** A parcel has missed a deadline in the own lane. */
    void onLateInOwnLane(Parcel parcel, Supplier<List<Parcel>> launched, long nowMillis) {
        if (nowMillis - ownLaneLateMillis >= TRIAL_INTERVAL_MILLIS) {
            ownLaneHopedMillis = Math.max(ownLaneHopedMillis, nowMillis - timing.receiptDeadlineMillis());
        }
        ownLaneLateMillis = nowMillis;
        if (!parcel.byShortcut && ledger.progress().isStrained(nowMillis)) {
            choice.shortenPause();
        }
        if (nowMillis - ownLaneHopedMillis >= TRIAL_INTERVAL_MILLIS) {
            ownLaneHopedMillis = nowMillis;
            choice.beginTrial(nowMillis);
            offerAsLastResort(chooseForTrial(launched.get(), nowMillis));
        }
        if (parcel.inOwnLane
                && parcel.number < newestSavedParcel
                && nowMillis - parcel.handedMillis >= TRIAL_INTERVAL_MILLIS
                && (!ownLaneSaves(nowMillis) || nowMillis - parcel.launchedMillis >= TRIAL_INTERVAL_MILLIS)) {
            offerAsLastResort(parcel);
        }
    }

    /** Whether the ledger has gone on without a parcel of the own lane too, so that the dispersers may be blameless. */
    boolean mayClearDispersers(Parcel parcel, long nowMillis) {
        return parcel.late
                && !parcel.byShortcut
                && (ledger.progress().isRegular() || ledger.progress().isStrained(nowMillis))
                && choice.isTestOfOwnLane(parcel.launchedMillis)
                && ledger.progress().hasPassed(parcel.launchedMillis, nowMillis);
    }

    void clearDispersers(long nowMillis) {
        choice.onOwnLaneNoBetter(nowMillis);
    }

    /** Whether new parcels would go to a disperser that has promised earlier ones, and whose lane has no backlog. */
    boolean hasRoomInLane(long nowMillis) {
        return !linkFull
                && choice.choose(null, nowMillis)
                        .filter(disperser -> disperser.heardMillis != LedgerClock.NEVER && !disperser.backlogged)
                        .isPresent();
    }

    /** One of the parcel's transactions has run. */
    void saved(Parcel parcel, long nowMillis) {
        if (parcel.disperser != null && parcel.openCount() == 1) {
            choice.onDelivery(parcel.disperser, nowMillis);
        }
        if (parcel.late) {
            choice.onSavedLate(nowMillis);
        }
        if (parcel.handedMillis != LedgerClock.NEVER) {
            newestSavedParcel = Math.max(newestSavedParcel, parcel.number);
            choice.onSavedByDisperser();
        } else if (parcel.isLaunched()) {
            ownLaneSavedMillis = nowMillis;
            ownLaneHopedMillis = nowMillis;
            if (!parcel.late) {
                choice.onPromptInOwnLane();
            }
        }
    }

    /** Resends parcels, because a new client submits before its links are up. */
    void connected(NodeId node, List<Parcel> launched) {
        choice.find(node).ifPresent(disperser -> {
            choice.onSignOfLife(disperser, host.clock().steadyMillis());
            launched.stream()
                    .filter(parcel -> disperser.equals(parcel.disperser) && parcel.intent == null)
                    .forEach(parcel -> submit(parcel, disperser));
        });
    }

    void disconnected(NodeId node, List<Parcel> launched) {
        for (Parcel parcel : launched) {
            if (parcel.disperser != null && parcel.disperser.node.equals(node) && !isLikelyDispersed(parcel)) {
                moveOn(parcel);
            }
        }
    }

    /** A promised parcel that is already late waits for the ledger, and no longer needs its disperser. */
    private static boolean isLikelyDispersed(Parcel parcel) {
        return parcel.isPromised() && parcel.late;
    }

    private void moveOn(Parcel parcel) {
        if (++parcel.moves <= MAX_MOVES && offer(parcel)) {
            host.monitor().count("client.moved_to_another_disperser", parcel.openCount());
        } else {
            parcel.disperser = null;
            toOwnLane.accept(parcel);
        }
    }

    /**
     * A trial cannot count on new parcels, since the send window may be full. It takes the newest open parcel, which can
     * overtake all the others. Trials take turns, so a parcel that nobody can save does not bar the way.
     */
    private static Parcel chooseForTrial(List<Parcel> launched, long nowMillis) {
        Parcel chosen = launched.stream()
                .min(Comparator.<Parcel>comparingLong(parcel -> parcel.triedMillis)
                        .thenComparingLong(parcel -> -parcel.number))
                .orElseThrow();
        chosen.triedMillis = nowMillis;
        return chosen;
    }

    private boolean ownLaneSaves(long nowMillis) {
        return nowMillis - ownLaneSavedMillis < TRIAL_INTERVAL_MILLIS;
    }

    /** A disperser answers once a tick. This is that tick and twice the round trip. */
    long replyMillis() {
        return timing.tickMillis() + 4 * timing.delayMillis();
    }

    private void submit(Parcel parcel, Candidate disperser) {
        parcel.handedMillis = host.clock().steadyMillis();
        disperser.unanswered += 2;
        host.network().send(disperser.node, new Submit(parcel.number, Parcel.bytesOf(parcel.open())));
    }
}
