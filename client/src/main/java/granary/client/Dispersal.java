package granary.client;

import granary.client.Offers.Offer;
import granary.client.Offers.State;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gets parcels into batches. A parcel waits its turn, goes to a disperser, and comes back to wait again if that one is
 * busy or lost, or if {@link Oversight} gives it up. From its second failure on it goes to several.
 */
final class Dispersal {
    private static final long SLOW_MILLIS = 700;
    private static final long BUSY_TOO_LONG_MILLIS = 500;

    /** Dispersers hear later than we do that an outage is over. */
    private static final long RESUMING_MILLIS = 2000;

    /** Dispersers judge an id by their own clocks, so near the ends of its window they may rightly turn it down. */
    private static final long WINDOW_EDGE_MILLIS = 1000;

    /** A disperser that was tried while saving was slow. */
    private record Rival(Standing disperser, long sentMillis, long tookMillis) {}

    /** From sending a parcel until its disperser answers, and until it is saved. */
    final Patience dispersing = new Patience(300, 1000);

    final Patience saving = new Patience(500, 2000);

    private final Genesis genesis;
    private final Host host;
    private final LedgerClock ledger;
    private final DisperserChoice dispersers;
    private final Offers offers;
    private final CopyBudget copies;
    private final TreeMap<Long, Parcel> waiting = new TreeMap<>();
    private @Nullable Rival rival;

    Dispersal(Genesis genesis, Host host, LedgerClock ledger, DisperserChoice dispersers) {
        this.genesis = genesis;
        this.host = host;
        this.ledger = ledger;
        this.dispersers = dispersers;
        offers = new Offers(host);
        copies = new CopyBudget(now());
    }

    boolean isSlow() {
        return saving.leastMillis() > SLOW_MILLIS;
    }

    boolean isCutOff() {
        return dispersers.isCutOff();
    }

    /** To be asked once for each new transaction. */
    @Nullable
    Standing trial() {
        return dispersers.trial(isSlow() && ledger.isAdvancing());
    }

    void enqueue(Parcel parcel, @Nullable Standing trial) {
        parcel.journey.trial = trial;
        parcel.journey.waiting = true;
        waiting.put(parcel.number, parcel);
    }

    /** The oldest parcel that waits. */
    @Nullable
    Parcel next() {
        return waiting.isEmpty() ? null : waiting.firstEntry().getValue();
    }

    /** False if no disperser has room for it yet. Our own backlog delays a parcel by about {@code queueMillis}. */
    boolean send(Parcel parcel, long queueMillis) {
        Journey journey = parcel.journey;
        Standing disperser = journey.trial != null ? journey.trial : dispersers.next();
        if (disperser == null) {
            return false;
        }
        waiting.remove(parcel.number);
        journey.begin(now(), saving.millis() + queueMillis);
        List<Pending> contents = mayStillRun(parcel);
        if (!contents.isEmpty()) {
            offers.make(parcel, contents, disperser);
            if (journey.failures > 1 && !disperser.isTrusted() && ledger.isAdvancing()) {
                sendCopies(
                        parcel,
                        Math.min(
                                (1 << Math.min(journey.failures, 8)) - 1,
                                genesis.storage().faults()));
            }
        }
        return true;
    }

    void dispersed(NodeId sender, long request) {
        Offer offer = offers.answeredBy(sender, request);
        if (offer == null) {
            return;
        }
        if (offer.parcel.journey.trial == null) {
            dispersing.observe(now() - offer.sentMillis);
        }
        offer.disperser.dispersed(offer.bytes, offer.sentMillis, now());
        if (offer.isLive()) {
            offer.become(State.DISPERSED);
            offer.parcel.journey.dispersedMillis = now();
        }
    }

    void busy(NodeId sender, ClientMessage.Busy busy) {
        Offer offer = offers.answeredBy(sender, busy.request());
        if (offer == null || !offer.isLive()) {
            return;
        }
        host.monitor().count("client.told_busy", 1);
        offer.become(State.GIVEN_UP);
        long sinceMillis =
                Math.max(offer.disperser.busy(busy.waitMillis(), now()), ledger.resumedMillis() + RESUMING_MILLIS);
        long limitMillis = Math.max(BUSY_TOO_LONG_MILLIS, saving.leastMillis());
        boolean tooLong = now() - sinceMillis >= Patience.backedOff(limitMillis, dispersers.fruitlessRounds());
        if (offer.parcel.journey.trial != null || (tooLong && ledger.isAdvancing())) {
            strike(offer, "busy");
        }
        if (!offer.parcel.journey.hasLiveOffer()) {
            enqueue(offer.parcel, null);
        }
    }

    /** The transaction that a disperser complains of, if we offered it there. */
    @Nullable
    Pending accused(NodeId sender, ClientMessage.Invalid invalid) {
        Offer offer = offers.find(sender, invalid.request());
        boolean exists = offer != null && invalid.index() >= 0 && invalid.index() < offer.contents.size();
        return offer != null && exists ? offer.contents.get(invalid.index()) : null;
    }

