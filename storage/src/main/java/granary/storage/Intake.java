package granary.storage;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Queues members' transactions and checks them, members taking turns. It checks at most a batch ahead, so that the
 * waiting is done where it is fair, and nothing is spent on what is then turned away.
 *
 * <p>Signatures are several times cheaper in bulk, so parcels wait for company while the next cut is far off. One bad
 * signature spoils a joint check, so a member that sends one is checked apart for a while, a parcel at a time.
 */
final class Intake {
    static final int BUSY_WAIT_MILLIS = 250;

    private static final long MAX_BYTES_EACH = 4 << 20;
    /** Beyond this, a member may add only up to an equal share of it. */
    private static final long CROWDED_BYTES = 16 << 20;
    /** By then the client has long sent it elsewhere. */
    private static final long MAX_WAIT_MILLIS = 3000;

    private static final int MAX_TASKS = 4;
    /** Enough signatures that more would be little cheaper. The last parcel may go beyond it. */
    private static final int TASK_BYTES = Parcel.MAX_BYTES / 2;
    /** What a member may take in one turn. The last parcel may go beyond it. */
    private static final int TURN_BYTES = Parcel.MAX_BYTES / 4;

    private static final long APART_MILLIS = 60_000;

    private final Identity identity;
    private final Host host;
    private final Shelf shelf;
    private final LongSupplier millisToCut;
    private final Runnable grew;
    private final FairQueue<Parcel> unchecked = new FairQueue<>(Parcel::memoryBytes, TURN_BYTES);
    private final Deque<Parcel> checked = new ArrayDeque<>();
    private final Map<Integer, Long> apartUntilMillis = new TreeMap<>();
    private int checkedBytes;
    private int tasks;
    private boolean gathering;

    Intake(Identity identity, Host host, Shelf shelf, LongSupplier millisToCut, Runnable grew) {
        this.identity = identity;
        this.host = host;
        this.shelf = shelf;
        this.millisToCut = millisToCut;
        this.grew = grew;
    }

    /** Takes all of a request's parcels, or none if the member has too much waiting. */
    boolean offer(int member, List<Parcel> parcels) {
        long waitingBytes = unchecked.weightOf(member);
        long offeredBytes = parcels.stream().mapToLong(Parcel::memoryBytes).sum();
        boolean hasRoom = unchecked.totalWeight() < CROWDED_BYTES
                ? waitingBytes < MAX_BYTES_EACH
                : waitingBytes + offeredBytes
                        <= CROWDED_BYTES / identity.genesis().members().size();
        if (hasRoom) {
            parcels.forEach(parcel -> unchecked.add(member, parcel));
            checkMore();
        }
        return hasRoom;
    }

    boolean isEmpty() {
        return unchecked.isEmpty() && checked.isEmpty();
    }

    int checkedBytes() {
        return checkedBytes;
    }

    /** As many checked parcels as fit in a batch. */
    List<Parcel> takeBatch() {
        var batch = new ArrayList<Parcel>();
        int length = 0;
        while (!checked.isEmpty() && length + checked.getFirst().bytes() <= BatchHeader.MAX_LENGTH) {
            length += checked.getFirst().bytes();
            batch.add(checked.remove());
        }
        checkedBytes -= length;
        checkMore();
        return batch;
    }

    void turnAwayStale() {
        long oldestMillis = host.clock().steadyMillis() - MAX_WAIT_MILLIS;
        Predicate<Parcel> stale = parcel -> parcel.submission().arrivedMillis() < oldestMillis;
        List<Parcel> dropped = unchecked.removeWhile(stale);
        while (!checked.isEmpty() && stale.test(checked.getFirst())) {
            checkedBytes -= checked.getFirst().bytes();
            dropped.add(checked.remove());
        }
        dropped.forEach(parcel -> parcel.submission().fail(BUSY_WAIT_MILLIS));
        checkMore();
    }

