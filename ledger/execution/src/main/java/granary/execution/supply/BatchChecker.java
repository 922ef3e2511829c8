package granary.execution.supply;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.PackedTransactions;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import granary.protocol.port.Workers;
import granary.protocol.verify.BatchVerdict;
import granary.protocol.verify.BatchVerdict.ProvenVoid;
import granary.protocol.verify.BatchVerdict.SoundBatch;
import granary.protocol.verify.Fault;
import granary.protocol.verify.FetchedBatch;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and checks batches in tasks. Ordered batches always go first, and those that are only forwarded never take more
 * than half of the tasks. Batches share a task, because a signature costs a quarter less among 2,000 than among 450, and half
 * as much as among 90. Forwarded batches therefore wait for company: for the {@link CheckDelay}, and while another task of their
 * kind is running, unless they fill a task.
 */
final class BatchChecker {
    /** The tasks that may check batches at once. */
    private static final int MAX_TASKS = 8;

    /** A task takes no further batch once it has this much. */
    private static final int TASK_WEIGHT = 2 * BatchHeader.MAX_WEIGHT;

    /** The most batches in one task. */
    private static final int TASK_BATCHES = 64;

    /** A batch whose header and pieces have been verified. */
    record Ordered(BatchDelivery delivery, SignedHeader signed, List<Verified<Piece>> pieces) implements Awaited {}

    /** A batch of which nothing has been verified. Its header came from {@code headerSender}. */
    record Unordered(
            BatchDelivery delivery, SignedHeader signed, NodeId headerSender, SortedMap<NodeId, Piece> pieces) {}

    /** An ordered batch with just enough forwarded pieces, which have yet to be verified. */
    record AtHand(BatchDelivery delivery, SignedHeader signed, SortedMap<NodeId, Piece> pieces) implements Awaited {}

    /** A batch that a final block names. Its header has been verified. */
    sealed interface Awaited {
        SignedHeader signed();
    }

    sealed interface Checked {}

    record Sound(BatchDelivery delivery, PackedTransactions transactions) implements Checked {}

    record Voided(BatchDelivery delivery, Fault fault, Verified<Evidence> evidence) implements Checked {}

    /** Holders forwarded something false, which says nothing about the batch. The other holders' pieces may still serve. */
    record Misforwarded(BatchDelivery delivery, SortedMap<NodeId, Fault> liars, SortedMap<NodeId, Piece> pieces)
            implements Checked {}

    private final Workers workers;
    private final Clock clock;
    private final CheckDelay delay = new CheckDelay();
    private final Consumer<List<Checked>> done;
    private final Deque<Awaited> ordered = new ArrayDeque<>();
    private final LinkedHashMap<Hash, Unordered> unordered = new LinkedHashMap<>();
    private int tasks;
    private int unorderedTasks;
    private boolean isTimed;

    /** Tasks read this. A later epoch's verifier judges an earlier batch alike. */
    private volatile Verifier verifier;

    BatchChecker(Verifier verifier, Workers workers, Clock clock, Consumer<List<Checked>> done) {
        this.verifier = verifier;
        this.workers = workers;
        this.clock = clock;
        this.done = done;
    }

    void enter(Verifier next) {
        verifier = next;
    }

    void add(Awaited batch) {
        ordered.add(batch);
    }

    void add(Unordered batch) {
        batch.delivery.queuedMillis = clock.steadyMillis();
        unordered.put(batch.delivery.batch, batch);
    }

    void onOrdered(BatchDelivery delivery) {
        if (delivery.queuedMillis != null) {
            delay.onOrdered(
                    clock.steadyMillis() - delivery.queuedMillis,
                    verifier.epoch().timing().tickMillis());
        }
    }

    /** Takes an unordered batch back, unless its task has begun. */
    @Nullable
    Unordered withdraw(Hash batch) {
        return unordered.remove(batch);
    }

    void forgetOrdered() {
        ordered.clear();
    }

    /**
     * Starts tasks for the queued batches. The caller first adds all that one event brings, so that they can share
     * tasks.
     */
    void dispatch() {
        while (tasks < MAX_TASKS && !ordered.isEmpty()) {
            var group = new ArrayList<Awaited>();
            for (int weight = 0; !fillsTask(group.size(), weight) && !ordered.isEmpty(); ) {
                group.add(ordered.remove());
                weight += group.getLast().signed().header().weight();
            }
            run(() -> checkAwaited(group), () -> {});
        }
        while (tasks < MAX_TASKS / 2
                && !unordered.isEmpty()
                && (unorderedFillTask() || (unorderedTasks == 0 && hasWaited()))) {
            var group = new ArrayList<Unordered>();
            for (int weight = 0; !fillsTask(group.size(), weight) && !unordered.isEmpty(); ) {
                group.add(unordered.pollFirstEntry().getValue());
                weight += group.getLast().signed.header().weight();
            }
            unorderedTasks++;
            run(() -> checkUnordered(group), () -> unorderedTasks--);
        }
    }