    /** The link came or went, or the node was caught lying: what it had not answered is lost, but it gets no strike. */
    void lost(Parcel parcel, NodeId disperser) {
        boolean lost = false;
        for (Offer offer : parcel.journey.offers) {
            if (offer.state() == State.UNANSWERED && offer.disperser.node.equals(disperser)) {
                offer.become(State.GIVEN_UP);
                lost = true;
            }
        }
        if (lost && !parcel.journey.hasLiveOffer()) {
            enqueue(parcel, null);
        }
    }

    void saved(Parcel parcel) {
        Journey journey = parcel.journey;
        long tookMillis = now() - journey.lastTryMillis(parcel);
        if (journey.trial != null && journey.offers.size() == 1) {
            concludeTrial(journey.offers.getFirst(), tookMillis);
        } else if (journey.trial == null) {
            saving.observe(tookMillis);
            credit(journey);
            compareWithRival(journey);
        }
    }

    void forget(Parcel parcel) {
        waiting.remove(parcel.number);
        parcel.journey.offers.forEach(offers::forget);
    }

    /** An id that is early, or about to close, is nobody's failure. It is offered again, at a slow pace. */
    void sendAgain(Parcel parcel) {
        Journey journey = parcel.journey;
        if (wasTimely(parcel.open(), journey.sentMillis)) {
            journey.failures++;
            host.monitor().count("client.resent", parcel.openCount());
            enqueue(parcel, null);
        } else if (now() - journey.sentMillis >= WINDOW_EDGE_MILLIS) {
            enqueue(parcel, null);
        }
    }

    void sendCopies(Parcel parcel, int count) {
        List<Pending> contents = mayStillRun(parcel);
        if (!wasTimely(contents, now())) {
            return;
        }
        List<Standing> others = dispersers
                .best()
                .filter(other -> other.hasRoom(now()))
                .filter(other -> parcel.journey.offers.stream()
                        .noneMatch(offer -> offer.isLive() && offer.disperser.equals(other)))
                .limit(count)
                .toList();
        for (Standing other : others) {
            if (copies.spend(parcel.openBytes(), now())) {
                host.monitor().count("client.spare_copies", contents.size());
                offers.make(parcel, contents, other);
            }
        }
    }

    /** All the parcels that were at a disperser when it failed make one strike. */
    void strike(Offer offer, String reason) {
        if (offer.disperser.struckMillis() < offer.sentMillis && wasTimely(offer)) {
            leave(offer.disperser, reason);
        }
    }

    /** Whether the disperser had no reason to turn the parcel down. */
    boolean wasTimely(Offer offer) {
        return wasTimely(offer.parcel.open(), offer.sentMillis);
    }

    /**
     * One that was given up may have done it after all. That errs only toward trusting too soon, which the next parcels
     * put right, so the credit goes to the one that still held the parcel.
     */
    private void credit(Journey journey) {
        List<Offer> live = journey.offers.stream().filter(Offer::isLive).toList();
        if (live.size() == 1 && live.getFirst().state() == State.DISPERSED) {
            Offer offer = live.getFirst();
            dispersers.served(offer.disperser, offer.sentMillis, false);
            if (journey.offers.size() == 1) {
                offer.disperser.servedThrough(journey.dispersedMillis);
            }
        }
    }

    private void concludeTrial(Offer offer, long tookMillis) {
        if (isSlow()) {
            rival = new Rival(offer.disperser, offer.sentMillis, tookMillis);
        }
        if (tookMillis <= saving.millis() && offer.disperser.deservesTrial(now())) {
            dispersers.served(offer.disperser, offer.sentMillis, true);
        }
    }

    /** A rival is measured against the parcel that left just after its own. Older ones may have met a stall. */
    private void compareWithRival(Journey journey) {
        Rival tried = rival;
        if (tried != null && journey.sentMillis >= tried.sentMillis) {
            rival = null;
            Standing home = dispersers.home();
            boolean outdone = now() - journey.sentMillis > Math.max(SLOW_MILLIS, 2 * tried.tookMillis);
            if (outdone && home != null && !home.equals(tried.disperser)) {
                leave(home, "outdone");
                dispersers.served(tried.disperser, now(), false);
            }
        }
    }

    private void leave(Standing disperser, String reason) {
        host.monitor().count("client.dispersers_left", 1);
        host.monitor().count("client.left." + reason, 1);
        dispersers.strike(disperser);
    }

    private boolean wasTimely(List<Pending> contents, long steadyMillis) {
        long ledgerMillis = ledger.ledgerMillisAt(steadyMillis);
        Timing timing = genesis.timing();
        return contents.stream()
                .map(pending -> pending.key().id())
                .anyMatch(id -> id.mayRunAt(ledgerMillis + WINDOW_EDGE_MILLIS, timing)
                        && id.mayRunAt(ledgerMillis - Math.min(WINDOW_EDGE_MILLIS, timing.idSkewMillis() / 2), timing));
    }

    private List<Pending> mayStillRun(Parcel parcel) {
        return parcel.open().stream()
                .filter(pending -> pending.key().id().closesMillis(genesis.timing()) >= ledger.sealedMillis())
                .toList();
    }

    private long now() {
        return host.clock().steadyMillis();
    }
}
