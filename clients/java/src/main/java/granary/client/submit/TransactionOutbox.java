package granary.client.submit;

import granary.client.answer.Answer;
import granary.client.outcome.LapsedTransactions;
import granary.client.outcome.OpenOutcomeQueries;
import granary.client.peer.LedgerClock;
import granary.client.submit.PendingTransaction.Caller;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.Workers;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds every submitted transaction that has no answer yet, and decides when to send, retry and fail over. It packs
 * transactions into parcels, sends those as the send window allows, and keeps the deadlines. A backlog waits here, not
 * in the network.
 *
 * <p>Parcels take the {@link Shortcut}, and are watched at one executor. One that no disperser has promised to keep is copied into the member's
 * own lane at the receipt deadline. A promised one is copied only once the seals show that the ledger has gone on without it, so a
 * ledger that is late for everybody causes no copies.
 *
 * <p>The ledger is <b>congested</b> if blocks wait over a deadline to be run, or if more than a reservation's depth waits here.
 * Neither happens within the assumptions of the bound on the wait. The client then keeps less under way, and asks fewer executors.
 */
public final class TransactionOutbox implements OpenOutcomeQueries<PendingTransaction> {
    /**
     * The least time between parcels that are not full. It is shorter than a signer's linger, so that transactions which
     * have waited to share a signature do not wait again.
     */
    static final long LINGER_MILLIS = 16;

    /** A parcel waits at least this long, for the rest of the transactions that were signed together with its first. */
    private static final long GATHER_MILLIS = 1;

    /** With more than this in flight, a parcel waits for room on the link to the disperser. Less always fits in a link's queue. */
    private static final long UNPACED_WEIGHT = 6 * BatchHeader.MAX_WEIGHT;

    /** How often deadlines are checked. */
    private static final long REVIEW_MILLIS = 25;

    private record UseOfId(long origin, TransactionId id) {
        UseOfId(TransactionKey key) {
            this(key.origin(), key.id());
        }
    }

    private final Timing timing;
    private final Clock clock;
    private final Workers workers;
    private final long receiptDeadlineMillis;
    private final RetryingSender sender;
    private final ReceiptWatcher receiptWatcher;
    private final LapsedTransactions lapsed;

    /** One whose claim is too old has no answer until its id lapses too, and must not keep those waiting that have one. */
    private final LapsedTransactions lapsedClaims;

    private final SendWindow window;
    private final Shortcut shortcut;
    private final LedgerClock ledger;
    private final Map<UseOfId, List<PendingTransaction>> byId = new HashMap<>();
    private final TreeMap<Long, Parcel> parcels = new TreeMap<>();
    private @Nullable Parcel filling;
    private long nextParcel = 1;
    private long nextToLaunch;
    private long queuedWeight;
    private long callersDueMillis = Long.MAX_VALUE;
    private long firstClosesMillis = Long.MAX_VALUE;
    private long sentMillis = LedgerClock.NEVER;
    private long anyLateMillis = LedgerClock.NEVER;
    private long reviewDueMillis;
    private boolean lingering;
    private boolean awaitingRoom;
    private boolean reviewing;

    public TransactionOutbox(
            Timing timing,
            Host host,
            LedgerClock ledger,
            SendWindow window,
            RetryingSender sender,
            ReceiptWatcher receiptWatcher,
            LapsedTransactions lapsed,
            LapsedTransactions lapsedClaims) {
        this.timing = timing;
        this.lapsed = lapsed;
        this.lapsedClaims = lapsedClaims;
        clock = host.clock();
        workers = host.workers();
        this.ledger = ledger;
        shortcut = sender.shortcut();
        this.window = window;
        this.sender = sender;
        this.receiptWatcher = receiptWatcher;
        receiptDeadlineMillis = timing.receiptDeadlineMillis();
    }

    public void submit(Caller caller) {
        if (hasLapsed(caller.transaction())) {
            lapsedFor(caller.transaction().key())
                    .add(caller.transaction().key(), caller.deadlineMillis(), caller.answer());
            return;
        }
        PendingTransaction pending = find(caller.transaction().key());
        if (pending == null) {
            pending = pack(caller.transaction());
        }
        pending.callers.add(caller);
        pending.parcel.dueBy(caller.deadlineMillis());
        callersDueMillis = Math.min(callersDueMillis, caller.deadlineMillis());
        if (!lingering) {
            lingering = true;
            clock.after(Math.max(GATHER_MILLIS, sentMillis + LINGER_MILLIS - clock.steadyMillis()), () -> {
                lingering = false;
                send();
            });
        }
        keepReviewing();
    }

