package granary.testbed.bounds;

import granary.execution.HeapRequirement;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.localnet.NodeProgram;
import granary.localnet.NodeReport;
import granary.member.ceremony.NetworkTerms;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.HostedClient;
import granary.runtime.SetupException;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AdversaryPlanFile;
import granary.testbed.byzantine.plan.Lie;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a small network with the standard timing and the least heaps, while 14 members and a node of each layer do their
 * worst. It passes if no honest node dies and every honest call is answered. {@code scripts/fill-bounds} starts it.
 */
public final class BoundsTrial {
    private static final int FIRST_HOSTILE = 30;
    private static final int HOSTILE_MEMBERS = 14;
    private static final int UNREAD_CONNECTIONS = 12;

    /** With more of them to a holder, the member would use up its allowance there and could no longer fill its lane. */
    private static final int UNREAD_TO_HOLDERS = 4;

    /** An executor takes a snapshot once it is more than 512 blocks behind. */
    private static final long MISSED_BLOCKS = 600;

    private static final Duration BETWEEN_HANG_UPS = Duration.ofSeconds(45);
    private static final int PAGE_TIMEOUT_MILLIS = 2000;
    private static final long STEP_MILLIS = 20;
    private static final List<String> SHOWN =
            List.of("ids_in_window", "register_records", "lag_blocks", "pool", "unordered_weight");

    private final LocalNetwork network;
    private final Genesis genesis;
    private final Verifier verifier;
    private final List<NodeId> honest;
    private final Map<Layer, SortedMap<String, Long>> peaks = new ConcurrentSkipListMap<>();

    private volatile long highestHeight;

    private BoundsTrial(LocalNetwork network) {
        this.network = network;
        genesis = network.genesis();
        verifier = new Verifier(genesis, Ed25519.SCHEME);
        honest = genesis.nodes().stream().filter(node -> node.index() > 0).toList();
    }

    /** Takes an empty folder, the seconds for which to run, and the capacity. */
    public static void main(String[] args) throws InterruptedException, IOException {
        NetworkTerms usual = NetworkTerms.STANDARD;
        var terms = new NetworkTerms(
                Integer.parseInt(args[2]), usual.dispersers(), usual.tickMillis(), usual.delayMillis());
        var plan = new NetworkPlan(
                NetworkPlan.Size.SMALL, 2_000_000, 1_000_000_000, NetworkPlan.Signing.SHARED, true, terms);
        boolean passed;
        try (LocalNetwork network = LocalNetwork.create(Path.of(args[0]), plan);
                var hostile = new ClientRuntime(6);
                var members = new ClientRuntime(2)) {
            passed = new BoundsTrial(network).run(hostile, members, Duration.ofSeconds(Long.parseLong(args[1])));
        }
        System.out.println(passed ? "passed" : "FAILED");
        System.exit(passed ? 0 : 1);
    }

