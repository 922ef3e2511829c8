package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code node stop} command stops one node of a local network, and keeps its data. */
@Command(name = "stop", description = "Stop one node of the local network. Its data is kept.")
final class NodeStopCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(paramLabel = "LAYER:INDEX", description = "Such as ordering:3, storage:0 or execution:1.")
    NodeId node;

    @Override
    public Integer call() {
        try (LocalNetwork network = LocalNetwork.open(common.dir())) {
            network.requireHosted(node);
            boolean wasRunning = network.process(node).isPresent();
            network.stop(List.of(node));
            common.print(
                    Map.of("stopped", wasRunning ? 1 : 0), node + (wasRunning ? " has stopped." : " was not running."));
            return ExitCode.DONE;
        }
    }
}
