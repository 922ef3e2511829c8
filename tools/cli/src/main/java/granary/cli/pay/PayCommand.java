package granary.cli.pay;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ControlTotals;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
            "Nothing in CSV shows that rows were lost, so give --count and --total, from the system that made it.",
            "",
            "If it is interrupted, run it again, at any time and from any of the member's folders. It knows the",
            "payments whatever the file is called. If another run has had one of its payers pay the same payee, it",
            "wants --run: that run's name to go on with it, or a new name to pay every row.",
            "",
            "FILE.xml is an ISO 20022 pain.001, and its --report is a pain.002. See docs/bank-files.md."
        })
public final class PayCommand extends BaseCommand implements RepeatableCommand {
    @Parameters(paramLabel = "FILE", description = "The payments.")
    Path file;

    @Mixin
    ControlTotals totals;

    @Option(
            names = "--run",
            paramLabel = "NAME",
            description = "The run that they belong to. Within a run, nothing is paid twice.")
    @Nullable
    String runName;

    @Option(
            names = "--replaces",
            paramLabel = "VERSION",
            description =
                    "The file is an edit of this version of the run. Without this option, pay tells you the number.")
    @Nullable
    Integer replaces;

    // Finds a file's mistakes before anything is signed. Off because it pays nothing. Turn it on for a new file, or to
    // see what a stopped run has left. Its time was not measured. See journal/paying-a-file.md.
    @Option(names = "--check", description = "Only check the file, and say how much of it remains to be paid.")
    boolean onlyCheck;

    // Pays refused rows without a new file. Off because repeating a command after a crash must not turn a refusal into
    // a payment. Turn it on once the cause of the refusals is mended. There is no gain to measure. See
    // journal/paying-a-file.md.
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
    public boolean neverSends() {
        return onlyCheck;
    }

    @Override
    public Ending call() throws IOException {
        if (replaces != null && runName == null) {
            throw new SetupException("--replaces needs --run, with the name of the run whose file was edited");
        }
        if (file.toString().toLowerCase(Locale.ROOT).endsWith(".xml")) {
            if (runName != null || retryRefused) {
                throw new SetupException("a pain.001 takes neither --run nor --retry-refused: its MsgId names its run");
            }
            if (totals.areGiven()) {
                throw new SetupException("a pain.001 takes neither --count nor --total: it has NbOfTxs and CtrlSum");
            }
            return new PaymentInitiationRun(this).call();
        }
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            return new CsvRun(this, ledger, session).call();
        }
    }

    void requireWritableReport() throws IOException {
        if (reportFile != null) {
            UserFiles.requireWritable(reportFile);
            if (Files.exists(reportFile) && Files.exists(file) && Files.isSameFile(reportFile, file)) {
                throw new SetupException("the report would overwrite the payments");
            }
        }
    }
}
