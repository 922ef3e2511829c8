package granary.testbed.commands;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.localnet.NodeProgram;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AdversaryPlanFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "lie", description = "Make a node of a network that was founded with --liars tell exactly these lies.")
final class NodeLieCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(index = "0", paramLabel = "LAYER:INDEX", description = "A node of this host.")
    NodeId node;

    @Parameters(
            index = "1..*",
            paramLabel = "NAME",
            description = "As in docs/liars.md, with 'disperser-' before a disperser's. None makes it honest again.")
    List<String> names = new ArrayList<>();

    @Override
    public Integer call() {
        try (LocalNetwork network = LocalNetwork.open(common.dir())) {
            network.requireHosted(node);
            if (network.nodeProgram() != NodeProgram.TESTBED) {
                throw new SetupException("these are production nodes, which cannot lie. Found a network with --liars");
            }
            new AdversaryPlanFile(network.dataDir(node)).write(adversaryPlan());
            common.print(Map.of("lies", names), node + (names.isEmpty() ? " is honest." : " now tells " + names + "."));
            return ExitCode.DONE;
        }
    }

    private AdversaryPlan adversaryPlan() {
        try {
            return AdversaryPlan.NONE.with(
                    node, names.stream().map(name -> "lie:" + name).toList());
        } catch (IllegalArgumentException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }
}
