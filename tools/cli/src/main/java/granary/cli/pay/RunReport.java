package granary.cli.pay;

import granary.backoffice.runs.RowOutcome;
import granary.backoffice.runs.RunTally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** How a CSV file stands in its run, as words, JSON, CSV and an exit code. */
record RunReport(String run, List<PaymentRow> rows, RunTally tally, int settledBefore) {
    private static final int MOST_REFUSALS_LISTED = 20;
    private static final String UNKNOWN = "unknown";
    private static final String UNSENT = "unsent";
    private static final String CANCELLED = "cancelled";

    /** A row that the ledger refused. */
    record Refusal(long line, String outcome) {}

    Map<String, Object> json() {
        var json = new LinkedHashMap<String, Object>();
        json.put("run", run);
        json.put("rows", rows.size());
        json.put("settled", tally.settled());
        json.put("settled_before", settledBefore);
        json.put("refused", refusals());
        for (String state : List.of(UNKNOWN, UNSENT, CANCELLED)) {
            json.put(state, state.equals(stateOfOwed()) ? tally.owed().size() : 0);
        }
        return json;
    }

    /** @param advice says why the ledger may not have answered */
    String words(boolean onlyChecked, String advice) {
        if (settledBefore == rows.size()) {
            return "All %,d rows were paid already, in run %s, so nothing was sent.%nTo pay them afresh, add --run and a new name."
                    .formatted(rows.size(), run);
        }
        if (onlyChecked && !tally.cancelled()) {
            return "The file is sound. %,d of its %,d rows remain to be paid, in run %s."
                    .formatted(tally.owed().size(), rows.size(), run);
        }
        var lines = new ArrayList<String>();
        lines.add("%,d of %,d rows are settled%s, each with a verified receipt."
                .formatted(
                        tally.settled(),
                        rows.size(),
                        settledBefore == 0 ? "" : " (%,d of them earlier)".formatted(settledBefore)));
        List<Refusal> refusals = refusals();
        if (!refusals.isEmpty()) {
            lines.add("%,d were refused. --report lists them all%s."
                    .formatted(refusals.size(), tally.cancelled() ? "" : ", and --retry-refused tries them again"));
            refusals.stream()
                    .limit(MOST_REFUSALS_LISTED)
                    .forEach(row -> lines.add("  line " + row.line() + ": " + row.outcome()));
        }
        if (tally.cancelled()) {
            lines.add("The run %s was cancelled, so it will never pay the other %,d."
                    .formatted(run, rows.size() - tally.settled()));
        } else if (!tally.isFinal()) {
            lines.add("In run %s, %,d are %s. Run this again: nobody is paid twice.%n%s"
                    .formatted(run, tally.owed().size(), stateOfOwed(), advice));
        }
        return String.join("\n", lines);
    }

    String csv() throws IOException {
        var text = new StringBuilder();
        try (var out = new CSVPrinter(
                text, CSVFormat.RFC4180.builder().setRecordSeparator('\n').get())) {
            out.printRecord("line", "from", "to", "amount", "asset", "outcome", "id", "height", "position");
            for (int index = 0; index < rows.size(); index++) {
                PaymentRow row = rows.get(index);
                Optional<RowOutcome> saved = tally.outcomes().get(index);
                out.printRecord(
                        row.line(),
                        row.payment().from(),
                        row.payment().to(),
                        row.amount(),
                        row.asset(),
                        saved.map(RunReport::nameOf).orElse(stateOfOwed()),
                        saved.map(outcome -> outcome.transaction().id()).orElse(null),
                        saved.map(RowOutcome::height).orElse(null),
                        saved.map(RowOutcome::position).orElse(null));
            }
        }
        return text.toString();
    }

    private List<Refusal> refusals() {
        return IntStream.range(0, rows.size())
                .parallel()
                .boxed()
                .flatMap(index -> tally
                        .outcomes()
                        .get(index)
                        .filter(outcome -> !outcome.isSettled())
                        .map(outcome -> new Refusal(rows.get(index).line(), nameOf(outcome)))
                        .stream())
                .toList();
    }

    private String stateOfOwed() {
        if (tally.cancelled()) {
            return CANCELLED;
        }
        return tally.inFlight() ? UNKNOWN : UNSENT;
    }

    private static String nameOf(RowOutcome saved) {
        return saved.outcome().toString();
    }
}
