package granary.backoffice.runs;

import granary.protocol.keys.Fingerprint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
        List<RowOutcome> strays = assign(outcomes.parallelStream().filter(RowOutcome::isSettled), byRow);
        var _ = assign(outcomes.parallelStream().filter(one -> !one.isSettled()), byRow);
        List<Integer> owed = outcomes.isEmpty()
                ? sorted
                : sorted.parallelStream()
                        .filter(row -> byRow.get(row).isEmpty())
                        .toList();
        return new Match(byRow, owed, strays);
    }

    /** Goes through the outcomes and the free rows in one order, and returns the outcomes that are left over. */
    private List<RowOutcome> assign(Stream<RowOutcome> outcomes, List<Optional<RowOutcome>> byRow) {
        var left = new ArrayList<RowOutcome>();
        int place = 0;
        for (RowOutcome outcome :
                outcomes.sorted(Comparator.comparing(RowOutcome::row, ORDER)).toList()) {
            while (place < size()
                    && (byRow.get(sorted.get(place)).isPresent()
                            || ORDER.compare(fingerprint(sorted.get(place)), outcome.row()) < 0)) {
                place++;
            }
            if (place < size() && fingerprint(sorted.get(place)).equals(outcome.row())) {
                byRow.set(sorted.get(place++), Optional.of(outcome));
            } else {
                left.add(outcome);
            }
        }
        return left;
    }
}
