package granary.cli.prove;

import granary.backoffice.iso20022.Camt053;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentHistory;
import granary.backoffice.iso20022.StatementZone;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeArgument;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.answer.StatementAnswer;
import granary.client.answer.StatementSize;
import granary.client.file.StatementFile;
import granary.client.trade.Amounts;
import granary.client.trade.SafeText;
import granary.client.trade.TradeException;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * The {@code statement} command prints or writes an account's entries for a period, with the proof that none is
 * missing.
 */
@Command(
        name = "statement",
        description = "Show every entry of an account in a period, with the proof that none is missing.",
        footer = "%nA statement in CSV or JSON can be checked offline with ./granary verify.")
public final class StatementCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(paramLabel = "A", description = "The account's number.")
    long account;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "The period's first moment, " + TimeArgument.PAST_FORMS + " (default: genesis).")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The first moment after the period (default: now).")
    @Nullable
    String to;

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "Write it to FILE.csv or FILE.json, or as a camt.053 to FILE.xml, and show only a summary.")
    @Nullable
    Path out;

    // Gains a form that a spreadsheet reads: 38,798 entries were 21 MB, against 30 MB as JSON. Off because a person
    // reads the table more easily. Turn it on to import a statement elsewhere. See journal/statements.md.
    @Option(names = "--csv", description = "Print it as CSV.")
    boolean csv;

    @Mixin
    TimeoutOption timeout;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (csv && (common.json() || out != null)) {
            throw new SetupException("--csv goes with neither --json nor --out");
        }
        if (out != null && !hasSuffix(out, ".csv") && !hasSuffix(out, ".json") && !hasSuffix(out, ".xml")) {
            throw new SetupException("--out must end in .csv, .json or .xml");
        }
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.memberFor(account))) {
            var file = new StatementFile(fetch(ledger, session));
            Epoch known = session.client().epoch();
            if (out != null) {
                write(out, file, known, history(ledger, session));
            } else if (csv || common.json()) {
                common.printVerbatim(textOf(file, known, csv));
            } else {
                common.printVerbatim(
                        summary(file.statement()) + "\n\n" + table(file.statement(), ledger.genesis()) + "\n");
            }
            return ExitCode.DONE;
        }
    }

    static String summary(AccountStatement statement) {
        int entries = statement.entries().size();
        return "Account %d from %s until %s UTC: %,d %s, and none is missing.%nIt opens with %s and closes with %s."
                .formatted(
                        statement.number(),
                        EntryRows.time(statement.fromMillis()),
                        EntryRows.time(statement.toMillis()),
                        entries,
                        entries == 1 ? "entry" : "entries",
                        inWords(statement.opening(), statement),
                        inWords(statement.closing(), statement));
    }

    private AccountStatement fetch(LedgerAccess ledger, ClientSession session) {
        long toMillis = to == null ? Long.MAX_VALUE : StatementFile.boundMillis(TimeArgument.any(to));
        long fromMillis = from == null
                ? Math.min(ledger.genesis().createdMillis(), toMillis)
                : StatementFile.boundMillis(TimeArgument.any(from));
        if (fromMillis > toMillis) {
            throw new SetupException("--to lies before --from");
        }
        // Only some executors keep the index, so the command dials them all from the start.
        var _ = session.client();
        AccountStatement statement = session.read(
                        timeout.duration(), (client, left) -> client.statement(account, fromMillis, toMillis, left))
                .orElseThrow(() -> new TradeException(TradeException.Reason.UNANSWERED, EntryRows.unserved(ledger)))
                .orElseThrow(() ->
                        new TradeException(TradeException.Reason.UNKNOWN_ACCOUNT, "there is no account " + account));
        if (statement.toMillis() < (to == null ? fromMillis : toMillis)) {
            common.progress("The ledger has not reached the end of that period yet, so the statement stops short.");
        }
        return statement;
    }

    /** Each page has the whole timeout, since a long statement can return many earlier payments. */
    private PaymentHistory history(LedgerAccess ledger, ClientSession session) {
        var size = new StatementSize(PaymentHistory.PAGE_ENTRIES, Integer.MAX_VALUE);
        return new PaymentHistory(ledger.genesis().timing(), (fromMillis, toMillis) -> {
            Optional<StatementAnswer> answer = session.read(
                    timeout.duration(), (client, left) -> client.statement(account, fromMillis, toMillis, size, left));
            if (answer.orElse(null) instanceof StatementAnswer.Proven(AccountStatement page)) {
                return PaymentHistory.Page.of(page);
            }
            throw new TradeException(TradeException.Reason.UNANSWERED, EntryRows.unserved(ledger));
        });
    }

    private void write(Path path, StatementFile file, Epoch known, PaymentHistory history) throws InterruptedException {
        boolean camt = hasSuffix(path, ".xml");
        if (camt) {
            IbanTable ibans = IbanTable.read(common.dir().resolve(IbanTable.FILE));
            StatementZone zone = StatementZone.of(Optional.ofNullable(from), Optional.ofNullable(to));
            UserFiles.writeOrFail(
                    path,
                    Camt053.of(file.statement(), history, known, ibans, zone, System.currentTimeMillis())::writeTo);
        } else {
            UserFiles.writeOrFail(path, textOf(file, known, hasSuffix(path, ".csv")));
        }
        common.print(
                file.putSummary(JsonNodeFactory.instance.objectNode())
                        .put("entries", file.statement().entries().size())
                        .put("file", path.toString()),
                summary(file.statement()) + (camt ? "\nThe statement is in " : "\nThe statement and its proof are in ")
                        + path + ".");
    }

    private static AtomicFile.Text textOf(StatementFile file, Epoch known, boolean csv) {
        return csv ? text -> file.writeCsv(known, text) : text -> file.writeJson(known, text);
    }

    private static TextTable table(AccountStatement statement, Genesis genesis) {
        int scale = statement.scale();
        var table = new TextTable()
                .setRight(3, 4, 5)
                .row("Time (UTC)", "Kind", "With", "Amount", "Balance", "Held", "Sequence", "Transaction", "Reference");
        long opensMillis = Math.min(Math.max(statement.fromMillis(), genesis.createdMillis()), statement.toMillis());
        boundary(table, "opening", opensMillis, statement.opening(), scale);
        for (Entry entry : statement.entries()) {
            table.row(
                    EntryRows.time(entry.timeMillis()),
                    entry.kind(),
                    EntryRows.counterparty(entry),
                    EntryRows.amount(entry, scale),
                    Amounts.grouped(entry.balance(), scale),
                    Amounts.grouped(entry.held(), scale),
                    entry.sequence(),
                    entry.transaction().id(),
                    SafeText.of(entry.reference()));
        }
        boundary(table, "closing", statement.toMillis(), statement.closing(), scale);
        return table;
    }

    private static void boundary(
            TextTable table, String name, long millis, AccountStatement.Position position, int scale) {
        table.row(
                EntryRows.time(millis),
                name,
                "",
                "",
                Amounts.grouped(position.balance(), scale),
                Amounts.grouped(position.held(), scale),
                "",
                "",
                "");
    }

    private static String inWords(AccountStatement.Position position, AccountStatement statement) {
        String held =
                position.held() == 0 ? "" : " (and " + Amounts.grouped(position.held(), statement.scale()) + " held)";
        return Amounts.grouped(position.balance(), statement.scale()) + " " + statement.assetId() + held;
    }

    private static boolean hasSuffix(Path file, String suffix) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(suffix);
    }
}
