package granary.protocol.dispersal;

import granary.protocol.batch.BatchBytes;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Timing;
import granary.protocol.limit.FairQueue;
import granary.protocol.port.Host;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies members' transactions before they enter a batch, since one invalid transaction would void it. Members are
 * served in round robin. It verifies at most one batch ahead, so that any backlog waits in the fair queue.
 *
 * <p>Batch verification of signatures is several times cheaper, so transactions accumulate while the next cut is far
 * off. One bad signature fails the whole group, so a member that sends one is verified separately for a while.
 */
final class TransactionIntake {
    /** The tasks that may check transactions at once. */
    private static final int MAX_TASKS = 4;

    /** A turn has as many transactions as one signature can cover. A larger one would be little cheaper to verify. */
    private static final int TURN_TRANSACTIONS = Authorisation.MAX_BODIES;

    /** A turn takes no further transaction once it is this large. */
    private static final int TURN_BYTES = 64 << 10;

    /** For how long the transactions of a member that sent a false signature are checked apart from the others'. */
    private static final long APART_MILLIS = 60_000;

    /** A transaction that may go into a batch. */
    record Checked(Submission submission, Bytes transaction, int work) {}

    /** The part of a submission that is checked in one turn. */
    private record Turn(Submission submission, int from, int until, int memoryBytes) {
        List<Bytes> transactions() {
            return submission.transactions().subList(from, until);
        }

        boolean isUnwanted() {
            return !submission.isWanted();
        }
    }

    private final Verifier verifier;
    private final Host host;
    private final Disperser.Owner owner;
    private final LongSupplier millisToCut;
    private final Runnable grew;
    private final HintSender hints;
    private final FairQueue<Turn> unchecked = new FairQueue<>(Turn::memoryBytes, TURN_BYTES / 2);
    private final Deque<Checked> checked = new ArrayDeque<>();
    private final Map<Integer, Long> apartUntilMillis = new TreeMap<>();
    private int checkedLength;
    private int checkedWork;
    private long leastWeightSinceSweep;
    private int tasks;
    private boolean gathering;

    TransactionIntake(
            Verifier verifier,
            Host host,
            Disperser.Owner owner,
            LongSupplier millisToCut,
            Runnable grew,
            HintSender hints) {
        this.hints = hints;
        this.verifier = verifier;
        this.host = host;
        this.owner = owner;
        this.millisToCut = millisToCut;
        this.grew = grew;
    }

    void add(Submission submission) {
        List<Bytes> transactions = submission.transactions();
        for (int from = 0, until = 0; from < transactions.size(); from = until) {
            int bytes = 0;
            while (until < transactions.size() && until - from < TURN_TRANSACTIONS && bytes < TURN_BYTES) {
                bytes += transactions.get(until++).length() + Submission.OVERHEAD_BYTES;
            }
            unchecked.add(submission.member(), new Turn(submission, from, until, bytes));
        }
        checkMore();
    }

    long waitingBytesOf(int member) {
        return unchecked.weightOf(member);
    }

    boolean isIdle() {
        return unchecked.isEmpty() && checked.isEmpty() && tasks == 0;
    }

    boolean hasChecked() {
        return !checked.isEmpty();
    }

    boolean hasFullBatch() {
        return checkedLength >= BatchHeader.MAX_LENGTH || checkedWork >= BatchHeader.MAX_WEIGHT;
    }

    /** Whether the next batch would be charged for more than it holds. */
    boolean isThin() {
        return checkedWork < BatchHeader.MIN_WEIGHT
                && checkedLength < BatchHeader.MIN_WEIGHT * BatchHeader.BYTES_PER_UNIT;
    }

    /** The most that the next batch would be charged. */
    int nextWeight() {
        return Math.min(BatchHeader.MAX_WEIGHT, BatchHeader.weightOf(checkedLength, checkedWork));
    }

    /** Removes as many checked transactions as fit in a batch. */
    List<Checked> takeBatch() {
        var batch = new ArrayList<Checked>();
        int leastLength = checkedLength - BatchHeader.MAX_LENGTH;
        int leastWork = checkedWork - BatchHeader.MAX_WEIGHT;
        while (!checked.isEmpty()
                && checkedLength - BatchBytes.lengthOf(checked.getFirst().transaction()) >= leastLength
                && checkedWork - checked.getFirst().work() >= leastWork) {
            batch.add(removeChecked());
        }
        hints.send();
        checkMore();
        return batch;
    }

