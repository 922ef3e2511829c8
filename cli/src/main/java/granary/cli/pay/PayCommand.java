package granary.cli.pay;

import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.AtomicFile;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.ProgressPrinter;
import granary.cli.terminal.Resumable;
import granary.cli.terminal.TimeoutOption;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.RouteFile;
import granary.client.journal.JournalAccess;
import granary.client.journal.JournalRecovery;
import granary.client.journal.MemberFeeds;
import granary.client.journal.PaymentJournal;
import granary.client.journal.TaggedIds;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code pay} command checks a CSV or ISO 20022 file of payments, and then pays each exactly once. */
@Command(
        name = "pay",
        description = "Check a whole file of payments, and then pay each row exactly once.",
        footer = {
            "",
            "FILE is CSV. The reference is optional, and the payee sees it. Rows that are alike are separate payments:",
            "  from,to,amount,asset,reference",
            "  10030,10035,1250.00,USD@40,ticket 4471",
            "",
            "If it is interrupted, run it again from the same --dir, at any time. It knows the payments",
            "whatever the file is called. For an edited file, or to pay the same rows afresh, it wants --run.",
            "",
            "FILE.xml is an ISO 20022 pain.001, and its --report is a pain.002. See docs/bank-files.md."
        })
public final class PayCommand extends BaseCommand implements Callable<Integer>, Resumable {
    /** An expired transaction is signed anew, but only so often: repeated expiry means that a clock is wrong. */
    private static final int MAX_ROUNDS = 3;

    private static final int MOST_REFUSALS_LISTED = 20;

    @Parameters(paramLabel = "FILE", description = "The payments.")
    Path file;

    @Option(
            names = "--run",
            paramLabel = "NAME",
            description = "The run that they belong to. Within a run, nothing is paid twice.")
    @Nullable
    String runName;

    // Finds a file's mistakes before anything is signed. Off because it pays nothing. Turn it on for a new file, or to
    // see what a stopped run has left. Its time was not measured. See journal/paying-a-file.md.
    @Option(names = "--check", description = "Only check the file, and say how much of it remains to be paid.")
    boolean onlyCheck;

    // Pays refused rows without a new file. Off because repeating a command after a crash must not turn a refusal into
    // a payment. Turn it on once the cause of the refusals is mended. There is no gain to measure. See
    // journal/paying-a-file.md and journal/bugs/B86-forgotten-outcomes-that-moved-nothing.md.
    @Option(names = "--retry-refused", description = "Sign anew the rows that the ledger has refused.")
    boolean retryRefused;

