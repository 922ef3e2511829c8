package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberOption;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.ProgressPrinter;
import granary.cli.terminal.Resumable;
import granary.cli.terminal.TimeoutOption;
import granary.client.answer.Answer;
import granary.client.journal.PaymentJournal;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.member.accounts.ImportFile;
import granary.member.accounts.ImportRow;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Keyring;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code account import} command opens the accounts in a CSV file, and issues each opening balance exactly once.
 */
@Command(
        name = "import",
        description = "Check a whole list of accounts, and then open each and issue its balance exactly once.",
        footer = {
            "",
            "FILE is the CSV that 'ceremony init --accounts' takes. The last two columns are optional:",
            "  serial,asset,balance,keys,threshold",
            "  5000,USD,1250.00,,",
            "",
            "If it is interrupted, run it again from the same --dir, at any time."
        })
final class ImportCommand extends BaseCommand implements Callable<Integer>, Resumable {
    private static final String JOURNAL = "imports";
    private static final String RUN_AGAIN = "Run this again: no balance is issued twice.";

    @Parameters(paramLabel = "FILE", description = "The accounts.")
    Path path;

    @Mixin
    MemberOption member;

    // Finds a file's mistakes before anything is signed, in 6.4 s for a million accounts whose import took 49.3 s. Off
    // because it imports nothing. Turn it on for a new file. See journal/importing-accounts.md.
    @Option(names = "--check", description = "Only check the file, and say how much of it remains to be imported.")
    boolean onlyCheck;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "An issuer's key besides the folder's: a name or a file. Repeatable.")
    List<String> keys = new ArrayList<>();

    @Mixin
    TimeoutOption timeout;

    @Override
    public boolean mayResume(Path dir) {
        return !Files.notExists(dir.resolve(JOURNAL));
    }

    @Override
    public Integer call() {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, member.orSelf(ledger));
                PaymentJournal journal = PaymentJournal.open(common.dir().resolve(JOURNAL), ledger.genesis())) {
            session.rememberOrWarn(journal.floor(), common::progress);
            int exitCode = run(ledger, session, journal);
            session.rememberOrWarn(journal.floor(), common::progress);
            return exitCode;
        } catch (CompletionException e) {
            throw e.getCause() instanceof TimeoutException ? unanswered("No executor proved the accounts in time.") : e;
        }
    }

    private int run(LedgerAccess ledger, ClientSession session, PaymentJournal journal) {
        var earlier = new ImportJournal(journal, session.client(), timeout.duration());
        common.sending().earlierTryMayHaveSent(earlier.mayHaveOpened(_ -> true));
        int self = member.orSelf(ledger);
        Wallet wallet = ledger.wallet().with(new KeyNames(common).signers(keys));
        Signer memberKey = wallet.memberKey(self)
                .orElseThrow(() -> new SetupException("this folder does not have the key of member " + self));
        ProofBundle proofBundle = ProofBundle.from(ledger.genesis(), session.client(), timeout.duration());
        var file = new ImportFile(
                path, self, number -> Keyring.of(ledger.accountKey(number).publicKey()), proofBundle);
        common.sending().earlierTryMayHaveSent(earlier.mayHaveOpened(file::lists));
        if (!earlier.resolve(file, !onlyCheck)) {
            throw unanswered("Some rows that an earlier run signed may still run, for five minutes from then.");
        }
        List<ImportRow> rows =
                file.remaining(earlier.imported(), wallet, proofBundle, session.client(), timeout.duration());
        int before = file.size() - rows.size();
        if (onlyCheck || rows.isEmpty()) {
            report(
                    file,
                    before,
                    before,
                    rows.isEmpty()
                            ? "All %,d accounts were imported already, so nothing was signed.".formatted(before)
                            : "The file is sound. %,d of its %,d accounts remain to be imported."
                                    .formatted(rows.size(), file.size()));
            return ExitCode.DONE;
        }
        common.progress("The file is sound. Accounts: %,d. Still to import: %,d.".formatted(file.size(), rows.size()));
        var progress = new ProgressPrinter(common, before, file.size());
        int known = earlier.imported().size();
        common.sending().beginSending();
        Optional<ImportJournal.Failure> failure =
                earlier.send(new ImportSigner(self, memberKey, wallet, proofBundle).lots(rows), progress::advance);
        progress.end();
        int imported = before + earlier.imported().size() - known;
        String words = "%,d of %,d accounts are imported%s, with verified receipts."
                .formatted(imported, file.size(), before == 0 ? "" : " (%,d of them earlier)".formatted(before));
        failure.ifPresent(failed -> common.progress("granary: " + explain(failed, file, ledger)));
        report(file, before, imported, words);
        return failure.map(failed -> failed.answer() instanceof Answer.Refused ? ExitCode.REFUSED : ExitCode.UNKNOWN)
                .orElse(ExitCode.DONE);
    }

    private static String explain(ImportJournal.Failure failure, ImportFile file, LedgerAccess ledger) {
        if (!(failure.answer() instanceof Answer.Refused refused)) {
            return "the ledger did not answer in time. %s%n%s".formatted(RUN_AGAIN, ClientSession.advice(ledger));
        }
        return "the ledger changed after the check, and refused the lines %s together: %s. %s It names a row that is bad."
                .formatted(
                        failure.rows().stream()
                                .map(row -> file.lineOf(row.account()))
                                .sorted()
                                .map(String::valueOf)
                                .collect(Collectors.joining(", ")),
                        RefusalAdvice.explain(
                                refused.outcome(), failure.rows().getFirst().operations()),
                        RUN_AGAIN);
    }

    private void report(ImportFile file, int before, int imported, String words) {
        var json = new LinkedHashMap<String, Object>();
        json.put("rows", file.size());
        json.put("imported", imported);
        json.put("imported_before", before);
        common.print(json, words);
    }

    private static TradeException unanswered(String what) {
        return new TradeException(TradeException.Reason.UNANSWERED, what + " " + RUN_AGAIN);
    }
}
