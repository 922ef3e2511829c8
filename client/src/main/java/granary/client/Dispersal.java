package granary.client;

import granary.client.Offers.Offer;
import granary.client.Offers.State;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gets parcels into batches. A parcel waits its turn, goes to the home disperser, and comes back to wait again if that
 * one is busy, stays silent, or is shown by the ledger to have let it drop. Each failure doubles the copies sent.
 */
final class Dispersal {
    private static final long SLOW_MILLIS = 700;
    private static final long BUSY_TOO_LONG_MILLIS = 700;

    /** Time for a certificate to get into a block, and for a second executor to answer a watch. */
    private static final long BENEFIT_OF_DOUBT_MILLIS = 200;

    /** Dispersers judge an id by their own clocks, so near the ends of its window they may rightly turn it down. */
    private static final long WINDOW_EDGE_MILLIS = 1000;

    /** How one parcel is getting on. */
    static final class Progress {
        final List<Offer> offers = new ArrayList<>(1);
        private @Nullable Standing trial;
        private boolean waiting = true;
        private boolean hedged;
        private int failures;
        private int copiesDue;
        private long sentMillis;
        private long timedFromMillis;
        private long dispersedMillis;
        private long patienceMillis;

        boolean isWaiting() {
            return waiting;
        }

        long sentMillis() {
            return sentMillis;
        }

        /** Time lost at a disperser that failed is not latency: learning from it would let each censor shield the next. */
        long lastTryMillis(Parcel parcel) {
            return failures > 0 ? sentMillis : parcel.launchedMillis();
        }
    }

    private final Genesis genesis;
    private final Host host;
    private final LedgerClock ledger;
    private final DisperserChoice dispersers;
    private final Offers offers;
    private final Search search;
    private final CopyBudget copies;
    private final Patience dispersing = new Patience(300, 1000);
    private final Patience saving = new Patience(700, 2000);
    private final TreeMap<Long, Parcel> waiting = new TreeMap<>();

    /** How often the ledger has passed a parcel over since one was saved. If all dispersers seem guilty, none is. */
    private int convictions;

    Dispersal(Genesis genesis, Host host, LedgerClock ledger, DisperserChoice dispersers) {
        this.genesis = genesis;
        this.host = host;
        this.ledger = ledger;
        this.dispersers = dispersers;
        offers = new Offers(host);
        search = new Search(genesis, host, dispersers);
        copies = new CopyBudget(now());
    }

    boolean isSlow() {
        return saving.usualMillis() > SLOW_MILLIS;
    }

    boolean isCutOff() {
        return dispersers.home(now()) == null;
    }

    /** To be asked once for each new transaction. */
    @Nullable
    Standing trial() {
        return dispersers.trial(now(), isSlow() && ledger.isAdvancing());
    }

    void enqueue(Parcel parcel, @Nullable Standing trial) {
        parcel.dispersal.trial = trial;
        parcel.dispersal.waiting = true;
        waiting.put(parcel.number, parcel);
    }

    /** The oldest parcel that waits. */
    @Nullable
    Parcel next() {
        return waiting.isEmpty() ? null : waiting.firstEntry().getValue();
    }

    /** False if no disperser has room for it yet. Our own backlog delays a parcel by about {@code queueMillis}. */
    boolean send(Parcel parcel, long queueMillis) {
        Progress progress = parcel.dispersal;
        long now = now();
        Standing home = dispersers.home(now);
        if (home == null || !home.hasRoom(now)) {
            return false;
        }
        waiting.remove(parcel.number);
        progress.waiting = false;
        progress.hedged = false;
        progress.sentMillis = now;
        progress.timedFromMillis = now;
        progress.dispersedMillis = now;
        progress.patienceMillis = saving.millis() + queueMillis;
        List<Pending> contents = mayStillRun(parcel);
        if (!contents.isEmpty()) {
            offers.make(parcel, contents, progress.trial == null ? home : progress.trial);
            if (ledger.isAdvancing()) {
                sendCopies(parcel, progress.copiesDue);
                search.probeWith(contents.getFirst().transaction, now);
            }
        }
        progress.copiesDue = 0;
        return true;
    }