    @Override
    public List<PendingTransaction> sharingId(TransactionKey key) {
        return byId.getOrDefault(new UseOfId(key), List.of());
    }

    @Override
    public void askAll(PendingTransaction pending) {
        ledger.onWordOfClosedWindow();
        receiptWatcher.askAll(pending.parcel);
    }

    @Override
    public void saved(PendingTransaction pending, Answer.Saved answer, NodeId executor) {
        receiptWatcher.saved(pending.parcel, executor);
        sender.saved(pending.parcel);
        releaseAll(pending, true).forEach(caller -> caller.answer().accept(answer));
    }

    @Override
    public void answer(PendingTransaction pending, Answer answer) {
        releaseAll(pending, false).forEach(caller -> caller.answer().accept(answer));
    }

    /** Fails the callers that submitted these bytes, and resubmits for those that signed the body differently. */
    public void invalid(PendingTransaction pending, Fault fault) {
        for (Caller caller : releaseAll(pending, false)) {
            if (caller.transaction().equals(pending.transaction)) {
                caller.answer().accept(new Answer.Invalid(pending.key(), fault));
            } else {
                submit(caller);
            }
        }
    }

    /** Returns whether that node was handed so many parcels. */
    public boolean onReply(NodeId disperser, SubmitReply reply) {
        return shortcut.onReply(disperser, reply, parcels);
    }

    public List<Parcel> launched() {
        return List.copyOf(parcels.headMap(nextToLaunch).values());
    }

    /** Sends the queued parcels, oldest first, for as long as the send window has room. */
    @Override
    public void send() {
        for (Map.Entry<Long, Parcel> next = parcels.ceilingEntry(nextToLaunch);
                next != null
                        && !window.isFull(receiptWatcher.isLinkFull())
                        && !(lingering && next.getValue().equals(filling));
                next = parcels.ceilingEntry(nextToLaunch)) {
            if (mustAwaitRoom()) {
                return;
            }
            launch(next.getValue());
        }
    }

    /**
     * A wide window holds more than a link does. If a disperser does not read, what it was sent earlier is late, and the waiting
     * parcels then go another way.
     */
    private boolean mustAwaitRoom() {
        boolean full = window.weight() > UNPACED_WEIGHT && shortcut.isFull();
        if (full && !awaitingRoom) {
            awaitingRoom = true;
            clock.after(GATHER_MILLIS, () -> {
                awaitingRoom = false;
                send();
            });
        }
        return full;
    }

    private void launch(Parcel parcel) {
        if (parcel.equals(filling)) {
            filling = null;
        }
        nextToLaunch = parcel.number + 1;
        sentMillis = clock.steadyMillis();
        parcel.overdueMillis = sentMillis + receiptDeadlineMillis;
        parcel.launchedMillis = sentMillis;
        parcel.reservedMillis = window.add(parcel.openWeight());
        queuedWeight -= parcel.openWeight();
        sender.send(parcel);
        // A trial of the disperser must not fail for a fault of the member's own executor.
        receiptWatcher.begin(parcel, sentMillis - anyLateMillis >= Penalty.LONGEST_MILLIS);
    }

    private PendingTransaction pack(Transaction transaction) {
        Parcel parcel = filling;
        if (parcel == null || parcel.isFull()) {
            parcel = new Parcel(nextParcel++);
            parcels.put(parcel.number, parcel);
            filling = parcel;
        }
        var pending = new PendingTransaction(transaction, parcel);
        parcel.add(pending);
        queuedWeight += pending.weight;
        noteClosing(pending);
        byId.merge(
                new UseOfId(pending.key()),
                List.of(pending),
                (older, newer) -> Stream.concat(older.stream(), newer.stream()).toList());
        return pending;
    }

    /** Removes callers from a body, and forgets it with the last. They are answered later, so they may resubmit. */
    private List<Caller> release(PendingTransaction pending, Predicate<Caller> which, boolean saved) {
        List<Caller> dismissed = pending.callers.stream().filter(which).toList();
        if (pending.callers.removeIf(which) && !pending.isOpen()) {
            forget(pending, saved);
        }
        return dismissed;
    }

