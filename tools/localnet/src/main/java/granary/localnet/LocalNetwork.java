package granary.localnet;

import granary.client.sign.Wallet;
import granary.custody.KeyFolder;
import granary.execution.index.IndexMode;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OtherProtocolException;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.Status;
import granary.runtime.ClientRuntime;
import granary.runtime.KeyFile;
import granary.runtime.NodeFiles;
import granary.runtime.OperatorClient;
import granary.runtime.SetupException;
import granary.runtime.link.OtherReleases;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates, starts, stops and inspects a test network of real processes that is kept in one folder. The folder has the
 * whole network, or one host of a multi-host trial. A user's mistake is a {@link SetupException}. This class is
 * thread-safe.
 */
public final class LocalNetwork implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int EXCHANGE = NetworkPlan.MEMBERS - 1;

    private final NetworkFolder networkFolder;
    private final NetworkPlan plan;
    private final Genesis genesis;
    private final Optional<DemoKeys> keys;
    private final Set<NodeId> hosted;
    private final NodeProcesses processes;
    private final PortRange ports;
    private @Nullable ClientRuntime runtime;
    private @Nullable OperatorClient operator;

    private LocalNetwork(NetworkFolder networkFolder, Genesis genesis, Function<Genesis, PortRange> ports) {
        this.networkFolder = networkFolder;
        this.genesis = genesis;
        plan = PlanFile.read(networkFolder.plan());
        keys = Files.exists(networkFolder.clientKey())
                ? Optional.empty()
                : Optional.of(new DemoKeys(KeyFile.read(networkFolder.secret()), plan.signing()));
        processes = new NodeProcesses(networkFolder);
        hosted = new TreeSet<>(networkFolder.isTrial() ? processes.nodes() : genesis.nodes());
        this.ports = ports.apply(genesis);
    }

    public static boolean exists(Path dir) {
        return new NetworkFolder(dir).holdsNetwork();
    }

    /** Creates the folder and starts nothing. Progress goes to standard error when there are many accounts. */
    public static LocalNetwork create(Path dir, NetworkPlan plan) {
        return create(dir, plan, Instant.now());
    }

    /** Creates the folder with a genesis of that date. */
    public static LocalNetwork create(Path dir, NetworkPlan plan, Instant created) {
        return create(dir, plan, created, plan.terms().timing());
    }

    /** Creates the folder with a timing that no plan can ask for, such as a short id window. */
    public static LocalNetwork create(Path dir, NetworkPlan plan, Instant created, Timing timing) {
        var networkFolder = new NetworkFolder(dir);
        try {
            Files.createDirectories(networkFolder.dir());
        } catch (IOException e) {
            throw new SetupException("cannot make the folder " + networkFolder.dir() + ": " + e, e);
        }
        PortRange ports = PortRange.findFree(
                Stream.of(Layer.values()).mapToInt(plan.size()::of).sum());
        try {
            var network = new LocalNetwork(
                    networkFolder,
                    networkFolder.exclusively(
                            () -> new LocalNetworkCreator(networkFolder, plan).found(ports, created, timing)),
                    _ -> ports);
            network.processes.onKeysMade();
            return network;
        } catch (RuntimeException e) {
            ports.close();
            throw e;
        }
    }

    public static LocalNetwork open(Path dir) {
        var networkFolder = new NetworkFolder(dir);
        if (!networkFolder.holdsNetwork()) {
            throw new SetupException("there is no ledger in " + networkFolder.dir() + "; ./granary up creates one");
        }
        try {
            return new LocalNetwork(networkFolder, GenesisFile.read(networkFolder.genesis()), PortRange::of);
        } catch (OtherProtocolException e) {
            throw e;
        } catch (MalformedException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Opens a network in order to start it. If it is stopped, it is first fitted to where its folder is now. */
    public static LocalNetwork openToResume(Path dir, Consumer<String> progress) {
        var folder = new NetworkFolder(dir);
        var processes = new NodeProcesses(folder);
        if (folder.isTrial() || !folder.holdsNetwork()) {
            return open(dir);
        }
        return folder.exclusively(() -> {
            if (!processes.running(processes.nodes()).isEmpty()) {
                return open(dir).requireThisRelease();
            }
            open(dir).close();
            PortRange ports = new FolderMove(folder).adapt(progress);
            return new LocalNetwork(folder, GenesisFile.read(folder.genesis()), _ -> ports);
        });
    }

    private LocalNetwork requireThisRelease() {
        if (status().stream().anyMatch(report -> report.state().equals(NodeReport.OTHER_RELEASE))) {
            close();
            throw new SetupException("the nodes in " + dir() + " run " + OtherReleases.IN_WORDS
                    + ". Stop them with ./granary down, and then ./granary up resumes the ledger with this one");
        }
        return this;
    }

    /** Stops whatever runs from the folder, even if its genesis file is broken, and returns the nodes that ran. */
    public static List<NodeId> stopAll(Path dir) {
        new LocalGateway(dir).stop();
        var processes = new NodeProcesses(new NetworkFolder(dir));
        List<NodeId> running = processes.running(processes.nodes());
        processes.stop(running);
        return running;
    }

    public Path dir() {
        return networkFolder.dir();
    }

    public NetworkPlan plan() {
        return plan;
    }

    public Genesis genesis() {
        return genesis;
    }

    public Path genesisFile() {
        return networkFolder.genesis();
    }

    public DemoKeys keys() {
        return keys.orElseThrow(() -> new SetupException(
                "this host only runs nodes. The accounts' keys are in the folders of the load hosts"));
    }

    public Wallet wallet() {
        return new DemoWallet(keys(), new KeyFolder(dir()));
    }

    public boolean isTrial() {
        return networkFolder.isTrial();
    }

    /** Returns the nodes that run from this folder. */
    public List<NodeId> hosted() {
        return List.copyOf(hosted);
    }

    public boolean isElsewhere(NodeId node) {
        return !hosted.contains(node);
    }

    /** A node on another host always counts as possibly running, since its process cannot be seen from here. */
    public boolean mayBeRunning(NodeId node) {
        return isElsewhere(node) || process(node).isPresent();
    }

    /** Returns the program that {@code up} starts here. */
    public NodeProgram nodeProgram() {
        return isTrial()
                ? networkFolder.exclusively(() -> NodeProgram.valueOf(
                        Files.readString(networkFolder.programFile()).strip()))
                : networkFolder.admitsLiars() ? NodeProgram.TESTBED : NodeProgram.PRODUCTION;
    }

    /** From now on, {@link #nodeProgram} is the testbed's program, whose nodes can be made Byzantine. */
    public void allowByzantineNodes() {
        var _ = networkFolder.exclusively(() -> Files.writeString(networkFolder.liars(), ""));
    }

    /** Moves the data of each stopped node of this host into a folder under the given one. */
    public void moveData(Path under) {
        var _ = networkFolder.exclusively(() -> {
            for (NodeId node : hosted) {
                if (process(node).isEmpty()) {
                    DataMove.move(
                            dataDir(node),
                            under.toAbsolutePath()
                                    .resolve(networkFolder.home(node).getFileName()));
                }
            }
            return under;
        });
    }

    /** Refuses a node that does not run from this folder. */
    public void requireHosted(NodeId node) {
        if (!genesis.has(node)) {
            throw new SetupException("there is no %s: this network has %s:0 to %s:%d"
                    .formatted(
                            node,
                            node.layer(),
                            node.layer(),
                            genesis.committee(node.layer()).size() - 1));
        }
        if (isElsewhere(node)) {
            throw new SetupException(node + " runs on " + genesis.seat(node).host() + ", from another folder");
        }
    }

    /** Sets whether an executor keeps the index, from its next start on. */
    public void setIndexing(NodeId node, IndexMode indexing) {
        requireHosted(node);
        if (node.layer() != Layer.EXECUTION) {
            throw new SetupException("only an executor can keep the index, and " + node + " is not one");
        }
        if (isTrial()) {
            throw new SetupException("set 'index' in " + networkFolder.config(node) + " instead");
        }
        var _ = networkFolder.exclusively(() -> {
            networkFolder.configure(node, true, indexing);
            return indexing;
        });
    }

    public Path dataDir(NodeId node) {
        return networkFolder.files(node).dataDir();
    }

    public Path configFile(NodeId node) {
        return networkFolder.config(node);
    }

    public Path logFile(NodeId node) {
        return networkFolder.log(node);
    }

    public Optional<ProcessHandle> process(NodeId node) {
        return processes.of(node);
    }

    /** Starts the nodes that are not running, and returns them without waiting for them. */
    public List<NodeId> start(Collection<NodeId> nodes, NodeProgram nodeProgram) {
        nodes.forEach(this::requireHosted);
        return processes.start(nodes, genesis, nodeProgram);
    }

    /** Sends SIGTERM, then SIGKILL to any that linger, and waits. */
    public void stop(Collection<NodeId> nodes) {
        processes.stop(nodes);
    }

    /** Sends SIGKILL, and waits. */
    public void kill(Collection<NodeId> nodes) {
        processes.kill(nodes);
    }

    public void pause(Collection<NodeId> nodes) {
        processes.signal("STOP", nodes);
    }

    public void resume(Collection<NodeId> nodes) {
        processes.signal("CONT", nodes);
    }

    /** Waits, and returns the nodes that are still not ready. It does not wait for one whose process has ended. */
    public List<NodeId> awaitReady(Collection<NodeId> nodes, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<NodeId> waiting = notReady(nodes);
        while (waiting.stream().anyMatch(this::mayBeRunning) && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL.toNanos());
            waiting = notReady(waiting);
        }
        return waiting;
    }

    public List<NodeReport> status() {
        return status(genesis.nodes(), STATUS_TIMEOUT);
    }

    public List<NodeReport> status(Collection<NodeId> nodes, Duration timeout) {
        List<CompletableFuture<NodeReport>> reports =
                nodes.stream().map(node -> report(node, timeout)).toList();
        return reports.stream().map(CompletableFuture::join).toList();
    }

    /** Returns the last line of the node's log, which says why its process ended, if it has. */
    public String lastLogLine(NodeId node) {
        return NodeProcesses.lastLogLine(networkFolder.log(node));
    }

    /** The client connects as the exchange, or as the owner of a trial's host, and is closed with this network. */
    public synchronized OperatorClient operator() {
        if (operator == null) {
            runtime = new ClientRuntime(1);
            operator = OperatorClient.connect(
                    runtime,
                    genesis,
                    keys.map(all -> all.memberClient(EXCHANGE))
                            .orElseGet(() -> NodeFiles.signer(networkFolder.clientKey())));
        }
        return operator;
    }

    /** Closing leaves the nodes running. */
    @Override
    public synchronized void close() {
        if (runtime != null) {
            runtime.close();
        }
        ports.close();
    }

    public List<NodeId> notReady(Collection<NodeId> nodes) {
        return status(nodes, Duration.ofSeconds(1)).stream()
                .filter(report -> !report.isReady())
                .map(NodeReport::node)
                .toList();
    }

    private CompletableFuture<NodeReport> report(NodeId node, Duration timeout) {
        if (!mayBeRunning(node) || processes.isPaused(node)) {
            return CompletableFuture.completedFuture(silent(node));
        }
        OperatorClient asker = operator();
        return asker.status(node, timeout)
                .handle((answer, _) -> (answer == null ? silent(node) : told(node, answer)).withRelease(answer, asker));
    }

    private NodeReport told(NodeId node, Status answer) {
        NodeStatus status = answer.status();
        return report(node, status.state().toString(), status.height(), status.detail(), answer.metrics());
    }

    private NodeReport silent(NodeId node) {
        if (isElsewhere(node)) {
            return report(node, NodeReport.UNREACHABLE, 0, "it did not answer", new TreeMap<>());
        }
        if (process(node).isEmpty()) {
            return report(node, NodeReport.STOPPED, 0, "", new TreeMap<>());
        }
        return processes.isPaused(node)
                ? report(node, NodeReport.PAUSED, 0, "", new TreeMap<>())
                : report(node, NodeReport.UNREACHABLE, 0, "it runs, but did not answer", new TreeMap<>());
    }

    private NodeReport report(NodeId node, String state, long height, String detail, SortedMap<String, Long> metrics) {
        Seat seat = genesis.seat(node);
        OptionalLong pid = process(node).stream().mapToLong(ProcessHandle::pid).findFirst();
        return new NodeReport(
                node, pid, Optional.of(dataDir(node)), seat.host() + ":" + seat.port(), state, height, detail, metrics);
    }
}