    void tick(Parcel parcel) {
        Progress progress = parcel.dispersal;
        if (progress.waiting || progress.offers.isEmpty()) {
            return;
        }
        progress.offers.forEach(this::giveUpIfSilent);
        progress.offers.stream().filter(Offer::isAtCensor).forEach(offer -> offer.become(State.GIVEN_UP));
        if (progress.timedFromMillis == progress.sentMillis) {
            // After an outage the backlog needs time. Only once, or a ledger that limps would excuse a censor for ever.
            progress.timedFromMillis = Math.max(progress.sentMillis, ledger.resumedMillis());
        }
        if (progress.offers.stream().noneMatch(Offer::isLive)) {
            sendAgain(parcel);
        } else if (now() - progress.sentMillis > genesis.timing().batchLifetimeMillis()) {
            startOver(parcel);
        } else if (isOverdue(parcel)) {
            chase(parcel);
        }
    }

    void dispersed(NodeId sender, long request) {
        search.dispersed(sender, request, now());
        Offer offer = offers.answeredBy(sender, request);
        if (offer == null) {
            return;
        }
        dispersing.observe(now() - offer.sentMillis);
        offer.disperser.dispersed(offer.bytes, now());
        search.end();
        if (offer.isLive()) {
            offer.become(State.DISPERSED);
            offer.parcel.dispersal.dispersedMillis = now();
        }
    }

