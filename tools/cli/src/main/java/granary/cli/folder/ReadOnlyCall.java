package granary.cli.folder;

import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.client.trade.ProofBundle;
import java.util.function.Consumer;

/** Runs a read-only command: it opens the ledger, and gives the command verified records within the timeout. */
public final class ReadOnlyCall {
    private ReadOnlyCall() {}

    public static int run(CommonOptions common, TimeoutOption timeout, Consumer<ProofBundle> show) {
        CommandDeadline deadline = timeout.deadline();
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            show.accept(session.proofBundle(deadline));
            return ExitCode.DONE;
        }
    }
}
