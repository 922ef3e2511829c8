package granary.cli.operate;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.execution.index.Indexing;
import granary.member.node.NodeConfig;
import granary.member.node.ProductionNode;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Be one node, in the foreground, until SIGTERM. Its key says which node it is.")
final class NodeRunCommand implements Callable<Integer> {
    @Mixin
    CommonOptions common;

    @Option(names = "--config", paramLabel = "FILE", description = "The node's TOML file, such as deploy/node.toml.")
    @Nullable
    Path config;

    @Option(
            names = "--genesis",
            paramLabel = "FILE",
            description = "Without --config: the genesis file. An executor also needs accounts.bin beside it.")
    @Nullable
    Path genesis;

    @Option(names = "--key", paramLabel = "FILE", description = "Without --config: the node's private key.")
    @Nullable
    Path key;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Without --config: the node's data. If there is none, it recovers as from a lost disk.")
    @Nullable
    Path data;

    @Option(
            names = "--index",
            paramLabel = "off|keep|rebuild",
            description = "Without --config: whether an executor keeps the index of entries (default: off).")
    @Nullable
    Indexing indexing;

    @Override
    public Integer call() throws InterruptedException {
        ProductionNode.run(configuration());
        return ExitCode.DONE;
    }

    private NodeConfig configuration() {
        if (config != null && genesis == null && key == null && data == null && indexing == null) {
            return NodeConfig.read(config);
        }
        if (config == null && genesis != null && key != null && data != null) {
            return new NodeConfig(
                    new NodeFiles(genesis, key, data),
                    Optional.empty(),
                    Optional.empty(),
                    true,
                    Objects.requireNonNullElse(indexing, Indexing.OFF));
        }
        throw new SetupException("give either --config FILE, or all of --genesis, --key and --data");
    }
}
