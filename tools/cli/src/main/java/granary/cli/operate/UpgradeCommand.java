package granary.cli.operate;

import granary.backoffice.iso20022.IbanTable;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberUpgrade;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.gateway.GatewayConfig;
import granary.migrate.OldFilePayer;
import granary.migrate.OldGateway;
import granary.migrate.OldImports;
import granary.migrate.OldPayer;
import granary.migrate.OldRuns;
import granary.migrate.Upgrade;
import granary.protocol.genesis.Timing;
import granary.runtime.ClientRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code upgrade} command puts on the ledger the keys, files and runs that a member paid under release 0.2. */
@Command(
        name = "upgrade",
        description = {
            "Import what this member paid under release 0.2, so that none of it pays again.",
            "Stop the member's old gateways and 'pay' first, and run this in each of their folders. It pays nothing,"
                    + " and can be killed and repeated."
        })
public final class UpgradeCommand extends BaseCommand implements Callable<Integer> {
    @Option(
            names = "--java-journals",
            arity = "0..*",
            paramLabel = "FOLDER",
            description =
                    "Import instead the PaymentJournals of all the member's Java programs, and let KeyedPayer pay."
                            + " Name none if they kept none.")
    @Nullable
    List<Path> javaJournals;

    @Override
    public Integer call() {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
            if (!ledger.genesis().predatesPaymentKeys()) {
                report(new Upgrade.Summary(0, 0), "This ledger has always had payment keys, so nothing is imported.");
                return ExitCode.DONE;
            }
            try (var session = new ClientSession(ledger, ledger.defaultMember());
                    var runtime = new ClientRuntime(1);
                    Upgrade upgrade =
                            MemberUpgrade.begin(ledger, ledger.defaultMember(), session, runtime, common::progress)) {
                if (javaJournals != null) {
                    report(
                            upgrade.importApplications(javaJournals),
                            "Imported %d journals of Java programs.".formatted(javaJournals.size()));
                    return ExitCode.DONE;
                }
                // Any node may have kept an old transaction back, so its whole window must pass.
                Timing timing = ledger.genesis().timing();
                Upgrade.Summary done = upgrade.run(
                        ledger.dir(),
                        payers(ledger.dir()),
                        Duration.ofMillis(timing.idWindowMillis() + timing.idSkewMillis()));
                report(
                        done,
                        "Imported %d journals, and %,d transactions that they lacked. Member %d's payers can now pay."
                                .formatted(done.journals(), done.traces(), ledger.defaultMember()));
            }
            return ExitCode.DONE;
        }
    }

    static void onLocalNetwork(LedgerAccess ledger, Consumer<String> progress) {
        MemberUpgrade.onLocalNetwork(ledger, ledger.defaultMember(), () -> payers(ledger.dir()), progress);
    }

    private static List<OldPayer> payers(Path dir) {
        GatewayConfig gateway = GatewayConfig.of(dir);
        return List.of(
                new OldGateway(folder -> GatewayConfig.of(folder).data()),
                new OldRuns(),
                new OldImports(),
                new OldFilePayer(gateway.fileJournal(), IbanTable.read(gateway.ibans())));
    }

    private void report(Upgrade.Summary done, String inWords) {
        common.print(new TreeMap<>(Map.of("journals", done.journals(), "found_on_ledger", done.traces())), inWords);
    }
}