    /** Whether the oldest unordered batch has waited long enough. If not, a timer will dispatch it. */
    private boolean hasWaited() {
        long leftMillis = requireNonNull(unordered.firstEntry().getValue().delivery.queuedMillis)
                + delay.millis()
                - clock.steadyMillis();
        if (leftMillis > 0 && !isTimed) {
            isTimed = true;
            clock.after(leftMillis, () -> {
                isTimed = false;
                dispatch();
            });
        }
        return leftMillis <= 0;
    }

    private boolean unorderedFillTask() {
        int weight = unordered.values().stream()
                .limit(TASK_BATCHES)
                .mapToInt(batch -> batch.signed.header().weight())
                .sum();
        return fillsTask(unordered.size(), weight);
    }

    private static boolean fillsTask(int batches, int weight) {
        return batches >= TASK_BATCHES || weight >= TASK_WEIGHT;
    }

    private void run(Supplier<List<Checked>> task, Runnable ended) {
        tasks++;
        workers.run(task, verdicts -> {
            tasks--;
            ended.run();
            done.accept(verdicts);
            dispatch();
        });
    }

    // The methods below run in tasks.

    private List<Checked> checkAwaited(List<Awaited> group) {
        var verdicts = new ArrayList<Checked>();
        var genuine = new ArrayList<Ordered>();
        for (Awaited batch : group) {
            switch (batch) {
                case Ordered verified -> genuine.add(verified);
                case AtHand atHand -> checkPieces(atHand, genuine::add, verdicts::add);
            }
        }
        verdicts.addAll(check(genuine));
        return verdicts;
    }

    private List<Checked> checkUnordered(List<Unordered> group) {
        List<Verdict<SignedHeader>> headers =
                verifier.storage().headers(group.stream().map(Unordered::signed).toList());
        var verdicts = new ArrayList<Checked>();
        var genuine = new ArrayList<Ordered>();
        for (int i = 0; i < group.size(); i++) {
            Unordered batch = group.get(i);
            if (headers.get(i) instanceof Rejected<SignedHeader>(Fault fault)) {
                verdicts.add(new Misforwarded(
                        batch.delivery, new TreeMap<>(Map.of(batch.headerSender, fault)), batch.pieces));
            } else {
                checkPieces(new AtHand(batch.delivery, batch.signed, batch.pieces), genuine::add, verdicts::add);
            }
        }
        verdicts.addAll(check(genuine));
        return verdicts;
    }

    private void checkPieces(AtHand batch, Consumer<Ordered> genuine, Consumer<Misforwarded> forged) {
        var liars = new TreeMap<NodeId, Fault>();

        var verified = new ArrayList<Verified<Piece>>();
        var sound = new TreeMap<NodeId, Piece>();
        for (Map.Entry<NodeId, Piece> entry : batch.pieces.entrySet()) {
            switch (verifier.batches().piece(batch.signed.header(), entry.getValue())) {
                case Rejected<Piece>(Fault fault) -> liars.put(entry.getKey(), fault);
                case Verified<Piece> piece -> {
                    verified.add(piece);
                    sound.put(entry.getKey(), entry.getValue());
                }
            }
        }
        verified.sort(Comparator.comparingInt(piece -> piece.value().index()));
        if (liars.isEmpty()) {
            genuine.accept(new Ordered(batch.delivery, batch.signed, verified));
        } else {
            forged.accept(new Misforwarded(batch.delivery, liars, sound));
        }
    }

    private List<Checked> check(List<Ordered> group) {
        List<BatchVerdict<PackedTransactions>> verdicts = verifier.batchesOrEvidence(
                group.stream()
                        .map(batch -> new FetchedBatch(batch.signed, batch.pieces))
                        .toList(),
                header -> PackedTransactions.packing(header.length()));
        return IntStream.range(0, group.size())
                .mapToObj(i -> checked(group.get(i), verdicts.get(i)))
                .toList();
    }

    private static Checked checked(Ordered batch, BatchVerdict<PackedTransactions> verdict) {
        return switch (verdict) {
            case SoundBatch<PackedTransactions>(var transactions) -> new Sound(batch.delivery, transactions);
            case ProvenVoid<PackedTransactions>(var fault, var evidence) -> new Voided(batch.delivery, fault, evidence);
        };
    }
}
