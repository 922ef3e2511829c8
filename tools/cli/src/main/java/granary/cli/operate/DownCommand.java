package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** The {@code down} command stops a local network's nodes and gateway, and keeps their data. */
@Command(name = "down", description = "Stop the local network's nodes and gateway. Its data is kept.")
public final class DownCommand extends BaseCommand implements Callable<Integer> {

    @Override
    public Integer call() {
        int stopped = LocalNetwork.stopAll(common.dir()).size();
        common.print(
                Map.of("stopped", stopped),
                stopped == 0
                        ? "No node was running from " + common.dir() + "."
                        : "Stopped " + stopped + " nodes. The ledger is kept in " + common.dir() + ".");
        return ExitCode.DONE;
    }
}
