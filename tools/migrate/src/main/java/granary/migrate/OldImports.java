package granary.migrate;

import granary.backoffice.runs.RunLog;
import granary.client.keys.KeyedNote;
import granary.member.accounts.ImportKeys;
import granary.member.accounts.ImportRow;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Marks the accounts that release 0.2 imported, so that {@code account import} goes on where that stopped. */
public final class OldImports implements OldPayer {
    private static final int ROWS_AT_ONCE = 65_536;

    @Override
    public KeyLog log() {
        return KeyLog.RUNS;
    }

    @Override
    public String idKind() {
        return "imports";
    }

    @Override
    public List<Path> journalsIn(Path dir) {
        return List.of(dir.resolve("imports"));
    }

    @Override
    public void importJournal(OldJournal journal, LogImport into) {
        var keys = new ImportKeys(into.secret());
        var log = new RunLog(into.keys(), into.patience().get());
        journal.signed("lot/")
                .flatMap(lot -> settledRows(lot.transactions(), journal, into))
                .gather(Gatherers.windowFixed(ROWS_AT_ONCE))
                .forEachOrdered(rows -> log.mark(rows.stream().map(keys::of), KeyedNote.NO_CONTENT));
    }

    @Override
    public void importTraces(List<OldTrace> traces, LogImport into) {
        // Its ids were random, so any trace is chance. An account that no journal has is reported as existing already.
    }

    private static Stream<ImportRow> settledRows(List<Transaction> lot, OldJournal journal, LogImport into) {
        List<OldOutcome> outcomes =
                into.outcomes(journal, lot.stream().map(Transaction::key).toList());
        return IntStream.range(0, lot.size())
                .filter(index -> outcomes.get(index).settled())
                .boxed()
                .flatMap(index -> ImportRow.in(lot.get(index).body().operations()).stream());
    }
}