    private List<Caller> releaseAll(PendingTransaction pending, boolean saved) {
        List<Caller> dismissed = List.copyOf(pending.callers);
        if (pending.isOpen()) {
            pending.callers.clear();
            forget(pending, saved);
        }
        return dismissed;
    }

    private void forget(PendingTransaction pending, boolean saved) {
        byId.computeIfPresent(
                new UseOfId(pending.key()),
                (_, bodies) -> bodies.size() == 1
                        ? null
                        : bodies.stream().filter(PendingTransaction::isOpen).toList());
        Parcel parcel = pending.parcel;
        parcel.answered(pending);
        if (parcel.isLaunched()) {
            window.remove(pending.weight, saved);
        } else {
            queuedWeight -= pending.weight;
        }
        if (parcel.openCount() == 0) {
            parcels.remove(parcel.number);
            if (parcel.equals(filling)) {
                filling = null;
            }
        }
    }

    private void keepReviewing() {
        if (!reviewing && !parcels.isEmpty()) {
            reviewing = true;
            reviewDueMillis = clock.steadyMillis() + REVIEW_MILLIS;
            clock.after(REVIEW_MILLIS, this::review);
        }
    }

    private void review() {
        keepCallersDeadlines();
        handOverLapsed();
        boolean congested = isCongested();
        sender.setCongested(congested);
        ledger.progress().setCrowded(workers.isCrowded());
        shortcut.setLinkFull(receiptWatcher.isLinkFull() && ledger.isCurrent());
        long nowMillis = clock.steadyMillis();
        parcels.values().stream()
                .takeWhile(Parcel::isLaunched)
                .filter(parcel -> parcel.disperser != null)
                .findFirst()
                .ifPresent(oldest -> ledger.progress().onOldestWaiting(shortcut.countsFromMillis(oldest)));
        shortcut.reviewPenalties(nowMillis);
        boolean roomInLane = shortcut.hasRoomInLane(nowMillis);
        window.allowLongRounds(roomInLane || ledger.progress().isShortOfProcessors(nowMillis));
        if (roomInLane) {
            window.onRoomInLane(REVIEW_MILLIS);
        }
        List<Parcel> launched = dueForReview(nowMillis);
        // A client that was held up itself has yet to read the replies that came meanwhile.
        boolean isPunctual = nowMillis - reviewDueMillis <= REVIEW_MILLIS;
        for (Parcel parcel : launched) {
            if (isPunctual && shortcut.lacksReply(parcel, nowMillis)) {
                shortcut.hedgeIfSilent(parcel, launched(), nowMillis);
            }
            review(parcel, congested, nowMillis);
        }
        ledger.progress().onQuorumWatching(receiptWatcher.quorumWatchingSinceMillis(launched));
        receiptWatcher.review(launched, congested);
        send();
        reviewing = false;
        keepReviewing();
    }

    /** A quorum is asked about a promised parcel a round trip early, so that its copy can still leave at the deadline. */
    private void review(Parcel parcel, boolean congested, long nowMillis) {
        boolean entrusted = shortcut.isEntrusted(parcel, nowMillis);
        boolean passedOver = entrusted && shortcut.isPassedOver(parcel, nowMillis);
        boolean searchDue = parcel.isPromised()
                && entrusted
                && !parcel.late
                && (passedOver || nowMillis >= parcel.overdueMillis - 2 * timing.delayMillis() - REVIEW_MILLIS);
        if (searchDue || nowMillis >= parcel.overdueMillis) {
            onDeadline(parcel, congested, nowMillis);
        }
        boolean lacksPromise = parcel.late && parcel.disperser != null && !entrusted;
        if (lacksPromise || (passedOver && isMissing(parcel))) {
            parcel.overdueMillis = nowMillis + receiptDeadlineMillis;
            copy(parcel, nowMillis);
        } else if (shortcut.mayClearDispersers(parcel, nowMillis) && isMissing(parcel)) {
            shortcut.clearDispersers(nowMillis);
        }
        sender.sendCopyIfDue(parcel);
    }

    private boolean isMissing(Parcel parcel) {
        return receiptWatcher.hasSearched(parcel, ledger.progress().queueMillis());
    }

    private void onDeadline(Parcel parcel, boolean congested, long nowMillis) {
        parcel.overdueMillis = nowMillis + receiptDeadlineMillis;
        anyLateMillis = nowMillis;
        if (parcel.disperser == null) {
            shortcut.onLateInOwnLane(parcel, this::launched, nowMillis);
        }
        if (!shortcut.isEntrusted(parcel, nowMillis)) {
            copy(parcel, nowMillis);
        }
        backOff(congested);
        parcel.late = true;
        receiptWatcher.onOverdue(parcel);
    }

