package granary.cli;

import granary.client.trade.Dossier;
import java.util.function.Consumer;

/** The course of a command that only reads. */
final class Enquiry {
    private Enquiry() {}

    static int run(CommonOptions common, TimeoutOption timeout, Consumer<Dossier> show) {
        Deadline deadline = timeout.deadline();
        try (Ledger ledger = Ledger.open(common.dir());
                var visit = new Visit(ledger, ledger.auditor())) {
            show.accept(visit.dossier(deadline));
            return ExitCode.DONE;
        }
    }
}
