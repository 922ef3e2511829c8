package granary.member.node;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.HeapRequirement;
import granary.execution.index.Indexing;
import granary.ordering.OrderingNode;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.NodeMachine;
import granary.runtime.NodeFiles;
import granary.runtime.NodeProcess;
import granary.runtime.SetupException;
import granary.runtime.link.ConnectionHook;
import granary.storage.StorageNode;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.function.BiFunction;

/** The program that a member runs: one layer's machine, with nothing wrapped around it. */
public final class ProductionNode {
    private static final int CANNOT_START = 2;

    private ProductionNode() {}

    /** Takes the configuration file. */
    public static void main(String[] args) throws InterruptedException {
        try {
            run(NodeConfig.read(Path.of(args[0])));
        } catch (SetupException | MalformedException e) {
            giveUp(String.valueOf(e.getMessage()));
        }
    }

    static void giveUp(String reasons) {
        reasons.lines().forEach(reason -> System.err.println("granary: " + reason));
        System.exit(CANNOT_START);
    }

    /** Until the process is told to stop. */
    public static void run(NodeConfig config) throws InterruptedException {
        NodeFiles files = config.files();
        Identity identity = files.identity();
        Address listen = config.listen().orElse(Address.of(identity.genesis().seat(identity.self())));
        InetSocketAddress metrics =
                config.metrics().map(Address::resolve).orElseGet(() -> NodeProcess.usualOperatorAddress(identity));
        NodeProcess.run(
                identity,
                files.dataDir(),
                listen.resolve(),
                metrics,
                ConnectionHook.NONE,
                machine(identity, files, config.indexing()));
    }

    public static BiFunction<Host, Disk, NodeMachine> machine(Identity identity, NodeFiles files, Indexing indexing) {
        return switch (identity.self().layer()) {
            case ORDERING -> (host, disk) -> new OrderingNode(identity, host, disk);
            case STORAGE -> (host, disk) -> new StorageNode(identity, host, disk);
            case EXECUTION -> {
                requireHeap(identity.genesis(), Runtime.getRuntime().maxMemory());
                OpeningAccounts accounts = GenesisFile.readAccounts(identity.genesis(), files.genesisFile());
                var tuning = ExecutionTuning.STANDARD.with(indexing);
                yield (host, disk) -> new ExecutionNode(identity, host, disk, accounts, tuning);
            }
        };
    }

    static void requireHeap(Genesis genesis, long heapBytes) {
        HeapRequirement needed = HeapRequirement.of(genesis);
        if (!needed.isMetBy(heapBytes)) {
            throw new SetupException(("an executor of this network needs %s, and this one has %,d MiB. Give its machine"
                            + " at least %,d MiB of memory, and do not lower -Xmx")
                    .formatted(needed.inWords(), heapBytes >> 20, Math.ceilDiv(needed.mebibytes() * 4, 3)));
        }
    }
}