    void busy(NodeId sender, ClientMessage.Busy busy) {
        Offer offer = offers.answeredBy(sender, busy.request());
        if (offer == null || !offer.isLive()) {
            return;
        }
        host.monitor().count("client.told_busy", 1);
        offer.become(State.GIVEN_UP);
        long busyForMillis = offer.disperser.busy(busy.waitMillis(), now());
        boolean tooLong = busyForMillis >= BUSY_TOO_LONG_MILLIS << Math.clamp(search.fruitlessMoves() - 2L, 0, 4);
        if (tooLong && ledger.isAdvancing()) {
            strike(offer);
        }
        if (offer.parcel.dispersal.offers.stream().noneMatch(Offer::isLive)) {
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
        for (Offer offer : parcel.dispersal.offers) {
            if (offer.state() == State.UNANSWERED && offer.disperser.node.equals(disperser)) {
                offer.become(State.GIVEN_UP);
                lost = true;
            }
        }
        if (lost && parcel.dispersal.offers.stream().noneMatch(Offer::isLive)) {
            enqueue(parcel, null);
        }
    }

    void saved(Parcel parcel) {
        convictions = 0;
        List<Offer> made = parcel.dispersal.offers;
        long tookMillis = now() - parcel.dispersal.lastTryMillis(parcel);
        if (made.size() == 1) {
            Standing server = made.getFirst().disperser;
            Standing home = dispersers.home(now());
            boolean outdone = parcel.dispersal.trial != null && isSlow() && 2 * tookMillis < saving.usualMillis();
            if (outdone && home != null && !home.node.equals(server.node)) {
                leave(home);
            }
            server.served(made.getFirst().sentMillis);
        }
        if (parcel.dispersal.trial == null) {
            saving.observe(tookMillis);
        }
    }

    void forget(Parcel parcel) {
        waiting.remove(parcel.number);
        parcel.dispersal.offers.forEach(offers::forget);
    }

    /** Silence is timed from the disperser's last answer, since our own earlier parcels may be queued before this one. */
    private void giveUpIfSilent(Offer offer) {
        if (offer.state() != State.UNANSWERED) {
            return;
        }
        long quietMillis = now() - Math.max(offer.sentMillis, offer.disperser.dispersedMillis());
        if (quietMillis >= dispersing.millisAfter(search.fruitlessMoves())
                || offer.disperser.struckMillis() >= offer.sentMillis) {
            strike(offer);
            offer.become(State.GIVEN_UP);
        }
    }

    /**
     * No batch that holds the parcel can be ordered any more. Genesis may set a lifetime shorter than our patience, so
     * this too must count against a disperser that was silent, or that took the parcel while the ledger ran without it.
     */
    private void startOver(Parcel parcel) {
        Progress progress = parcel.dispersal;
        boolean ranThroughout = ledger.isAdvancing() && progress.timedFromMillis == progress.sentMillis;
        for (Offer offer : progress.offers) {
            if (offer.state() == State.UNANSWERED || (offer.isLive() && ranThroughout)) {
                strike(offer);
            }
            offer.become(State.GIVEN_UP);
        }
        enqueue(parcel, null);
    }

    private boolean isOverdue(Parcel parcel) {
        long doubtMillis = Math.max(BENEFIT_OF_DOUBT_MILLIS, dispersing.usualMillis());
        return now() - parcel.dispersal.timedFromMillis
                        >= Patience.backedOff(parcel.dispersal.patienceMillis, convictions)
                && now() - doubtMillis >= parcel.watching.widenedMillis();
    }

    /**
     * A block that should have held the parcel convicts its dispersers. An idle ledger takes a second to make one, so
     * until then one spare copy goes out, and nobody is blamed.
     */
    private void chase(Parcel parcel) {
        Progress progress = parcel.dispersal;
        // When everything is slow, so is ordering. Blaming the disperser for that would send the whole backlog twice.
        long orderingMillis = Math.max(BENEFIT_OF_DOUBT_MILLIS, saving.usualMillis() / 2);
        long shouldBeOrderedMillis = Math.max(
                progress.timedFromMillis + progress.patienceMillis / 2, progress.dispersedMillis + orderingMillis);
        if (ledger.seenThroughMillis() >= shouldBeOrderedMillis) {
            boolean convicted = false;
            for (Offer offer : progress.offers) {
                if (offer.isLive() && offer.sentMillis == progress.sentMillis && strike(offer)) {
                    offer.disperser.passedOver(now());
                    convicted = true;
                }
                offer.become(State.GIVEN_UP);
            }
            convictions += convicted ? 1 : 0;
            sendAgain(parcel);
        } else if (ledger.isAdvancing() && !progress.hedged) {
            progress.hedged = true;
            sendCopies(parcel, 1);
        }
    }

    /** An id that is early, or about to close, is nobody's failure. It is offered again, at a slow pace. */
    private void sendAgain(Parcel parcel) {
        Progress progress = parcel.dispersal;
        if (wasTimely(parcel.open(), progress.sentMillis)) {
            progress.failures++;
            progress.copiesDue = Math.min(
                    (1 << Math.min(progress.failures, 8)) - 1, genesis.storage().faults());
            host.monitor().count("client.resent", parcel.openCount());
            enqueue(parcel, null);
        } else if (now() - progress.sentMillis >= WINDOW_EDGE_MILLIS) {
            enqueue(parcel, null);
        }
    }

    private void sendCopies(Parcel parcel, int count) {
        List<Pending> contents = count == 0 ? List.of() : mayStillRun(parcel);
        if (!wasTimely(contents, now())) {
            return;
        }
        List<Standing> others = dispersers
                .best(now())
                .filter(other -> other.hasRoom(now()))
                .filter(other -> parcel.dispersal.offers.stream()
                        .noneMatch(offer -> offer.isLive() && offer.disperser.node.equals(other.node)))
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
    private boolean strike(Offer offer) {
        boolean fair =
                offer.disperser.struckMillis() < offer.sentMillis && wasTimely(offer.parcel.open(), offer.sentMillis);
        if (fair) {
            leave(offer.disperser);
        }
        return fair;
    }

    private void leave(Standing disperser) {
        if (disperser.equals(dispersers.home(now()))) {
            search.moved(now());
        }
        host.monitor().count("client.dispersers_left", 1);
        disperser.strike(now());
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
