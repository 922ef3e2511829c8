package granary.cli;

import granary.execution.ExecutionNode;
import granary.ordering.OrderingNode;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.NodeMachine;
import granary.runtime.NodeFiles;
import granary.runtime.NodeProcess;
import granary.storage.StorageNode;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Be one node, in the foreground, until stopped. Its key says which node it is.")
final class NodeRunCommand implements Callable<Integer> {
    @Mixin
    CommonOptions common;

    @Option(
            names = "--genesis",
            required = true,
            paramLabel = "FILE",
            description = "The genesis file. An executor also needs accounts.bin beside it.")
    Path genesis;

    @Option(names = "--key", required = true, paramLabel = "FILE", description = "The node's private key.")
    Path key;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description =
                    "The node's data. If it is missing or empty, the node recovers as one that has lost its disk.")
    Path data;

    @Override
    public Integer call() throws InterruptedException {
        Identity identity = new NodeFiles(genesis, key, data).identity();
        NodeProcess.run(identity, data, machine(identity));
        return ExitCode.DONE;
    }

    private BiFunction<Host, Disk, NodeMachine> machine(Identity identity) {
        return switch (identity.self().layer()) {
            case ORDERING -> (host, disk) -> new OrderingNode(identity, host, disk);
            case STORAGE -> (host, disk) -> new StorageNode(identity, host, disk);
            case EXECUTION -> {
                OpeningAccounts accounts = GenesisFile.readAccounts(identity.genesis(), genesis);
                yield (host, disk) -> new ExecutionNode(identity, host, disk, accounts);
            }
        };
    }
}