    private void copy(Parcel parcel, long nowMillis) {
        shortcut.onFailure(parcel, nowMillis);
        sender.onOverdue(parcel);
    }

    /** Parcels leave in order, so those that are old or overtaken come first. The rest, normally most, are not looked at. */
    private List<Parcel> dueForReview(long nowMillis) {
        long through = Math.max(receiptWatcher.newestSavedParcel(), sender.newestWithEndedCopy());
        return parcels.values().stream()
                .takeWhile(Parcel::isLaunched)
                .takeWhile(parcel ->
                        parcel.number <= through || nowMillis - parcel.launchedMillis >= shortcut.replyMillis())
                .toList();
    }

    /**
     * Only execution's lag can hold a member below its reservation. Liars can make receipts late, and so cause a backlog. A ledger that is late
     * and still takes all that the lane offers would gain nothing from a narrower window.
     */
    private void backOff(boolean congested) {
        if ((executionLags() || (congested && window.getsItsReservation()))
                && !shortcut.hasRoomInLane(clock.steadyMillis())) {
            window.narrow();
        }
    }

    private boolean executionLags() {
        return !ledger.isSlow() && ledger.lagMillis() > 3 * receiptDeadlineMillis / 4;
    }

    /** On a slow network everything is late, however little is under way. */
    private boolean isCongested() {
        return !ledger.isSlow() && (ledger.lagMillis() > receiptDeadlineMillis || queuedWeight > window.reserved());
    }

    private void handOverLapsed() {
        if (ledger.reachedMillis() > firstClosesMillis) {
            firstClosesMillis = Long.MAX_VALUE;
            for (Parcel parcel : List.copyOf(parcels.values())) {
                if (ledger.reachedMillis() > parcel.firstClosesMillis) {
                    parcel.firstClosesMillis = Long.MAX_VALUE;
                    parcel.waiting().forEach(this::handOverIfLapsed);
                }
                firstClosesMillis = Math.min(firstClosesMillis, parcel.firstClosesMillis);
            }
        }
    }

    private void handOverIfLapsed(PendingTransaction pending) {
        if (hasLapsed(pending.transaction)) {
            releaseAll(pending, false)
                    .forEach(caller -> lapsedFor(pending.key()).add(pending, caller.deadlineMillis(), caller.answer()));
        } else {
            noteClosing(pending);
        }
    }

    private boolean hasLapsed(Transaction transaction) {
        return ledger.reachedMillis() > closesMillis(transaction);
    }

    private LapsedTransactions lapsedFor(TransactionKey key) {
        return ledger.reachedMillis() > key.id().closesMillis(timing) ? lapsed : lapsedClaims;
    }

    /** After this ledger time the transaction is dropped with no result, so it must take no room in the window. */
    private long closesMillis(Transaction transaction) {
        long idMillis = transaction.key().id().timeMillis();
        Claim claim = transaction.body().claim();
        return Math.min(idMillis, claim == null ? idMillis : claim.sinceMillis()) + timing.idWindowMillis();
    }

    private void noteClosing(PendingTransaction pending) {
        long closesMillis = closesMillis(pending.transaction);
        pending.parcel.firstClosesMillis = Math.min(pending.parcel.firstClosesMillis, closesMillis);
        firstClosesMillis = Math.min(firstClosesMillis, closesMillis);
    }

    private void keepCallersDeadlines() {
        if (clock.steadyMillis() >= callersDueMillis) {
            List.copyOf(parcels.values()).forEach(this::keepCallersDeadlines);
            callersDueMillis = parcels.values().stream()
                    .mapToLong(Parcel::callerDeadlineMillis)
                    .min()
                    .orElse(Long.MAX_VALUE);
        }
    }

    private void keepCallersDeadlines(Parcel parcel) {
        long now = clock.steadyMillis();
        if (parcel.takeDeadline(now)) {
            for (PendingTransaction pending : parcel.waiting()) {
                List<Caller> late = release(pending, caller -> caller.deadlineMillis() <= now, false);
                pending.callers.forEach(caller -> parcel.dueBy(caller.deadlineMillis()));
                late.forEach(caller -> caller.answer().accept(new Answer.Unknown(pending.key())));
            }
        }
    }
}
