package granary.cli.pay;

import granary.client.trade.SafeText;
import granary.protocol.transaction.Operation;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/**
 * Finds what remains to be paid in a payment file, by matching its rows one to one with the transactions already signed
 * for it.
 */
final class Reconciliation {
    /** A row that the ledger refused. */
    record Refusal(long line, String outcome) {}

    private record Line(PaymentRow row, Optional<PaymentAttempt> attempt) {
        boolean is(PaymentAttempt.State state) {
            return attempt.isPresent() && attempt.get().state() == state;
        }
    }

    private final List<Line> lines = new ArrayList<>();
    private final List<PaymentAttempt> strays;

    /** An expired attempt matches no row. Settled ones are matched first, then open ones, and then refused ones. */
    Reconciliation(List<PaymentRow> rows, Collection<PaymentAttempt> attempts) {
        Map<Payment, Deque<PaymentAttempt>> unmatched = new HashMap<>();
        attempts.stream()
                .filter(attempt -> attempt.state() != PaymentAttempt.State.EXPIRED)
                .sorted(Comparator.comparing(PaymentAttempt::state))
                .forEach(attempt -> unmatched
                        .computeIfAbsent(attempt.payment(), _ -> new ArrayDeque<>(1))
                        .add(attempt));
        for (PaymentRow row : rows) {
            lines.add(new Line(
                    row, Optional.ofNullable(unmatched.get(row.payment())).map(Deque::poll)));
        }
        strays = unmatched.values().stream()
                .flatMap(Deque::stream)
                .filter(PaymentAttempt::binds)
                .toList();
    }

    int rows() {
        return lines.size();
    }

    int settled() {
        return count(PaymentAttempt.State.SETTLED);
    }

    int unknown() {
        return count(PaymentAttempt.State.OPEN);
    }

    List<Refusal> refusals() {
        return lines.stream()
                .filter(line -> line.is(PaymentAttempt.State.REFUSED))
                .map(line -> new Refusal(
                        line.row().line(), line.attempt().orElseThrow().outcome()))
                .toList();
    }

    /** Returns the rows that match no attempt, and so have yet to be signed. */
    List<PaymentRow> unsigned() {
        return lines.stream()
                .filter(line -> line.attempt().isEmpty())
                .map(Line::row)
                .toList();
    }

    boolean isFinal() {
        return unknown() == 0 && unsigned().isEmpty();
    }

    /** Returns the attempts that have run or still may, and for which the file has no row. */
    List<PaymentAttempt> strays() {
        return strays;
    }

    /**
     * Reports each attempt that has no row. A row that was edited after it was paid would otherwise look new, and be
     * paid again.
     */
    void requireNoStrays(FileProblems problems) {
        for (PaymentAttempt stray : strays) {
            Payment payment = stray.payment();
            Operation.Transfer transfer = payment.transfer();
            problems.add(
                    0,
                    ("this run %s %,d minor units from %d to %d%s, and the file no longer has that row. Put it"
                                    + " back as it was, and correct it with another payment")
                            .formatted(
                                    stray.state() == PaymentAttempt.State.SETTLED ? "has paid" : "may have paid",
                                    transfer.amount(),
                                    transfer.from(),
                                    transfer.to(),
                                    payment.reference().isEmpty()
                                            ? ""
                                            : " (" + SafeText.of(payment.reference()) + ")"));
        }
    }

    String toCsv() throws IOException {
        var text = new StringBuilder();
        try (var out = new CSVPrinter(
                text, CSVFormat.RFC4180.builder().setRecordSeparator('\n').get())) {
            out.printRecord("line", "from", "to", "amount", "asset", "outcome", "id", "height", "position");
            for (Line line : lines) {
                PaymentRow row = line.row();
                Optional<PaymentAttempt> saved =
                        line.attempt().filter(attempt -> attempt.state() != PaymentAttempt.State.OPEN);
                out.printRecord(
                        row.line(),
                        row.payment().from(),
                        row.payment().to(),
                        row.amount(),
                        row.asset(),
                        line.attempt().map(PaymentAttempt::outcome).orElse("unsent"),
                        line.attempt().map(attempt -> attempt.key().id()).orElse(null),
                        saved.map(PaymentAttempt::height).orElse(null),
                        saved.map(PaymentAttempt::position).orElse(null));
            }
        }
        return text.toString();
    }

    private int count(PaymentAttempt.State state) {
        return (int) lines.stream().filter(line -> line.is(state)).count();
    }
}
