package granary.backoffice.runs;

import granary.protocol.keys.Fingerprint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The rows of one file, which are matched one to one with a run's outcomes. A row is named by its index in the file. */
public final class RunRows {
    private static final Comparator<Fingerprint> ORDER =
            Comparator.comparingLong(Fingerprint::high).thenComparingLong(Fingerprint::low);

    private final RunKeys names;
    private final List<Payment> payments;
    private final List<Fingerprint> fingerprints;
    private final List<Integer> sorted;
    private final Fingerprint digest;

    /**
     * @param outcomes by row
     * @param owed the rows without an outcome, in an order that does not depend on the file's
     * @param strays the payments for which the file has no row
     */
    record Match(List<Optional<RowOutcome>> outcomes, List<Integer> owed, List<RowOutcome> strays) {}

    public RunRows(RunKeys names, List<Payment> payments) {
        this.names = names;
        this.payments = payments;
        fingerprints = payments.parallelStream().map(names::row).toList();
        sorted = IntStream.range(0, payments.size())
                .parallel()
                .boxed()
                .sorted(Comparator.comparing(fingerprints::get, ORDER))
                .toList();
        digest = names.digest(fingerprintsOf(sorted));
    }

    int size() {
        return payments.size();
    }

    Payment payment(int row) {
        return payments.get(row);
    }

    Fingerprint fingerprint(int row) {
        return fingerprints.get(row);
    }

    public Fingerprint digest() {
        return digest;
    }

    Fingerprint digestOf(List<Integer> rows) {
        return rows.equals(sorted) ? digest : names.digest(fingerprintsOf(rows));
    }

    private List<Fingerprint> fingerprintsOf(List<Integer> rows) {
        return rows.parallelStream().map(fingerprints::get).toList();
    }

    /** Payments are matched before refusals, so a row that was refused and then paid counts as paid. */
    Match match(List<RowOutcome> outcomes) {
        List<Optional<RowOutcome>> byRow = new ArrayList<>(Collections.nCopies(size(), Optional.empty()));
        List<RowOutcome> strays =
                assign(outcomes.stream().filter(RowOutcome::isSettled).toList(), byRow);
        var _ = assign(outcomes.stream().filter(one -> !one.isSettled()).toList(), byRow);
        return new Match(
                byRow, sorted.stream().filter(row -> byRow.get(row).isEmpty()).toList(), strays);
    }

    /** Returns the outcomes that are left over. */
    private List<RowOutcome> assign(List<RowOutcome> outcomes, List<Optional<RowOutcome>> byRow) {
        if (outcomes.isEmpty()) {
            return List.of();
        }
        Map<Fingerprint, Deque<Integer>> free = HashMap.newHashMap(size());
        for (int row : sorted) {
            if (byRow.get(row).isEmpty()) {
                free.computeIfAbsent(fingerprint(row), _ -> new ArrayDeque<>(1)).add(row);
            }
        }
        var left = new ArrayList<RowOutcome>();
        for (RowOutcome outcome : outcomes) {
            Deque<Integer> alike = free.get(outcome.row());
            if (alike == null || alike.isEmpty()) {
                left.add(outcome);
            } else {
                byRow.set(alike.remove(), Optional.of(outcome));
            }
        }
        return left;
    }
}
