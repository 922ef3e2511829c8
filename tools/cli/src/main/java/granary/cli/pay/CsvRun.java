package granary.cli.pay;

import granary.backoffice.runs.FileRun;
import granary.backoffice.runs.Payment;
import granary.backoffice.runs.PaymentRuns;
import granary.backoffice.runs.RowOutcome;
import granary.backoffice.runs.RunStatus;
import granary.backoffice.runs.RunStoppedException;
import granary.backoffice.runs.RunTally;
import granary.cli.ending.Ending;
import granary.cli.ending.ResultFile;
import granary.cli.ending.UnfinishedException;
import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ProgressPrinter;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.RouteFile;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.keys.KeyLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** Runs the {@code pay} command for a CSV file: checks all of it, pays what its run still owes, and reports. */
final class CsvRun {
    private static final String NOT_REPLACED =
            ".\nThis file has replaced no other, so a row that it leaves out may still be paid";

    private final PayCommand options;
    private final CommonOptions common;
    private final LedgerAccess ledger;
    private final ClientSession session;
    private final Duration timeout;

    CsvRun(PayCommand options, LedgerAccess ledger, ClientSession session) {
        this.options = options;
        this.ledger = ledger;
        this.session = session;
        common = options.common;
        timeout = options.timeout.duration();
    }

    Ending call() throws IOException {
        Optional<String> name = Optional.ofNullable(options.runName).map(PaymentRuns::requireName);
        var runs = new PaymentRuns(session.paymentKeys(KeyLog.RUNS, timeout, common::progress), timeout);
        runs.catchUp();
        var problems = new FileProblems();
        List<PaymentRow> rows = PaymentCsv.read(options.file, options.totals, proofBundle()::scale, problems);
        List<Payment> payments = rows.stream().map(PaymentRow::payment).toList();
        options.requireWritableReport();
        var validator = new RowValidator(
                session.client(), timeout, ledger.wallet().with(new KeyNames(common).signers(options.keys)));
        if (!problems.isEmpty()) {
            validator.validateAccounts(rows, problems);
            boolean mayBeEdit = options.replaces != null
                    || name.filter(run -> runs.status(run).state() != RunStatus.State.UNUSED)
                            .isPresent();
            throw refusal(problems, mayBeEdit ? NOT_REPLACED : "");
        }
        OptionalInt replaces = options.replaces == null ? OptionalInt.empty() : OptionalInt.of(options.replaces);
        try {
            return checkAndPay(runs.of(payments, name, options.retryRefused, replaces), rows, validator);
        } catch (RunStoppedException e) {
            throw new UnfinishedException(String.valueOf(e.getMessage()), e.fields(), "");
        }
    }

    private Ending checkAndPay(FileRun run, List<PaymentRow> rows, RowValidator validator) {
        FileRun.Look look = run.look();
        while (true) {
            RunTally before = look.tally();
            FileProblems problems = straysIn(before);
            PaymentRouter router = validator.router(new RouteFile(common.dir()).read(), proofBundle());
            List<PaymentRow> owed = before.cancelled()
                    ? List.of()
                    : before.owed().stream().sorted().map(rows::get).toList();
            var signer = new RowSigner(ledger.genesis(), router, validator.validate(owed, router, problems));
            if (problems.isEmpty()) {
                RunTally after = options.onlyCheck ? before : pay(run, look, signer);
                if (!after.strays().isEmpty()) {
                    throw refusal(straysIn(after), NOT_REPLACED);
                }
                if (options.replaces != null && !options.onlyCheck && after.isFinal()) {
                    common.progress("The run can pay no row that this file leaves out.");
                }
                return report(new RunReport(run.name(), rows, after, before.settled()));
            }
            // Another process may be paying these rows, and have spent on them the money that now seems to be lacking.
            // An edit does not wait for it, since it would pay the removed rows too.
            look = options.onlyCheck ? run.look() : run.replaceWithoutPaying(run.look());
            if (look.tally().owed().equals(before.owed())) {
                throw refusal(problems, standing(look));
            }
        }
    }

    /** Says whether a file that failed its check has taken effect as an edit. */
    private String standing(FileRun.Look look) {
        boolean isFirstFile = look.version() == 0
                && options.replaces == null
                && look.tally().strays().isEmpty();
        if (options.runName == null || isFirstFile) {
            return "";
        }
        if (look.leavesOtherRowsPayable()) {
            return options.replaces == null && look.tally().strays().isEmpty()
                    ? NOT_REPLACED + ". To prevent that, add --replaces " + look.version()
                    : NOT_REPLACED;
        }
        return options.replaces == null || look.tally().cancelled()
                ? ""
                : ".\nThis file is version %d of the run, so no earlier one can pay".formatted(look.version());
    }

    private RunTally pay(FileRun run, FileRun.Look look, RowSigner signer) {
        RunTally before = look.tally();
        int rows = before.outcomes().size();
        if (!before.isFinal()) {
            common.progress("Run %s: the file is sound. Rows: %,d. Still to pay: %,d."
                    .formatted(run.name(), rows, before.owed().size()));
        }
        var progress = new ProgressPrinter(common, rows - before.owed().size(), rows);
        try {
            RunTally after = run.pay(look, signer::sign, uses -> {
                session.rememberOrWarn(session.client().floor(), common::progress);
                progress.advance(uses.size());
            });
            if (!before.isFinal()) {
                progress.end();
            }
            return after;
        } catch (TradeException e) {
            if (e.reason() != TradeException.Reason.UNANSWERED || signer.hasSigned() || before.isFinal()) {
                throw e;
            }
            // The ledger fell silent before the first row, so the report still says how the file stands.
            return before;
        }
    }

    /** A row that was edited after it was paid would otherwise look new, and be paid again. */
    private static FileProblems straysIn(RunTally tally) {
        var problems = new FileProblems();
        for (RowOutcome stray : tally.strays()) {
            problems.add(
                    0,
                    ("this run has paid %,d minor units from %d to %d, as %s, and the file no longer has that row. Put it"
                                    + " back as it was, with its reference and memo, and correct it with another payment")
                            .formatted(
                                    stray.transfer().amount(),
                                    stray.transfer().from(),
                                    stray.transfer().to(),
                                    stray.transaction().id()));
        }
        return problems;
    }

    private ProofBundle proofBundle() {
        return ProofBundle.from(ledger.genesis(), session.client(), timeout);
    }

    private UnfinishedException refusal(FileProblems problems, String standing) {
        List<FileProblems.Problem> all = problems.byLine();
        all.forEach(problem -> common.progress(options.file + ": " + problem));
        String error = "the file has %,d problem%s".formatted(all.size(), all.size() == 1 ? "" : "s");
        return new UnfinishedException(error + standing, Map.of("problems", all), "");
    }

    private Ending report(RunReport report) {
        session.rememberOrWarn(report.tally().height(), common::progress);
        String words = report.words(options.onlyCheck, ClientSession.advice(ledger));
        ResultFile.write(options.reportFile, out -> out.write(report.csv()), report.json(), words);
        common.print(report.json(), words);
        return options.onlyCheck ? Ending.DONE : Ending.of(report.tally());
    }
}
