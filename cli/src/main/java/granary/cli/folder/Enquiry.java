package granary.cli.folder;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.Deadline;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.client.trade.Dossier;
import java.util.function.Consumer;

/** The course of a command that only reads. */
public final class Enquiry {
    private Enquiry() {}

    public static int run(CommonOptions common, TimeoutOption timeout, Consumer<Dossier> show) {
        Deadline deadline = timeout.deadline();
        try (Ledger ledger = Ledger.open(common.dir());
                var visit = new Visit(ledger, ledger.auditor())) {
            show.accept(visit.dossier(deadline));
            return ExitCode.DONE;
        }
    }
}
