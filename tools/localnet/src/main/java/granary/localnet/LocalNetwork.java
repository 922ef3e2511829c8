package granary.localnet;

import granary.client.sign.Wallet;
import granary.custody.KeyFolder;
import granary.execution.index.IndexMode;
import granary.member.charter.NewestDirectory;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OtherProtocolException;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Timing;
import granary.protocol.membership.Directory;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates, starts, stops and inspects a test network of real processes that is kept in one folder. The folder has the
 * whole network, or one host of a multi-host trial. A user's mistake is a {@link SetupException}. This class is
 * thread-safe.
 */
public final class LocalNetwork implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration GUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(250);
    static final int EXCHANGE = NetworkPlan.MEMBERS - 1;

    private final NetworkFolder networkFolder;
    private final NetworkPlan plan;
    private final Genesis genesis;
    private final Optional<DemoKeys> keys;
    private final LocalRoster roster;
    private final NodeProcesses processes;
    private final PortRange ports;
    private @Nullable ClientRuntime runtime;
    private @Nullable OperatorClient operator;

    private LocalNetwork(NetworkFolder networkFolder, Genesis genesis, Function<Directory, PortRange> ports) {
        this.networkFolder = networkFolder;
        this.genesis = genesis;
        plan = PlanFile.read(networkFolder.plan());
        keys = Files.exists(networkFolder.clientKey())
                ? Optional.empty()
                : Optional.of(new DemoKeys(KeyFile.read(networkFolder.secret()), plan.signing()));
        processes = new NodeProcesses(networkFolder);
        roster = new LocalRoster(networkFolder, genesis);
        this.ports = ports.apply(roster.directory());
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
        return create(dir, plan, created, timing, plan.size()::of);
    }

    /** Creates the folder with layers of sizes that no plan can ask for. */
    public static LocalNetwork create(Path dir, NetworkPlan plan, ToIntFunction<Layer> sizes) {
        return create(dir, plan, Instant.now(), plan.terms().timing(), sizes);
    }

    private static LocalNetwork create(
            Path dir, NetworkPlan plan, Instant created, Timing timing, ToIntFunction<Layer> sizes) {
        var networkFolder = new NetworkFolder(dir);
        try {
            Files.createDirectories(networkFolder.dir());
        } catch (IOException e) {
            throw new SetupException("cannot make the folder " + networkFolder.dir() + ": " + e, e);
        }
        PortRange ports =
                PortRange.findFree(Stream.of(Layer.values()).mapToInt(sizes).sum());
        try {
            var network = new LocalNetwork(
                    networkFolder,
                    networkFolder.exclusively(
                            () -> new LocalNetworkCreator(networkFolder, plan, sizes).found(ports, created, timing)),
                    _ -> ports);
            network.processes.onKeysMade(networkFolder.homes());
            return network;
        } catch (RuntimeException e) {
            ports.close();
            throw e;
        }
    }

    /** A stopped folder that was copied or moved first takes ports of its own, so that nothing reaches its original. */
    public static LocalNetwork open(Path dir) {
        var folder = new NetworkFolder(dir);
        LocalNetwork network = openUnchanged(dir);
        try {
            if (folder.isTrial() || !new FolderMove(folder).isDisplaced()) {
                return network;
            }
        } catch (IOException e) {
            network.close();
            throw SetupException.unreadable(dir, e);
        }
        network.close();
        return openToResume(dir, System.err::println);
    }

    /** Opens a network in order to read its files. Its addresses may be those of the folder that it was copied from. */
    public static LocalNetwork openUnchanged(Path dir) {
        var networkFolder = new NetworkFolder(dir);
        if (!networkFolder.holdsNetwork()) {
            throw new SetupException(
                    "there is no ledger in " + networkFolder.dir() + "; " + CommandName.TYPED + " up creates one");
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
            return openUnchanged(dir);
        }
        return folder.exclusively(() -> {
            if (!processes.running(folder.homes()).isEmpty()) {
                return openUnchanged(dir).requireThisRelease();
            }
            openUnchanged(dir).close();
            PortRange ports = new FolderMove(folder).adapt(progress);
            return new LocalNetwork(folder, GenesisFile.read(folder.genesis()), _ -> ports);
        });
    }

    private LocalNetwork requireThisRelease() {
        if (status().stream().anyMatch(report -> report.state().equals(NodeReport.OTHER_RELEASE))) {
            close();
            throw new SetupException(
                    "the nodes in " + dir() + " run " + OtherReleases.IN_WORDS + ". Stop them with " + CommandName.TYPED
                            + " down, and then " + CommandName.TYPED + " up resumes the ledger with this one");
        }
        return this;
    }

    /** Stops whatever runs from the folder, even if its genesis file is broken, and returns the nodes that ran. */
    public static List<NodeId> stopAll(Path dir) {
        new LocalGateway(dir).stop();
        var folder = new NetworkFolder(dir);
        var processes = new NodeProcesses(folder);
        List<NodeHome> running = processes.running(folder.homes());
        processes.stop(running);
        return running.stream().map(NodeHome::seat).toList();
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

    public Directory directory() {
        return roster.directory();
    }

    /** Takes a directory that a client has verified, if it is of a later epoch. */
    public void learn(Directory verified) {
        roster.takeIfLater(verified);
    }

    /** The newest epoch that is known in this folder. */
    public Epoch epoch() {
        return directory().epoch();
    }

    /** The seats that are not vacant. A seat always stands for the node that has it in that epoch. */
    public List<NodeId> nodes() {
        return epoch().terms().seated();
    }

    /** Returns the folders of all nodes, the newcomers and the leavers among them. */
    public List<NodeHome> homes() {
        return networkFolder.homes();
    }

    public Path genesisFile() {
        return networkFolder.genesis();
    }

    public DemoKeys keys() {
        return keys.orElseThrow(() -> new SetupException(
                "this host only runs nodes. The accounts' keys are in the folders of the load hosts"));
    }

    /** A gateway keeps its wallet across charters, so the wallet looks up each member's key in the folder's newest directory. */
    public Wallet wallet() {
        return new DemoWallet(
                keys(),
                new KeyFolder(dir()),
                member -> keys().clientIn(roster.reread().epoch(), member));
    }

    public Signer clientKey(int member) {
        return keys().clientIn(epoch(), member)
                .orElseThrow(() -> new SetupException(
                        "member " + member + " has been removed, or its key was not made in this folder"));
    }

    public boolean isTrial() {
        return networkFolder.isTrial();
    }

    /** Returns the nodes that run from this folder. */
    public List<NodeId> hosted() {
        return nodes().stream().filter(node -> !isElsewhere(node)).toList();
    }

    public boolean isElsewhere(NodeId node) {
        return isTrial() && Files.notExists(networkFolder.home(node));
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
            for (NodeId node : hosted()) {
                if (process(node).isEmpty()) {
                    DataMove.move(
                            dataDir(node),
                            under.toAbsolutePath()
                                    .resolve(roster.holderOf(node).dir().getFileName()));
                }
            }
            return under;
        });
    }

    /** Refuses a node that does not run from this folder. */
    public void requireHosted(NodeId node) {
        if (!epoch().has(node)) {
            throw new SetupException("there is no %s: this network has %s:0 to %s:%d"
                    .formatted(
                            node,
                            node.layer(),
                            node.layer(),
                            epoch().committee(node.layer()).size() - 1));
        }
        if (epoch().seat(node).isVacant()) {
            throw new SetupException(
                    "the seat %s is vacant. %s amend --replace %s fills it".formatted(node, CommandName.TYPED, node));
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
            throw new SetupException("set 'index' in " + roster.holderOf(node).config() + " instead");
        }
        var _ = networkFolder.exclusively(() -> {
            roster.holderOf(node).configure(true, indexing);
            return indexing;
        });
    }

    public Path dataDir(NodeId node) {
        return roster.holderOf(node).files().dataDir();
    }

    public Path configFile(NodeId node) {
        return roster.holderOf(node).config();
    }

    public Path logFile(NodeId node) {
        return roster.holderOf(node).log();
    }

    public Optional<ProcessHandle> process(NodeId node) {
        return processes.of(roster.holderOf(node));
    }

    /** Starts the nodes that are not running, and returns them without waiting for them. */
    public List<NodeId> start(Collection<NodeId> nodes, NodeProgram nodeProgram) {
        nodes.forEach(this::requireHosted);
        return startIn(roster.holdersOf(nodes), nodeProgram);
    }

    public List<NodeId> startIn(List<NodeHome> homes, NodeProgram nodeProgram) {
        return processes.start(homes, directory(), nodeProgram).stream()
                .map(NodeHome::seat)
                .toList();
    }

    /** Starts the newcomers and the leavers of an amendment that was interrupted. */
    public void startGuests(NodeProgram nodeProgram) {
        Stream.of(Role.NEWCOMER, Role.LEAVER)
                .map(roster::homesOf)
                .filter(homes -> !homes.isEmpty())
                .forEach(homes -> startIn(homes, nodeProgram));
    }

    public void killAll() {
        processes.kill(homes());
    }

    /** Sends SIGTERM, then SIGKILL to any that linger, and waits. */
    public void stop(Collection<NodeId> nodes) {
        processes.stop(roster.holdersOf(nodes));
    }

    /** Sends SIGKILL, and waits. */
    public void kill(Collection<NodeId> nodes) {
        processes.kill(roster.holdersOf(nodes));
    }

    public void pause(Collection<NodeId> nodes) {
        processes.signal("STOP", roster.holdersOf(nodes));
    }

    public void resume(Collection<NodeId> nodes) {
        processes.signal("CONT", roster.holdersOf(nodes));
    }

    /** Waits, and returns the nodes that are still not ready and verified, since the caller may wipe one next. It does not wait for one whose process has ended. */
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
        long known = epoch().number();
        List<NodeReport> reports = status(nodes(), STATUS_TIMEOUT);
        if (reports.stream().anyMatch(NodeReport::hasAnswered)) {
            roster.learn(NewestDirectory.inLineWith(NodeReport.memberships(reports), operator()));
        }
        return epoch().number() == known ? reports : status();
    }

    /** Reports on the newcomers, or on the leavers. */
    public List<NodeReport> statusOf(Role guests) {
        return statusOf(guests, _ -> true, GUEST_TIMEOUT);
    }

    List<NodeReport> statusOf(Role guests, Predicate<NodeId> wanted, Duration timeout) {
        var asked = new LinkedHashMap<Peer, PublicKey>();
        roster.guests(guests).forEach((seat, key) -> asked.put(new Guest(guests, seat), key));
        asked.keySet().removeIf(guest -> !wanted.test((NodeId) guest.principal()));
        return new LocalStatus(this, roster, processes).of(asked, timeout);
    }

    public List<NodeReport> status(Collection<NodeId> nodes, Duration timeout) {
        var asked = new LinkedHashMap<Peer, PublicKey>();
        nodes.forEach(node -> asked.put(node, epoch().terms().seat(node).key()));
        return new LocalStatus(this, roster, processes).of(asked, timeout);
    }

    /** Returns the last line of the node's log, which says why its process ended, if it has. */
    public String lastLogLine(NodeId node) {
        return NodeProcesses.lastLogLine(roster.holderOf(node).log());
    }

    /** The client connects as the exchange, or as the owner of a trial's host, and is closed with this network. */
    public synchronized OperatorClient operator() {
        if (operator == null) {
            runtime = new ClientRuntime(1);
            operator = OperatorClient.connect(
                    runtime,
                    DirectorySource.of(directory()),
                    keys.map(_ -> clientKey(EXCHANGE)).orElseGet(() -> NodeFiles.signer(networkFolder.clientKey())));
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

    /** A node that is ready but not verified is among these. */
    public List<NodeId> notReady(Collection<NodeId> nodes) {
        return status(nodes, Duration.ofSeconds(1)).stream()
                .filter(report -> !report.verified())
                .map(NodeReport::node)
                .toList();
    }

    /** The next {@link #operator} connects anew, with the exchange's present key. */
    synchronized void closeOperator() {
        if (runtime != null) {
            runtime.close();
        }
        runtime = null;
        operator = null;
    }

    LocalRoster roster() {
        return roster;
    }

    NodeProcesses processes() {
        return processes;
    }
}