    @Option(names = "--report", paramLabel = "FILE", description = "Write each row's outcome and id here, as CSV.")
    @Nullable
    Path reportFile;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "A key to sign with besides the folder's: a name or a file. Repeatable.")
    List<String> keys = new ArrayList<>();

    @Mixin
    TimeoutOption timeout;

    @Override
    public boolean mayResume(Path dir) {
        try {
            return isBankFile()
                    ? PaymentInitiationRun.mayHavePaidFrom(dir)
                    : payments().mayHavePaid();
        } catch (SetupException _) {
            // Settings that cannot be read rule nothing out.
            return true;
        }
    }

    @Override
    public Integer call() throws IOException {
        if (isBankFile()) {
            if (runName != null || retryRefused) {
                throw new SetupException("a pain.001 takes neither --run nor --retry-refused: its MsgId names its run");
            }
            return new PaymentInitiationRun(this).call();
        }
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.defaultMember());
                PaymentJournal journal = payments().openJournal(ledger.genesis())) {
            var journalled = new JournalledRuns(journal);
            TaggedIds ids = TaggedIds.ofMember(ledger.genesis(), ledger.clientKey(ledger.defaultMember()), "pay");
            judgeBeforeReading(journal, journalled, ids);
            session.rememberOrWarn(journal.floor(), common::progress);
            catchUp(ledger, session, journal, ids);
            judgeBeforeReading(journal, journalled, ids);
            session.rememberOrWarn(journal.floor(), common::progress);
            var problems = new FileProblems();
            ProofBundle assets = ProofBundle.from(ledger.genesis(), session.client(), timeout.duration());
            List<PaymentRow> rows = PaymentCsv.read(file, assets::scale, problems);
            var memos = new MemoCheck(assets, () -> wallet(ledger), new RouteFile(common.dir())::read);
            ForgottenRuns forgotten = ForgottenRuns.in(journal.memory(), ids, rows, memos::isOf);
            var runs = new PaymentRunMatcher(folder(), file, rows, Optional.of(forgotten), Optional.of(journalled));
            // A row that cannot be read may be the one that was paid.
            boolean mayHideARun = !problems.isEmpty() && isKnownTo(withoutRows(journal, journalled, ids));
            common.sending().earlierTryMayHaveSent(journal.memory().isRecovering() || isKnownTo(runs) || mayHideARun);
            requireWritableReport();
            var vetting = new RowValidator(session.client(), timeout.duration(), wallet(ledger));
            if (!problems.isEmpty()) {
                vetting.validateAccounts(rows, problems);
                return refuse(problems);
            }
            String name = runName == null ? runs.recognise() : runs.filedAs(PaymentRunMatcher.requireName(runName));
            var run = new PaymentRun(name, journal, ledger.genesis(), forgotten);
            run.resolveStrayAttempts(rows, session.client(), timeout.duration());
            if (retryRefused) {
                run.forgetRefusals();
            }
            return new Payer(name, run, runs, rows, vetting, session, journal).pay(ledger);
        }
    }

    void requireWritableReport() throws IOException {
        if (reportFile != null) {
            AtomicFile.requireWritable(reportFile);
            if (Files.exists(reportFile) && Files.exists(file) && Files.isSameFile(reportFile, file)) {
                throw new SetupException("the report would overwrite the payments");
            }
        }
    }

    /** The file may prove unreadable. Until its rows are known, a run that is on file or has lost its path may be its own. */
    private void judgeBeforeReading(PaymentJournal journal, JournalledRuns journalled, TaggedIds ids) {
        PaymentRunMatcher runs = withoutRows(journal, journalled, ids);
        boolean anyOnFile = PaymentRunMatcher.existIn(folder());
        common.sending()
                .earlierTryMayHaveSent(
                        journal.memory().isRecovering() || (anyOnFile && !Files.notExists(file)) || isKnownTo(runs));
    }

    private PaymentRunMatcher withoutRows(PaymentJournal journal, JournalledRuns journalled, TaggedIds ids) {
        ForgottenRuns forgotten = ForgottenRuns.in(journal.memory(), ids, List.of(), (_, _) -> false);
        return new PaymentRunMatcher(folder(), file, List.of(), Optional.of(forgotten), Optional.of(journalled));
    }

    private boolean isKnownTo(PaymentRunMatcher runs) {
        return runName == null ? runs.resemblesARun() : runs.has(runName);
    }

    private Wallet wallet(LedgerAccess ledger) {
        return ledger.wallet().with(new KeyNames(common).signers(keys));
    }

    private boolean isBankFile() {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".xml");
    }

    /** Validates, signs and sends one file's rows within one run. */
    private final class Payer {
        private final String name;
        private final PaymentRun run;
        private final PaymentRunMatcher runs;
        private final List<PaymentRow> rows;
        private final RowValidator vetting;
        private final ClientSession session;
        private final PaymentJournal journal;

        Payer(
                String name,
                PaymentRun run,
                PaymentRunMatcher runs,
                List<PaymentRow> rows,
                RowValidator vetting,
                ClientSession session,
                PaymentJournal journal) {
            this.name = name;
            this.run = run;
            this.runs = runs;
            this.rows = rows;
            this.vetting = vetting;
            this.session = session;
            this.journal = journal;
        }

        int pay(LedgerAccess ledger) {
            Reconciliation tally = run.tally(rows);
            requireCertain(tally);
            run.requireNoForgottenRefusal(tally.unsigned());
            int settledBefore = tally.settled();
            var problems = new FileProblems();
            tally.requireNoStrays(problems);
            boolean answering = true;
            boolean sent = false;
            for (int round = 0; round < MAX_ROUNDS && answering && problems.isEmpty() && !tally.isFinal(); round++) {
                PaymentRouter router = vetting.router(
                        new RouteFile(common.dir()).read(),
                        ProofBundle.from(ledger.genesis(), session.client(), timeout.duration()));
                List<RowValidator.ValidatedRows> validated = vetting.validate(tally.unsigned(), router, problems);
                boolean sending = problems.isEmpty() && !onlyCheck;
                answering = sending && send(validated, router, tally);
                sent |= sending;
                tally = run.tally(rows);
                requireCertain(tally);
            }
            // A row that expired is validated again only after others have been paid. A problem found then must not be
            // reported as "nothing sent".
            if (!problems.isEmpty() && !sent) {
                return refuse(problems);
            }
            if (tally.isFinal() && !onlyCheck) {
                noteFinished();
            }
            return report(name, tally, settledBefore, problems, ledger);
        }

        /** A journal that is still recovering may lack a later attempt at any row that it does not have as paid. */
        private void requireCertain(Reconciliation tally) {
            if (tally.settled() + tally.unknown() < tally.rows()) {
                journal.memory().requireRecovered();
            }
        }

        /** The outcomes are in the journal, so a failure here must not keep them from being reported. */
        private void noteFinished() {
            try {
                runs.note(name, true);
            } catch (SetupException e) {
                common.progress("granary: " + e.getMessage() + ". The run will be listed as unfinished.");
            }
        }

        private boolean send(List<RowValidator.ValidatedRows> validated, PaymentRouter router, Reconciliation tally) {
            runs.note(name, false);
            common.sending().beginSending();
            common.progress("Run %s: the file is sound. Rows: %,d. Still to pay: %,d."
                    .formatted(name, tally.rows(), validated.size() + tally.unknown()));
            var progress = new ProgressPrinter(
                    common, tally.settled() + tally.refusals().size(), tally.rows());
            boolean answering = run.pay(validated, router, session.client(), timeout.duration(), more -> {
                session.rememberOrWarn(journal.floor(), common::progress);
                progress.advance(more);
            });
            progress.end();
            return answering;
        }
    }

    private void catchUp(LedgerAccess ledger, ClientSession session, PaymentJournal journal, TaggedIds ids) {
        new JournalRecovery(
                        ledger.genesis(),
                        MemberFeeds.of(session.client()),
                        JournalAccess.of(journal),
                        ids,
                        ForgottenRuns.index(ids),
                        InstantSource.system())
                .catchUp(timeout.duration());
    }

    private PaymentsFolder payments() {
        return new PaymentsFolder(common.dir());
    }

    private Path folder() {
        return payments().path();
    }

    private List<FileProblems.Problem> tell(FileProblems problems) {
        List<FileProblems.Problem> all = problems.byLine();
        all.forEach(problem -> common.progress(file + ": " + problem));
        return all;
    }

    private int refuse(FileProblems problems) {
        List<FileProblems.Problem> all = tell(problems);
        String error = "%,d problem%s, so nothing more was signed".formatted(all.size(), all.size() == 1 ? "" : "s");
        common.progress("granary: " + error + ".");
        if (common.json()) {
            var json = new LinkedHashMap<String, Object>();
            json.put("error", error);
            json.put("problems", all);
            common.print(json, "");
        }
        return ExitCode.BAD_INPUT;
    }

    private int report(
            String name, Reconciliation tally, int settledBefore, FileProblems problems, LedgerAccess ledger) {
        writeReport(tally);
        var json = new LinkedHashMap<String, Object>();
        json.put("run", name);
        json.put("rows", tally.rows());
        json.put("settled", tally.settled());
        json.put("settled_before", settledBefore);
        json.put("refused", tally.refusals());
        json.put("unknown", tally.unknown());
        json.put("unsent", tally.unsigned().size());
        if (!problems.isEmpty()) {
            json.put("problems", tell(problems));
        }
        common.print(json, summary(name, tally, settledBefore, ledger));
        if (onlyCheck) {
            return ExitCode.DONE;
        }
        if (!tally.isFinal()) {
            return ExitCode.UNKNOWN;
        }
        return tally.refusals().isEmpty() ? ExitCode.DONE : ExitCode.REFUSED;
    }

    private String summary(String name, Reconciliation tally, int settledBefore, LedgerAccess ledger) {
        if (settledBefore == tally.rows()) {
            return "All %,d rows were paid already, in run %s, so nothing was sent.%nTo pay them afresh, add --run and a new name."
                    .formatted(tally.rows(), name);
        }
        if (onlyCheck) {
            return "The file is sound. %,d of its %,d rows remain to be paid."
                    .formatted(tally.unknown() + tally.unsigned().size(), tally.rows());
        }
        var lines = new ArrayList<String>();
        lines.add("%,d of %,d rows are settled%s, each with a verified receipt."
                .formatted(
                        tally.settled(),
                        tally.rows(),
                        settledBefore == 0 ? "" : " (%,d of them earlier)".formatted(settledBefore)));
        List<Reconciliation.Refusal> refusals = tally.refusals();
        if (!refusals.isEmpty()) {
            lines.add("%,d were refused. --report lists them all, and --retry-refused tries them again."
                    .formatted(refusals.size()));
            refusals.stream()
                    .limit(MOST_REFUSALS_LISTED)
                    .forEach(row -> lines.add("  line " + row.line() + ": " + row.outcome()));
        }
        if (!tally.isFinal()) {
            lines.add("%,d are unknown and %,d unsent. Run this again: nobody is paid twice.%n%s"
                    .formatted(tally.unknown(), tally.unsigned().size(), ClientSession.advice(ledger)));
        }
        return String.join("\n", lines);
    }

    private void writeReport(Reconciliation tally) {
        try {
            if (reportFile != null) {
                AtomicFile.write(reportFile, tally.toCsv());
            }
        } catch (IOException e) {
            common.progress("granary: cannot write the report: " + e + ". Run this again to get it.");
        }
    }
}