    /** A parcel waits for half of the time to the cut at most, which leaves the other half for its check. */
    private void checkMore() {
        long waitMillis = millisToCut.getAsLong() / 2;
        while (mayCheck() && (waitMillis <= 0 || unchecked.totalWeight() >= TASK_BYTES)) {
            checkTurns();
        }
        if (mayCheck() && !gathering) {
            gathering = true;
            host.clock().after(waitMillis, this::onGathered);
        }
    }

    private void onGathered() {
        gathering = false;
        if (mayCheck()) {
            checkTurns();
        }
    }

    private boolean mayCheck() {
        return tasks < MAX_TASKS && !unchecked.isEmpty() && !Quotas.isFull(checkedBytes);
    }

    private void checkTurns() {
        var together = new ArrayList<Parcel>();
        var apart = new ArrayList<List<Parcel>>();
        long nowMillis = host.clock().steadyMillis();
        int bytes = 0;
        while (!unchecked.isEmpty() && bytes < TASK_BYTES) {
            Parcel parcel = unchecked.remove();
            bytes += parcel.memoryBytes();
            if (apartUntilMillis.getOrDefault(parcel.submission().member(), nowMillis) > nowMillis) {
                apart.add(List.of(parcel));
            } else {
                together.add(parcel);
            }
        }
        check(List.of(together));
        check(apart);
    }

    /** One task, in which each group is one joint check. */
    private void check(List<List<Parcel>> groups) {
        List<Parcel> parcels = groups.stream().flatMap(List::stream).toList();
        if (!parcels.isEmpty()) {
            BatchVerifier verifier = identity.verifier().batches();
            tasks++;
            host.monitor().count("intake_checks", groups.size());
            host.workers().run(() -> verdictsOn(groups, verifier), verdicts -> onChecked(parcels, verdicts));
        }
    }

    private static List<Verdict<Transaction>> verdictsOn(List<List<Parcel>> groups, BatchVerifier verifier) {
        var verdicts = new ArrayList<Verdict<Transaction>>();
        for (List<Parcel> group : groups) {
            var transactions = new ArrayList<Bytes>();
            group.forEach(parcel -> transactions.addAll(parcel.transactions()));
            verdicts.addAll(verifier.transactions(transactions));
        }
        return verdicts;
    }

    private void onChecked(List<Parcel> parcels, List<Verdict<Transaction>> verdicts) {
        tasks--;
        int from = 0;
        for (Parcel parcel : parcels) {
            int until = from + parcel.transactions().size();
            Parcel valid = refuseInvalid(parcel, verdicts.subList(from, until));
            from = until;
            if (valid.transactions().isEmpty()) {
                valid.submission().parcelDispersed();
            } else {
                checked.add(valid);
                checkedBytes += valid.bytes();
            }
        }
        checkMore();
        grew.run();
    }

    private Parcel refuseInvalid(Parcel parcel, List<Verdict<Transaction>> verdicts) {
        long chainMillis = shelf.followed().timeMillis();
        long nowMillis = Math.max(chainMillis, host.clock().wallMillis());
        var valid = new ArrayList<Bytes>(verdicts.size());
        for (int i = 0; i < verdicts.size(); i++) {
            Fault fault = switch (verdicts.get(i)) {
                case Rejected<Transaction> rejected -> {
                    apartUntilMillis.put(
                            parcel.submission().member(), host.clock().steadyMillis() + APART_MILLIS);
                    yield rejected.fault();
                }
                case Verified<Transaction> verified ->
                    faultInTime(verified.value().key().id(), chainMillis, nowMillis);
            };
            if (fault == null) {
                valid.add(parcel.transactions().get(i));
            } else {
                host.monitor().count("transactions_invalid", 1);
                parcel.submission().refuse(parcel.firstIndex() + i, fault);
            }
        }
        return parcel.keeping(valid);
    }

    /** "Too late" goes by the chain, so that it is true whatever this node's clock says. */
    private @Nullable Fault faultInTime(TransactionId id, long chainMillis, long nowMillis) {
        Timing timing = identity.genesis().timing();
        if (id.closesMillis(timing) <= chainMillis) {
            return Fault.TOO_LATE;
        }
        return id.opensMillis(timing) > nowMillis ? Fault.TOO_EARLY : null;
    }
}
