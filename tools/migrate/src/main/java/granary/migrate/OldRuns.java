package granary.migrate;

import granary.backoffice.runs.PairMarks;
import granary.backoffice.runs.Payment;
import granary.backoffice.runs.RowOutcome;
import granary.backoffice.runs.RunKeys;
import granary.backoffice.runs.RunLog;
import granary.backoffice.runs.RunRows;
import granary.client.interbank.Route;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.paidbefore.OldRunKeys;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Imports the runs of release 0.2. A run's outcomes go into numbered parts, under the short fingerprint of its name that
 * its ids had, and its pairs are marked. So it pays nothing again under its name, and a file without a name is not taken
 * for new.
 */
public final class OldRuns implements OldPayer {
    private static final String FOLDER = "payments";

    /** It called a run that was given no name after the time. */
    private static final Pattern UNNAMED = Pattern.compile("[0-9]{8}-[0-9]{6}-[0-9]{3}");

    private static final int ROWS_IN_A_PART = 65_536;

    private record OldRow(Payment payment, OldOutcome ended) {}

    @Override
    public KeyLog log() {
        return KeyLog.RUNS;
    }

    @Override
    public String idKind() {
        return OldRunKeys.ID_KIND;
    }

    @Override
    public List<Path> journalsIn(Path dir) {
        return List.of(dir.resolve(FOLDER).resolve("journal"));
    }

    @Override
    public void importFiles(Path dir, LogImport into) {
        OldManifest.allIn(dir.resolve(FOLDER)).forEach(manifest -> importManifest(manifest, into));
    }

    /** The journal has each run's transactions in lots, under {@code NAME/NUMBER}. */
    @Override
    public void importJournal(OldJournal journal, LogImport into) {
        List<String> runs = journal.signed("")
                .map(lot -> lot.key().substring(0, lot.key().indexOf('/')))
                .distinct()
                .toList();
        for (String name : runs) {
            journal.signed(name + "/")
                    .flatMap(lot -> rowsOf(lot.transactions(), journal, into))
                    .gather(Gatherers.windowFixed(ROWS_IN_A_PART))
                    .forEachOrdered(rows -> importPart(oldKeys(into).run(name), rows, into));
        }
    }

    /**
     * Only its body shows a payment's memo, or what a refused one was for. A refusal that did not use its id is left out,
     * since it may be of a stranger's copy.
     */
    @Override
    public void importTraces(List<OldTrace> traces, LogImport into) {
        traces.stream()
                .filter(trace -> trace.ended().outcome().filter(Outcome::usesId).isPresent())
                .filter(trace -> (into.ids().fingerprintIn(trace.key()) & OldRunKeys.CHECK_BITS) == 0)
                .collect(Collectors.groupingBy(
                        trace -> into.ids().fingerprintIn(trace.key()), TreeMap::new, Collectors.toList()))
                .forEach((run, own) -> own.stream()
                        .gather(Gatherers.windowFixed(ROWS_IN_A_PART))
                        .forEachOrdered(some -> importPart(
                                oldKeys(into).run(run),
                                rowsOf(
                                                into.bodies(some),
                                                some.stream()
                                                        .map(OldTrace::ended)
                                                        .toList())
                                        .toList(),
                                into)));
    }

    private static Stream<OldRow> rowsOf(List<Transaction> lot, OldJournal journal, LogImport into) {
        return rowsOf(
                lot.stream().map(Transaction::body).toList(),
                into.outcomes(journal, lot.stream().map(Transaction::key).toList()));
    }

    /** An id can have a run's form by chance, and its transaction may then be no payment. */
    private static Stream<OldRow> rowsOf(List<TransactionBody> bodies, List<OldOutcome> outcomes) {
        return IntStream.range(0, bodies.size())
                .filter(index -> outcomes.get(index).outcome().isPresent()
                        && bodies.get(index).operations().stream().allMatch(Operation.Transfer.class::isInstance))
                .mapToObj(index -> {
                    TransactionBody body = bodies.get(index);
                    return new OldRow(
                            new Payment(Route.paymentIn(body), body.reference(), body.memo()), outcomes.get(index));
                });
    }

    /** A manifest has the rows that were not yet signed too, and tells which file a run without a name was of. */
    private static void importManifest(OldManifest manifest, LogImport into) {
        var names = new RunKeys(into.secret());
        PaymentKey run = oldKeys(into).run(manifest.name());
        importPart(run, List.of(), into);
        var marks = new PairMarks(logOf(into), names, run, run);
        marks.takeOrShare(manifest.payments());
        if (UNNAMED.matcher(manifest.name()).matches()) {
            into.write(Stream.of(new KeyedNote(
                    oldKeys(into).name(new RunRows(names, manifest.payments()).digest()),
                    KeyedNote.NO_CONTENT,
                    new Note.Other(Bytes.wrap(manifest.name().getBytes(StandardCharsets.UTF_8))))));
        }
    }

    /** The same rows find the same part again, so a repeated import only fills its gaps. */
    private static void importPart(PaymentKey run, List<OldRow> rows, LogImport into) {
        var names = new RunKeys(into.secret());
        RunLog log = logOf(into);
        List<RowOutcome> outcomes =
                rows.stream().map(row -> outcomeOf(row, names)).toList();
        Fingerprint digest =
                into.secret().fingerprint("old run part", out -> outcomes.forEach(one -> out.put(one.asNote())));
        PaymentKey part = partFor(run, digest, rows.size(), oldKeys(into), log);
        into.write(IntStream.range(0, outcomes.size())
                .mapToObj(position -> new KeyedNote(
                        names.item(part, position),
                        outcomes.get(position).row(),
                        outcomes.get(position).asNote())));
        new PairMarks(log, names, run, run)
                .takeOrShare(rows.stream().map(OldRow::payment).toList());
    }

    private static PaymentKey partFor(PaymentKey run, Fingerprint digest, int rows, OldRunKeys names, RunLog log) {
        for (int number = 0; ; number++) {
            var opening = new KeyedNote(names.part(run, number), digest, new Note.Opened(rows));
            if (log.write(opening).fingerprint().equals(digest)) {
                return opening.key();
            }
        }
    }

    private static RowOutcome outcomeOf(OldRow row, RunKeys names) {
        OldOutcome ended = row.ended();
        return new RowOutcome(
                names.row(row.payment()),
                row.payment().transfer(),
                ended.transaction(),
                ended.outcome().orElseThrow(),
                ended.height(),
                ended.position());
    }

    private static OldRunKeys oldKeys(LogImport into) {
        return new OldRunKeys(into.secret(), into.ids());
    }

    private static RunLog logOf(LogImport into) {
        return new RunLog(into.keys(), into.patience().get());
    }
}