    /** Looks beyond the queues' heads only when they have doubled, so that a long backlog is not searched in every tick. */
    void dropUnwanted() {
        var _ = unchecked.removeWhile(Turn::isUnwanted);
        if (unchecked.totalWeight() > 2 * leastWeightSinceSweep) {
            unchecked.removeIf(Turn::isUnwanted);
            leastWeightSinceSweep = unchecked.totalWeight();
        }
        leastWeightSinceSweep = Math.min(leastWeightSinceSweep, unchecked.totalWeight());
        while (!checked.isEmpty() && !checked.getFirst().submission().isWanted()) {
            var _ = removeChecked();
        }
        checkMore();
    }

    private Checked removeChecked() {
        Checked first = checked.remove();
        checkedLength -= BatchBytes.lengthOf(first.transaction());
        checkedWork -= first.work();
        return first;
    }

    /** A turn waits for half of the time to the cut at most, which leaves the other half for its check. */
    private void checkMore() {
        long waitMillis = millisToCut.getAsLong() / 2;
        while (mayCheck() && (waitMillis <= 0 || unchecked.totalWeight() >= TURN_BYTES)) {
            checkTurns();
        }
        if (mayCheck() && !gathering) {
            gathering = true;
            host.clock().after(waitMillis, () -> {
                gathering = false;
                if (mayCheck()) {
                    checkTurns();
                }
            });
        }
    }

    private boolean mayCheck() {
        return tasks < MAX_TASKS && !unchecked.isEmpty() && !hasFullBatch();
    }

    private void checkTurns() {
        var together = new ArrayList<Turn>();
        var apart = new ArrayList<List<Turn>>();
        long nowMillis = host.clock().steadyMillis();
        for (int bytes = 0; !unchecked.isEmpty() && bytes < TURN_BYTES; ) {
            Turn turn = unchecked.remove();
            bytes += turn.memoryBytes();
            if (apartUntilMillis.getOrDefault(turn.submission().member(), nowMillis) > nowMillis) {
                apart.add(List.of(turn));
            } else {
                together.add(turn);
            }
        }
        check(List.of(together));
        check(apart);
    }

    /** Starts one task, which verifies the signatures of each group together. */
    private void check(List<List<Turn>> groups) {
        List<Turn> turns = groups.stream().flatMap(List::stream).toList();
        if (turns.isEmpty()) {
            return;
        }
        List<List<Bytes>> transactions = groups.stream()
                .map(group -> group.stream()
                        .flatMap(turn -> turn.transactions().stream())
                        .toList())
                .toList();
        var found = new LayoutWriter();
        tasks++;
        host.monitor().count("intake_checks", groups.size());
        host.workers()
                .run(
                        () -> transactions.stream()
                                .flatMap(group -> verifier.batches().transactions(group, found).stream())
                                .toList(),
                        verdicts -> {
                            hints.add(found.toArray());
                            onChecked(turns, verdicts.iterator());
                        });
    }

    private void onChecked(List<Turn> turns, Iterator<Verdict<Transaction>> verdicts) {
        tasks--;
        long finalMillis = owner.finalMillis();
        long ledgerMillis = owner.ledgerMillis();
        for (Turn turn : turns) {
            Submission submission = turn.submission();
            for (int index = turn.from(); index < turn.until(); index++) {
                switch (verdicts.next()) {
                    case Rejected<Transaction>(Fault fault) -> {
                        apartUntilMillis.put(submission.member(), host.clock().steadyMillis() + APART_MILLIS);
                        refuse(submission, index, fault);
                    }
                    case Verified<Transaction> verified -> {
                        Fault fault = faultInTime(verified.value().key().id(), finalMillis, ledgerMillis);
                        if (fault == null) {
                            keep(submission, index, BatchBytes.workOf(verified.value()));
                        } else {
                            refuse(submission, index, fault);
                        }
                    }
                }
            }
        }
        checkMore();
        grew.run();
    }

    private void keep(Submission submission, int index, int work) {
        Bytes transaction = submission.transactions().get(index);
        checked.add(new Checked(submission, transaction, work));
        checkedLength += BatchBytes.lengthOf(transaction);
        checkedWork += work;
    }

    private void refuse(Submission submission, int index, Fault fault) {
        host.monitor().count("transactions_invalid", 1);
        submission.refused(index, fault);
    }

    private @Nullable Fault faultInTime(TransactionId id, long finalMillis, long ledgerMillis) {
        Timing timing = verifier.epoch().timing();
        if (id.closesMillis(timing) <= finalMillis) {
            return Fault.TOO_LATE;
        }
        return id.opensMillis(timing) > ledgerMillis ? Fault.TOO_EARLY : null;
    }
}
