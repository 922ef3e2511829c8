package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.member.node.NodeConfig;
import granary.ordering.OrderingNode;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.StoppedNode;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code node fence} command marks a stopped orderer's data as old, so that it cannot equivocate after its vote mark
 * was restored together with its data.
 */
@Command(
        name = "fence",
        description = {
            "Tell a stopped orderer that its data is old. Use it after restoring its whole folder or machine, before starting"
                    + " the node. It notices by itself if only its data folder was restored.",
            "The orderer will not vote in any view in which it may have voted before. Until it is ready again it counts"
                    + " as faulty, and fencing a third or more of the orderers at once halts ordering until the members make a 'recovery'."
        })
final class NodeFenceCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(paramLabel = "ordering:INDEX", description = "Such as ordering:3.")
    NodeId node;

    @Option(names = "--config", paramLabel = "FILE", description = "The node's TOML file, as given to 'node run'.")
    @Nullable
    Path config;

    @Option(names = "--genesis", paramLabel = "FILE", description = "With --data, for a node outside a local network.")
    @Nullable
    Path genesis;

    @Option(names = "--data", paramLabel = "DIR", description = "With --genesis: the node's data.")
    @Nullable
    Path data;

    @Override
    public Integer call() {
        if (node.layer() != Layer.ORDERING) {
            throw new SetupException(
                    "only orderers are fenced. For a restored executor, make its mark, such as mark/execution-0, an empty file. A storage node needs nothing");
        }
        StoppedNode stopped = locate();
        Epoch network = stopped.epoch();
        stopped.amend(OrderingNode.forceFence(network, node));
        common.print(
                new TreeMap<>(Map.of("node", node.toString(), "fenced", true)),
                "%s will fence itself when it starts. That needs answers from %d other orderers that have lost nothing."
                        .formatted(node, network.ordering().quorum()));
        return ExitCode.DONE;
    }

    private StoppedNode locate() {
        if (config != null) {
            NodeFiles files = NodeConfig.read(config).files();
            return new StoppedNode(
                    files.directoryOf(GenesisFile.read(files.genesisFile()))
                            .directory()
                            .epoch(),
                    node,
                    files.dataDir());
        }
        if (genesis != null && data != null) {
            return new StoppedNode(GenesisFile.read(genesis), node, data);
        }
        if (genesis != null || data != null) {
            throw new SetupException("--genesis and --data go together");
        }
        try (LocalNetwork network = LocalNetwork.open(common.dir())) {
            if (!network.nodes().contains(node)) {
                throw new SetupException("this network has no " + node);
            }
            return new StoppedNode(network.epoch(), node, network.dataDir(node));
        }
    }
}
