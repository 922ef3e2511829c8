package granary.execution.supply;

import granary.execution.ledger.PackedTransactions;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Workers;
import granary.protocol.verify.BatchVerdict.ProvenVoid;
import granary.protocol.verify.BatchVerdict.SoundBatch;
import granary.protocol.verify.Fault;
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
 * than half of the tasks. Thin batches share a task, because handing one over costs about as much as checking it.
 */
final class BatchChecker {
    /** The tasks that may check batches at once. */
    private static final int MAX_TASKS = 8;

    /** A task takes no further batch once it has this much. */
    private static final int TASK_WEIGHT = 16 * BatchHeader.MIN_WEIGHT;

    /** A batch whose header and pieces have been verified. */
    record Ordered(BatchDelivery delivery, SignedHeader signed, List<Verified<Piece>> pieces) {}

    /** A batch of which nothing has been verified. Its header came from {@code headerSender}. */
    record Unordered(
            BatchDelivery delivery, SignedHeader signed, NodeId headerSender, SortedMap<NodeId, Piece> pieces) {}

    sealed interface Checked {}

    record Sound(BatchDelivery delivery, PackedTransactions transactions) implements Checked {}

    record Voided(BatchDelivery delivery, Fault fault, Verified<Evidence> evidence) implements Checked {}

    /** Holders forwarded something false, which says nothing about the batch. The other holders' pieces may still serve. */
    record Misforwarded(BatchDelivery delivery, SortedMap<NodeId, Fault> liars, SortedMap<NodeId, Piece> pieces)
            implements Checked {}

    private final Verifier verifier;
    private final Workers workers;
    private final Consumer<List<Checked>> done;
    private final Deque<Ordered> ordered = new ArrayDeque<>();
    private final LinkedHashMap<Hash, Unordered> unordered = new LinkedHashMap<>();
    private int tasks;

    BatchChecker(Verifier verifier, Workers workers, Consumer<List<Checked>> done) {
        this.verifier = verifier;
        this.workers = workers;
        this.done = done;
    }

    void add(Ordered batch) {
        ordered.add(batch);
    }

    void add(Unordered batch) {
        unordered.put(batch.delivery.batch, batch);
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
            var group = new ArrayList<Ordered>();
            for (int weight = 0; weight < TASK_WEIGHT && !ordered.isEmpty(); ) {
                group.add(ordered.remove());
                weight += group.getLast().signed.header().weight();
            }
            run(() -> group.stream().map(this::check).toList());
        }
        while (tasks < MAX_TASKS / 2 && !unordered.isEmpty()) {
            var group = new ArrayList<Unordered>();
            for (int weight = 0; weight < TASK_WEIGHT && !unordered.isEmpty(); ) {
                group.add(unordered.pollFirstEntry().getValue());
                weight += group.getLast().signed.header().weight();
            }
            run(() -> checkUnordered(group));
        }
    }

    private void run(Supplier<List<Checked>> task) {
        tasks++;
        workers.run(task, verdicts -> {
            tasks--;
            done.accept(verdicts);
            dispatch();
        });
    }

    // The methods below run in tasks.

    private List<Checked> checkUnordered(List<Unordered> group) {
        List<Verdict<SignedHeader>> headers =
                verifier.storage().headers(group.stream().map(Unordered::signed).toList());
        return IntStream.range(0, group.size())
                .mapToObj(i -> check(group.get(i), headers.get(i)))
                .toList();
    }

    private Checked check(Unordered batch, Verdict<SignedHeader> header) {
        var liars = new TreeMap<NodeId, Fault>();
        if (header instanceof Rejected<SignedHeader>(Fault fault)) {
            liars.put(batch.headerSender, fault);
            return new Misforwarded(batch.delivery, liars, batch.pieces);
        }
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
        return liars.isEmpty()
                ? check(new Ordered(batch.delivery, batch.signed, verified))
                : new Misforwarded(batch.delivery, liars, sound);
    }

    private Checked check(Ordered batch) {
        var packing = PackedTransactions.packing(batch.signed.header().length());
        return switch (verifier.batchOrEvidence(batch.signed, batch.pieces, packing)) {
            case SoundBatch<PackedTransactions>(var transactions) -> new Sound(batch.delivery, transactions);
            case ProvenVoid<PackedTransactions>(var fault, var evidence) -> new Voided(batch.delivery, fault, evidence);
        };
    }
}