    private boolean run(ClientRuntime hostile, ClientRuntime members, Duration length)
            throws InterruptedException, IOException {
        NodeId learner = genesis.execution().nodes().getFirst();
        List<NodeId> started =
                genesis.nodes().stream().filter(node -> !node.equals(learner)).toList();
        network.start(started, NodeProgram.TESTBED);
        List<NodeId> late = network.awaitReady(started, Duration.ofMinutes(2));
        if (!late.isEmpty()) {
            throw new SetupException(late + " did not get ready: " + network.lastLogLine(late.getFirst()));
        }
        System.out.println("Each executor has " + HeapRequirement.of(genesis).inWords());
        var traffic = new HonestTraffic(members, verifier, network.keys());
        lie(Layer.STORAGE, Lie.FLOOD, Lie.HOARD, Lie.BAD_ENCODING);
        lie(Layer.ORDERING, Lie.SLOW_LEADER);
        NodeId laggard = genesis.execution().nodes().getLast();
        hostile.host(
                genesis,
                network.keys().node(learner),
                node -> node.layer() == Layer.EXECUTION && !node.equals(learner) && !node.equals(laggard),
                host -> new GreedyStateSyncClient(host, genesis));
        hostile.with(new UnreadConnections())
                .host(
                        genesis,
                        network.keys().node(learner),
                        laggard::equals,
                        host -> new GreedyStateSyncClient(host, genesis));
        startHostileMembers(hostile);
        Thread.ofPlatform().daemon().start(this::keepSampling);
        Thread.ofPlatform().daemon().start(() -> keepHangingUp(hostile));
        Thread.ofPlatform().daemon().start(() -> leaveBehind(laggard, length.dividedBy(5)));
        Thread.ofPlatform().daemon().start(() -> replaceLyingOrderer(hostile, length.dividedBy(2)));
        long startNanos = System.nanoTime();
        for (long millis = 0; millis < length.toMillis() && dead().isEmpty(); millis += STEP_MILLIS) {
            TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.MILLISECONDS.toNanos(millis) - System.nanoTime());
            traffic.step();
        }
        network.resume(List.of(laggard));
        boolean answered = traffic.report();
        for (NodeId node : honest) {
            Optional<ProcessHandle> process = network.process(node);
            System.out.println(node
                    + (process.isPresent() ? " " + HeapUse.of(process.get()) : " DIED: " + network.lastLogLine(node)));
        }
        peaks.forEach((layer, figures) -> System.out.println("Highest figures in " + layer + ": " + figures));
        long snapshots = highestOf(Layer.EXECUTION, "snapshot.adopted");
        System.out.println(laggard + " was paused, and " + (snapshots > 0 ? "took a snapshot" : "took NO snapshot"));
        return answered && dead().isEmpty();
    }

    /** The executor then replaces its ledger by a snapshot, under the flood and with a peer that does not read. */
    private void leaveBehind(NodeId executor, Duration delay) {
        LockSupport.parkNanos(delay.toNanos());
        network.pause(List.of(executor));
        for (long until = highestHeight + MISSED_BLOCKS; highestHeight < until; ) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
        network.resume(List.of(executor));
    }

    private void replaceLyingOrderer(ClientRuntime runtime, Duration delay) {
        LockSupport.parkNanos(delay.toNanos());
        NodeId liar = genesis.ordering().nodes().getFirst();
        network.kill(List.of(liar));
        var identity = new NodeIdentity(liar, network.keys().node(liar), verifier);
        runtime.host(genesis, identity.signer(), node -> !node.equals(liar), host -> new HeavyOrderer(host, identity));
    }

    /** Holders are spared, since a member that loses its links to them cannot fill its lane. */
    private void keepHangingUp(ClientRuntime runtime) {
        List<Signer> members = IntStream.range(FIRST_HOSTILE, FIRST_HOSTILE + HOSTILE_MEMBERS)
                .mapToObj(network.keys()::memberClient)
                .toList();
        List<NodeId> victims = List.of(NodeId.ordering(1), NodeId.execution(1));
        for (int round = 0; ; round++) {
            LockSupport.parkNanos(BETWEEN_HANG_UPS.toNanos());
            HangUps.attack(runtime, genesis, members, victims.get(round % victims.size()));
        }
    }

    private long highestOf(Layer layer, String metric) {
        return peaks.getOrDefault(layer, new TreeMap<>()).getOrDefault(metric, 0L);
    }

    private List<NodeId> dead() {
        return honest.stream().filter(node -> !network.mayBeRunning(node)).toList();
    }

    private void lie(Layer layer, Lie... lies) {
        NodeId liar = genesis.committee(layer).nodes().getFirst();
        new AdversaryPlanFile(network.dataDir(liar))
                .write(AdversaryPlan.NONE.with(
                        liar, Stream.of(lies).map(Lie::switchName).toList()));
    }

    private void startHostileMembers(ClientRuntime runtime) {
        var history = new GreedyRequests.History();
        var fillers = new HashMap<Principal, HostedClient<LaneFiller>>();
        IntStream.range(FIRST_HOSTILE, FIRST_HOSTILE + HOSTILE_MEMBERS).forEach(member -> {
            Signer key = network.keys().memberClient(member);
            var maker = new CostlyTransactions(genesis, member, key);
            fillers.put(
                    new MemberId(member),
                    runtime.host(
                            genesis,
                            key,
                            node -> node.layer() == Layer.STORAGE,
                            host -> new LaneFiller(host, verifier.batches().code(), maker, history::made)));
            runtime.host(genesis, key, _ -> true, host -> new GreedyRequests(host, genesis, member, history, true));
            for (int connection = 0; connection < UNREAD_CONNECTIONS; connection++) {
                boolean toHolders = connection < UNREAD_TO_HOLDERS;
                runtime.with(new UnreadConnections())
                        .host(
                                genesis,
                                key,
                                node -> toHolders || node.layer() != Layer.STORAGE,
                                host -> new GreedyRequests(host, genesis, member, history, false));
            }
        });
        NodeId orderer = genesis.ordering().nodes().getLast();
        // The hostile members' own links to the orderers are full, so this one borrows the key of an idle member.
        runtime.host(
                genesis,
                network.keys().memberClient(FIRST_HOSTILE - 1),
                orderer::equals,
                host -> new OrderedBatches(host, orderer, batch -> {
                    history.ordered(batch);
                    Optional.ofNullable(fillers.get(batch.disperser()))
                            .ifPresent(filler -> filler.post(lane -> lane.ordered(batch)));
                }));
    }

    /** Only the page of metrics has this figure. */
    private long unsentBytes(NodeReport report) {
        String name = "granary_link_queue_bytes ";
        Optional<String> url = report.metricsUrl(genesis.seat(report.node()));
        if (url.isEmpty()) {
            return 0;
        }
        try (InputStream page = open(url.get())) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
                    .sum();
        } catch (IOException unanswered) {
            return 0;
        }
    }

    /** A node that is paused accepts the connection and never answers. */
    private static InputStream open(String url) throws IOException {
        URLConnection connection = URI.create(url).toURL().openConnection();
        connection.setConnectTimeout(PAGE_TIMEOUT_MILLIS);
        connection.setReadTimeout(PAGE_TIMEOUT_MILLIS);
        return connection.getInputStream();
    }

    private void keepSampling() {
        for (int round = 0; ; round++) {
            var now = new TreeMap<String, Long>();
            for (NodeReport report : network.status(honest, Duration.ofSeconds(2))) {
                SortedMap<String, Long> highest =
                        peaks.computeIfAbsent(report.node().layer(), _ -> new ConcurrentSkipListMap<>());
                highest.merge("link_queue_bytes", unsentBytes(report), Math::max);
                report.metrics().forEach((name, value) -> {
                    highest.merge(name, value, Math::max);
                    if (SHOWN.contains(name)) {
                        now.merge(name, value, Math::max);
                    }
                });
            }
            highestHeight = highestOf(Layer.EXECUTION, "sealed_height");
            if (round % 10 == 0) {
                System.err.println(Instant.now() + " " + now);
            }
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
    }
}
