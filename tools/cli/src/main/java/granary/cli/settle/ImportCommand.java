package granary.cli.settle;

import granary.backoffice.runs.RunLog;
import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.ending.UnfinishedException;
import granary.cli.folder.ClientSession;
import granary.cli.folder.DemoLedgerAccess;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberOption;
import granary.cli.folder.MemberUpgrade;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ControlTotals;
import granary.cli.terminal.ProgressPrinter;
import granary.cli.terminal.TimeoutOption;
import granary.client.keys.KeyView;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.member.accounts.ImportFile;
import granary.member.accounts.ImportKeys;
import granary.member.accounts.ImportRow;
import granary.migrate.OldImports;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Keyring;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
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
            "Nothing in CSV shows that rows were lost, so give --count and --total, from the system that made it.",
            "",
            "If it is interrupted, run it again, at any time and from any of the member's folders."
        })
final class ImportCommand extends BaseCommand implements RepeatableCommand {
    private static final String RUN_AGAIN = "Run this again: no balance is issued twice.";

    @Parameters(paramLabel = "FILE", description = "The accounts.")
    Path path;

    @Mixin
    ControlTotals totals;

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
    List<String> givenKeys = new ArrayList<>();

    @Mixin
    TimeoutOption timeout;

    @Override
    public boolean neverSends() {
        return onlyCheck;
    }

    @Override
    public Ending call() {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, member.orSelf(ledger))) {
            Ending ending = run(ledger, session);
            session.rememberOrWarn(session.client().floor(), common::progress);
            return ending;
        } catch (CompletionException e) {
            throw e.getCause() instanceof TimeoutException ? unanswered("No executor proved the accounts in time.") : e;
        }
    }

    private Ending run(LedgerAccess ledger, ClientSession session) {
        int self = member.orSelf(ledger);
        if (ledger instanceof DemoLedgerAccess && self != ledger.defaultMember()) {
            // 'up' upgrades only the member that pays. Any other can have used the folder only to import accounts.
            MemberUpgrade.onLocalNetwork(ledger, self, () -> List.of(new OldImports()), common::progress);
        }
        var log =
                new RunLog(session.paymentKeys(KeyLog.RUNS, timeout.duration(), common::progress), timeout.duration());
        var keys = new ImportKeys(ledger.paymentSecret(self));
        var _ = log.viewNow();
        ProofBundle proofBundle = ProofBundle.from(ledger.genesis(), session.client(), timeout.duration());
        var file = new ImportFile(
                path,
                totals.hasTotal(),
                self,
                number -> Keyring.of(ledger.accountKey(number).publicKey()),
                proofBundle);
        List<String> mismatches = totals.mismatches(file.size(), file.total());
        if (!mismatches.isEmpty()) {
            throw new SetupException(path + ": " + String.join(". Also, ", mismatches));
        }

        Wallet wallet = ledger.wallet().with(new KeyNames(common).signers(givenKeys));
        List<ImportRow> rows = file.remaining(
                () -> importedIn(log.view(), keys), wallet, proofBundle, session.client(), timeout.duration());
        int before = file.size() - rows.size();
        if (onlyCheck || rows.isEmpty()) {
            common.print(
                    counts(file, before, before),
                    rows.isEmpty()
                            ? "All %,d accounts were imported already, so nothing was signed.".formatted(before)
                            : "The file is sound. %,d of its %,d accounts remain to be imported."
                                    .formatted(rows.size(), file.size()));
            return Ending.DONE;
        }
        common.progress("The file is sound. Accounts: %,d. Still to import: %,d.".formatted(file.size(), rows.size()));

        return send(file, rows, log, new ImportSigner(self, ledger.clientKey(self), wallet, proofBundle, keys), ledger);
    }

    private static Predicate<ImportRow> importedIn(KeyView view, ImportKeys keys) {
        return row -> keys.isImported(row, view);
    }

    /** It signs no more once a transaction has not settled. */
    private Ending send(ImportFile file, List<ImportRow> rows, RunLog log, ImportSigner signer, LedgerAccess ledger) {
        int before = file.size() - rows.size();
        var random = new SecureRandom();
        List<List<ImportRow>> groups = ImportSigner.groups(rows);
        List<PaymentKey> names = groups.stream()
                .map(_ -> new PaymentKey(random.nextLong(), random.nextLong()))
                .toList();
        var progress = new ProgressPrinter(common, before, file.size());
        Map<PaymentKey, KeyUse> uses =
                log.use(names, (attempt, start) -> signer.sign(attempt, groups.subList(start, groups.size())), some -> {
                    progress.advance(
                            some.stream().mapToInt(use -> use.keys().size() - 1).sum());
                    return some.stream().allMatch(use -> use.outcome() == Outcome.SETTLED);
                });
        progress.end();
        int imported = before;
        Optional<String> refusal = Optional.empty();
        for (int index = 0; index < groups.size(); index++) {
            KeyUse use = uses.get(names.get(index));
            if (use != null && use.outcome() == Outcome.SETTLED) {
                imported += groups.get(index).size();
            } else if (use != null && refusal.isEmpty()) {
                refusal = Optional.of(explain(use.outcome(), groups.get(index), file));
            }
        }
        String words = "%,d of %,d accounts are imported%s, with verified receipts."
                .formatted(imported, file.size(), before == 0 ? "" : " (%,d of them earlier)".formatted(before));
        if (refusal.isPresent()) {
            throw new UnfinishedException(refusal.get(), counts(file, before, imported), words);
        }
        common.print(counts(file, before, imported), words);
        if (imported == file.size()) {
            return Ending.DONE;
        }
        common.progress("granary: the ledger did not answer in time. %s%n%s"
                .formatted(RUN_AGAIN, ClientSession.advice(ledger)));
        return Ending.UNKNOWN;
    }

    private static String explain(Outcome refusal, List<ImportRow> rows, ImportFile file) {
        return "the ledger changed after the check, and refused the lines %s together: %s. %s It names a row that is bad."
                .formatted(
                        rows.stream()
                                .map(row -> file.lineOf(row.account()))
                                .sorted()
                                .map(String::valueOf)
                                .collect(Collectors.joining(", ")),
                        RefusalAdvice.explain(refusal, rows.getFirst().operations()),
                        RUN_AGAIN);
    }

    private static Map<String, Object> counts(ImportFile file, int before, int imported) {
        var json = new LinkedHashMap<String, Object>();
        json.put("rows", file.size());
        json.put("imported", imported);
        json.put("imported_before", before);
        return json;
    }

    private static TradeException unanswered(String what) {
        return new TradeException(TradeException.Reason.UNANSWERED, what + " " + RUN_AGAIN);
    }
}
