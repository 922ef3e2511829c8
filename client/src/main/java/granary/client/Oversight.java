package granary.client;

import granary.client.Offers.Offer;
import granary.client.Offers.State;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when a disperser has failed a parcel. Lateness alone proves nothing, since the whole ledger may be slow. What
 * counts is silence, or a sealed block that should have held the parcel and of which several executors have been asked.
 * Only the oldest parcel at each disperser is judged so, and the others there share its fate.
 */
final class Oversight {
    /** How much later than a certificate a block may be, and still lack it because of the leaders. */
    private static final long ORDERING_MILLIS = 300;

    /** Time for other executors to answer a watch, and for the rest of a block's results to arrive. */
    private static final long BENEFIT_OF_DOUBT_MILLIS = 150;

    private static final long RESULTS_MILLIS = 40;

    /** Faults come in all layers at once, so for this long after one move, the next needs so many times the evidence. */
    private static final long TROUBLED_MILLIS = 10_000;

    private static final int TROUBLED_FACTOR = 2;

    private final Clock clock;
    private final long batchLifetimeMillis;
    private final LedgerClock ledger;
    private final DisperserChoice dispersers;
    private final Dispersal dispersal;
    private final Watching watching;
    private long convictedMillis = LedgerClock.NEVER;

    Oversight(
            Genesis genesis,
            Clock clock,
            LedgerClock ledger,
            DisperserChoice dispersers,
            Dispersal dispersal,
            Watching watching) {
        this.clock = clock;
        batchLifetimeMillis = genesis.timing().batchLifetimeMillis();
        this.ledger = ledger;
        this.dispersers = dispersers;
        this.dispersal = dispersal;
        this.watching = watching;
    }

    /** Takes the parcels oldest first. */
    void review(List<Parcel> parcels) {
        Set<NodeId> judged = new HashSet<>();
        for (Parcel parcel : parcels) {
            if (!parcel.journey.waiting && !parcel.journey.offers.isEmpty()) {
                review(parcel, judged);
            }
        }
    }

    private void review(Parcel parcel, Set<NodeId> judged) {
        Journey journey = parcel.journey;
        if (!journey.sawOutage()) {
            // After an outage the backlog needs time. Only once, or a ledger that limps would excuse a censor for ever.
            journey.timedFromMillis = Math.max(journey.sentMillis, ledger.resumedMillis());
        }
        boolean oldestSomewhere = false;
        for (Offer offer : journey.offers) {
            giveUpIfSilent(offer);
            if (offer.isAtCensor() || hasLostTheSearch(offer)) {
                offer.become(State.GIVEN_UP);
            }
            oldestSomewhere |= offer.isLive() && judged.add(offer.disperser.node);
        }
        if (oldestSomewhere) {
            judge(parcel);
        }
        if (!journey.hasLiveOffer()) {
            dispersal.sendAgain(parcel);
        } else if (now() - journey.sentMillis > batchLifetimeMillis) {
            startOver(parcel);
        }
    }

    /**
     * Silence is timed from the disperser's last answer, since our own earlier parcels may be queued before this one, but answers to later ones excuse nothing. A
     * candidate gets longer, because it starts cold, and loses its parcels anyway as soon as another has proven itself.
     */
    private void giveUpIfSilent(Offer offer) {
        if (offer.state() != State.UNANSWERED) {
            return;
        }
        long quietMillis = now() - Math.max(offer.sentMillis, offer.disperser.dispersedMillis());
        int doublings = offer.disperser.isTrusted() ? 0 : Math.max(1, dispersers.fruitlessRounds());
        if (offer.disperser.answeredThroughMillis() > offer.sentMillis) {
            offer.overtakenMillis = Math.min(offer.overtakenMillis, now());
        }
        if (now() - offer.overtakenMillis >= caution() * ORDERING_MILLIS
                || quietMillis >= dispersal.dispersing.millisAfter(1 + doublings)
                || offer.disperser.struckMillis() >= offer.sentMillis) {
            dispersal.strike(offer, "silent");
            offer.become(State.GIVEN_UP);
        }
    }

    /** Candidates cut on one beat, so those that work prove it together. The others are not waited for, nor blamed. */
    private boolean hasLostTheSearch(Offer offer) {
        return offer.sentMillis <= dispersers.foundMillis()
                && !offer.disperser.isTrusted()
                && now() - dispersers.foundMillis() >= doubtMillis();
    }

