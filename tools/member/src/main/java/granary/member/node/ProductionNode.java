package granary.member.node;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.HeapRequirement;
import granary.files.settings.HostAndPort;
import granary.ordering.OrderingNode;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.OtherProtocolException;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.OpeningAccounts;
import granary.runtime.DirectorySource;
import granary.runtime.NodeProcess;
import granary.runtime.SetupException;
import granary.runtime.disk.VoteMarkFile;
import granary.runtime.link.ConnectionHook;
import granary.storage.StorageNode;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The main program of a member's node, which runs one layer's state machine with no test code around it. */
public final class ProductionNode {
    /**
     * A program that has just made a node's key puts its own process id in this variable, for that node's first start
     * only. It counts only from the parent process, so that it means nothing if it is copied or kept.
     */
    public static final String KEY_MAKER_VARIABLE = "GRANARY_KEY_MADE_BY";

    private static final int CANNOT_START = 2;

    private ProductionNode() {}

    /** The only argument is the configuration file. */
    public static void main(String[] args) throws InterruptedException {
        run(Path.of(args[0]), _ -> ConnectionHook.NONE, ProductionNode::machine);
    }

    /**
     * Runs a node until it is told to stop, and exits if it cannot start. Every node's process enters here.
     *
     * @param hook gives the hook on the node's connections, from its configuration
     * @param machine gives the factory of the node's state machine
     */
    public static void run(
            Path configFile,
            Function<NodeConfig, ConnectionHook> hook,
            BiFunction<NodeIdentity, NodeConfig, BiFunction<Host, Disk, NodeMachine>> machine)
            throws InterruptedException {
        // Digits and capitals must be the same on every machine, in names of files above all.
        Locale.setDefault(Locale.ROOT);
        try {
            NodeConfig config = NodeConfig.read(configFile);
            DirectorySource directory = config.files().directory();
            NodeIdentity identity = config.files().identityIn(directory.directory());
            Directory naming = config.files().naming(identity.signer(), directory.directory());
            if (identity.role() == Role.NEWCOMER) {
                config.files().requireFolderForDirectory();
                config.files().keepJoined(naming);
            }
            Address own = naming.addressOf(identity.signer().publicKey())
                    .orElseThrow(() -> new SetupException("the directory has no address for " + identity.self()
                            + ". Sign one with: granary node move"));
            InetSocketAddress listen = config.listen()
                    .map(HostAndPort::resolve)
                    .orElseGet(new HostAndPort(own.host(), own.port())::forCallers);
            InetSocketAddress metrics = config.metrics()
                    .map(HostAndPort::resolve)
                    .orElseGet(() -> NodeProcess.usualOperatorAddress(own.port()));
            NodeProcess.run(
                    identity,
                    directory,
                    config.files().dataDir(),
                    listen,
                    metrics,
                    hook.apply(config),
                    machine.apply(identity, config));
        } catch (SetupException | MalformedException e) {
            String.valueOf(e.getMessage()).lines().forEach(reason -> System.err.println("granary: " + reason));
            System.exit(e instanceof OtherProtocolException ? NodeProcess.UNREADABLE_DATA : CANNOT_START);
        }
    }

    public static BiFunction<Host, Disk, NodeMachine> machine(NodeIdentity identity, NodeConfig config) {
        return machine(identity, config, Runtime.getRuntime().maxMemory());
    }

    /** An executor refuses to start unless {@code heapBytes} is enough for whatever members may do. */
    public static BiFunction<Host, Disk, NodeMachine> machine(
            NodeIdentity identity, NodeConfig config, long heapBytes) {
        return switch (identity.self().layer()) {
            case ORDERING -> {
                VoteMarkFile mark = config.files().voteMark(identity.genesis().network(), identity.self());
                config.files().requireFolderForVoteMark(identity.self());
                yield (host, disk) -> new OrderingNode(
                        identity.in(host.membership().epoch()), host, mark.beside(disk, host.workers()));
            }
            case STORAGE -> {
                config.files().requireFolderForDirectory();
                var unused = new AtomicBoolean(isStartedByMakerOfKey());
                yield (host, disk) -> new StorageNode(
                        identity.in(host.membership().epoch()).withKeyUnused(unused.getAndSet(false)), host, disk);
            }
            case EXECUTION -> {
                OpeningAccounts accounts = AccountsFile.readBeside(
                        identity.genesis(), config.files().genesisFile());
                HeapRequirement needed = HeapRequirement.of(identity.epoch(), accounts);
                requireHeap(needed, heapBytes);
                var tuning = ExecutionTuning.STANDARD.with(config.indexing());
                VoteMarkFile mark = config.files().voteMark(identity.genesis().network(), identity.self());
                config.files().requireFolderForVoteMark(identity.self());
                yield (host, disk) -> new ExecutionNode(
                        identity.in(host.membership().epoch()),
                        host,
                        mark.beside(disk, host.workers()),
                        accounts,
                        tuning,
                        heapBytes);
            }
        };
    }

    private static boolean isStartedByMakerOfKey() {
        return ProcessHandle.current()
                .parent()
                .filter(parent -> Long.toString(parent.pid()).equals(System.getenv(KEY_MAKER_VARIABLE)))
                .isPresent();
    }

    static void requireHeap(HeapRequirement needed, long heapBytes) {
        if (!needed.isMetBy(heapBytes)) {
            throw new SetupException(("an executor of this network needs %s, and this one has %,d MiB. Give its machine"
                            + " at least %,d MiB of memory, and do not lower -Xmx")
                    .formatted(needed.inWords(), heapBytes >> 20, needed.machineMebibytes()));
        }
    }
}