    private void judge(Parcel parcel) {
        Journey journey = parcel.journey;
        Offer offer = journey.offers.stream().filter(Offer::isLive).findFirst().orElseThrow();
        long pastMillis = millisPastDue(journey, offer);
        if (pastMillis < -ORDERING_MILLIS / 2) {
            hedgeIfOverdue(parcel);
        } else if (journey.missedMillis == LedgerClock.NEVER) {
            journey.missedMillis = now();
            watching.askQuorum(parcel);
        } else if (pastMillis < 0) {
            hedgeIfOverdue(parcel);
        } else if (now() - journey.missedMillis >= doubtMillis(parcel)) {
            convict(journey);
        }
    }

    /** How far the ledger has been seen beyond the last block that could in fairness lack the parcel. */
    private long millisPastDue(Journey journey, Offer offer) {
        long seenMillis = ledger.seenThroughMillis();
        if (offer.state() == State.UNANSWERED || journey.sawOutage()) {
            long patienceMillis = Math.max(journey.patienceMillis, dispersal.saving.millis());
            return seenMillis - journey.timedFromMillis - patienceMillis - ORDERING_MILLIS;
        }
        // Certificates are ordered in turn, so a later one's receipt needs no allowance for the leaders.
        boolean overtaken = offer.disperser.servedThroughMillis() > journey.dispersedMillis;
        long allowedMillis = Patience.backedOff(
                Math.max(caution() * ORDERING_MILLIS, dispersal.saving.leastMillis()), dispersers.fruitlessRounds());
        long pastMillis = seenMillis - journey.dispersedMillis - allowedMillis;
        return overtaken ? Math.max(0, pastMillis) : pastMillis;
    }

    /** If censors carry all the load, the ledger idles and shows nothing for a second. One spare copy brings a block. */
    private void hedgeIfOverdue(Parcel parcel) {
        Journey journey = parcel.journey;
        boolean overdue =
                now() - journey.timedFromMillis >= Math.max(journey.patienceMillis, dispersal.saving.millis());
        if (overdue && !journey.hedged && ledger.isAdvancing() && dispersers.home() != null) {
            journey.hedged = true;
            dispersal.sendCopies(parcel, 1);
        }
    }

    /** The disperser may have been left already, for silence. Its word on the parcels that it took is void all the same. */
    private void convict(Journey journey) {
        for (Offer offer : journey.offers) {
            if (offer.isLive() && offer.sentMillis == journey.sentMillis && dispersal.wasTimely(offer)) {
                dispersal.strike(offer, "passed_over");
                offer.disperser.passedOver();
                convictedMillis = journey.trial == null ? now() : convictedMillis;
            }
            offer.become(State.GIVEN_UP);
        }
    }

    /**
     * No batch that holds the parcel can be ordered any more. Genesis may set a lifetime shorter than our patience, so
     * this too must count against a disperser that was silent, or that took the parcel while the ledger ran without it.
     */
    private void startOver(Parcel parcel) {
        Journey journey = parcel.journey;
        boolean ranThroughout = ledger.isAdvancing() && !journey.sawOutage();
        for (Offer offer : journey.offers) {
            if (offer.state() == State.UNANSWERED || (offer.isLive() && ranThroughout)) {
                dispersal.strike(offer, "expired");
            }
            offer.become(State.GIVEN_UP);
        }
        dispersal.enqueue(parcel, null);
    }

    private int caution() {
        return dispersers.home() == null || now() - convictedMillis < TROUBLED_MILLIS ? TROUBLED_FACTOR : 1;
    }

    /** If a quorum was watching before the block came, its results are on their way already. */
    private long doubtMillis(Parcel parcel) {
        boolean watched = caution() == 1 && watching.askedQuorumBy(parcel, now() - BENEFIT_OF_DOUBT_MILLIS);
        return watched ? Math.max(RESULTS_MILLIS, dispersal.saving.leastMillis() / 4) : doubtMillis();
    }

    private long doubtMillis() {
        return Math.max(BENEFIT_OF_DOUBT_MILLIS, dispersal.saving.leastMillis() / 4);
    }

    private long now() {
        return clock.steadyMillis();
    }
}
