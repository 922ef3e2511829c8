package granary.testbed.bounds;

import granary.execution.HeapRequirement;
import granary.execution.ledger.dedup.IdWindow;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.localnet.NodeProgram;
import granary.member.ceremony.NetworkTerms;
import granary.protocol.chain.BlockBudget;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.HostedClient;
import granary.runtime.SetupException;
import granary.testbed.bench.fault.DiskImage;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AdversaryPlanFile;
import granary.testbed.byzantine.plan.Lie;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Runs a small network with the standard timing and the least heaps, while 14 members and a node of each layer do their
 * worst. It passes if no honest process dies, every honest call is answered, and the attacks really reached their bounds.
 * {@code scripts/fill-bounds} starts it.
 */
public final class BoundsTrial {
    /** An executor takes a snapshot once it is more than 512 blocks behind. */
    private static final long MISSED_BLOCKS = 600;

    private static final Duration TIME_TO_REPAIR = Duration.ofMinutes(5);
    private static final Duration AFTER_OUTAGE = Duration.ofSeconds(20);

    /** Honest members' thin batches and repeated transactions take the rest of the capacity. */
    private static final int FULL_WINDOW_PERCENT = 80;

    private static final NodeId FAULTY_HOLDER = NodeId.storage(0);
    private static final NodeId FAULTY_ORDERER = NodeId.ordering(0);
    private static final NodeId FAULTY_EXECUTOR = NodeId.execution(0);
    private static final NodeId LAGGARD = NodeId.execution(3);

    private final LocalNetwork network;
    private final LocalGateway gateway;
    private final Genesis genesis;
    private final Verifier verifier;
    private final List<NodeId> honest;
    private final NodeSampler sampler;
    private final List<String> failures = new ArrayList<>();

    private BoundsTrial(LocalNetwork network) {
        this.network = network;
        gateway = new LocalGateway(network.dir());
        genesis = network.genesis();
        verifier = new Verifier(genesis, Ed25519.SCHEME);
        honest = genesis.nodes().stream().filter(node -> node.index() > 0).toList();
        sampler = new NodeSampler(network, honest);
    }

    /** Takes an empty folder, the seconds for which to run, and the capacity. */
    public static void main(String[] args) throws InterruptedException, IOException {
        NetworkTerms usual = NetworkTerms.STANDARD;
        var terms = new NetworkTerms(
                Integer.parseInt(args[2]), usual.dispersers(), usual.tickMillis(), usual.delayMillis());
        var plan = new NetworkPlan(
                NetworkPlan.Size.SMALL, 2_000_000, 1_000_000_000, NetworkPlan.Signing.SHARED, true, terms);
        List<String> failures;
        try (LocalNetwork network = LocalNetwork.create(Path.of(args[0]), plan, BoundsTrial::sizeOf);
                var hostile = new ClientRuntime(6)) {
            failures = new BoundsTrial(network).run(hostile, Duration.ofSeconds(Long.parseLong(args[1])));
        }
        System.out.println(failures.isEmpty() ? "passed" : "FAILED: " + String.join("; ", failures));
        System.exit(failures.isEmpty() ? 0 : 1);
    }

    /** One executor lies while another is paused, and it takes seven to survive that. */
    private static int sizeOf(Layer layer) {
        return layer == Layer.EXECUTION ? 7 : NetworkPlan.Size.SMALL.of(layer);
    }

    private List<String> run(ClientRuntime hostile, Duration length) throws InterruptedException, IOException {
        startNodes();
        inBackground(Duration.ZERO, sampler::keepSampling);
        RegisterFiller.fillAll(hostile, verifier, network.keys());
        gateway.start();
        gateway.awaitListening();
        Duration window = Duration.ofMillis(IdWindow.spanMillis(genesis.timing()));
        Process traffic = HonestTraffic.start(network.dir(), window.plus(length), false);
        var attackers = new HostileMembers(hostile, verifier, network.keys());
        announce("The register is full, and hostile members begin to fill the id window");
        attackers.fillLanes();
        Thread.sleep(window);
        var heavyExecutor = new HeavyExecutor(
                genesis, network.keys().node(FAULTY_EXECUTOR), member -> !HostileMembers.includes(member));
        var heavyOrderer = new CompletableFuture<HostedClient<HeavyOrderer>>();

        announce("The other attacks begin");
        startLiars(hostile);
        attackers.askForTooMuch();
        inBackground(Duration.ZERO, attackers::keepHangingUp);
        inBackground(length.dividedBy(5), this::leaveBehind);
        inBackground(length.dividedBy(2), () -> {
            heavyOrderer.complete(replaceLyingOrderer(hostile));
            heavyExecutor.listen(FAULTY_EXECUTOR, genesis.seat(FAULTY_EXECUTOR));
        });
        inBackground(length.multipliedBy(2).dividedBy(3), this::replaceLyingHolder);
        awaitEndOf(traffic);
        network.resume(List.of(LAGGARD));
        require(heavyExecutor.report(), "no heavy reply was sent");
        reportHeaps(Stream.concat(honest.stream(), Stream.of(FAULTY_HOLDER)).toList());
        judgeExecutorsBounds();

        withholdFinality(heavyOrderer.join(), length.dividedBy(3));
        awaitEndOf(HonestTraffic.start(network.dir(), AFTER_OUTAGE, true));
        List<NodeId> late = network.awaitReady(List.of(FAULTY_HOLDER, LAGGARD), TIME_TO_REPAIR);
        require(late.isEmpty(), late + " did not become ready");
        boolean adopted = sampler.highest(Layer.EXECUTION, "snapshot.adopted") > 0;
        announce(LAGGARD + (adopted ? " took a snapshot" : " took NO snapshot"));
        announce("The trial ends");
        sampler.report();
        return failures;
    }

    private void startNodes() {
        List<NodeId> started = genesis.nodes().stream()
                .filter(node -> !node.equals(FAULTY_EXECUTOR))
                .toList();
        network.start(started, NodeProgram.TESTBED);
        List<NodeId> late = network.awaitReady(started, Duration.ofMinutes(2));
        if (!late.isEmpty()) {
            throw new SetupException(late + " did not get ready: " + network.lastLogLine(late.getFirst()));
        }
        announce("Each executor has " + HeapRequirement.of(genesis).inWords());
    }

    private void startLiars(ClientRuntime runtime) {
        lie(FAULTY_HOLDER, Lie.FLOOD, Lie.HOARD, Lie.BAD_ENCODING);
        lie(FAULTY_ORDERER, Lie.SLOW_LEADER);
        Signer key = network.keys().node(FAULTY_EXECUTOR);
        runtime.host(
                genesis,
                key,
                node -> node.layer() == Layer.EXECUTION && honest.contains(node) && !node.equals(LAGGARD),
                host -> new GreedyStateSyncClient(host, genesis));
        runtime.with(new UnreadConnections())
                .host(genesis, key, LAGGARD::equals, host -> new GreedyStateSyncClient(host, genesis));
    }

    private void awaitEndOf(Process traffic) throws InterruptedException {
        require(traffic.waitFor() == 0, "an honest call was not answered");
        honest.forEach(node -> require(network.mayBeRunning(node), node + " died: " + network.lastLogLine(node)));
        require(gateway.process().isPresent(), "the gateway died");
    }

    private void reportHeaps(List<NodeId> nodes) throws IOException {
        for (NodeId node : nodes) {
            Optional<ProcessHandle> process = network.process(node);
            require(process.isPresent(), node + " is dead: " + network.lastLogLine(node));
            if (process.isPresent()) {
                System.out.println(node + " " + HeapUse.of(process.get()));
            }
        }
        Optional<ProcessHandle> process = gateway.process();
        if (process.isPresent()) {
            System.out.println("The gateway " + HeapUse.of(process.get()));
        }
    }

    private void judgeExecutorsBounds() {
        HeapRequirement bounds = HeapRequirement.of(genesis);
        long mostIds = BlockBudget.maxWeightWithin(genesis.capacity(), IdWindow.spanMillis(genesis.timing()));
        long ids = sampler.highest(Layer.EXECUTION, "ids_in_window");
        long records = sampler.highest(Layer.EXECUTION, "register_records");
        System.out.printf("Executors had %,d ids of %,d, and %,d records%n", ids, mostIds, records);
        require(records >= bounds.accounts() + bounds.holds(), "the register was not filled");
        require(100 * ids >= FULL_WINDOW_PERCENT * mostIds, "the id window was not filled, so try a lower capacity");
    }

    /**
     * One orderer is away and the liar votes for all but finality, which is a fault more than payments survive. Another
     * orderer must then start again on the long run.
     */
    private void withholdFinality(HostedClient<HeavyOrderer> liar, Duration length) throws IOException {
        List<NodeId> away = List.of(NodeId.ordering(2));
        List<NodeId> restarted = List.of(NodeId.ordering(1));
        announce("Nothing can become final");
        liar.post(HeavyOrderer::secondVotes);
        network.kill(away);
        long firstView = sampler.highest(Layer.ORDERING, "view");
        LockSupport.parkNanos(length.toNanos());
        long views = sampler.highest(Layer.ORDERING, "view") - firstView;
        announce(views + " views passed without finality");
        require(views >= length.toSeconds(), "too few views passed without finality");
        reportHeaps(List.of(NodeId.ordering(1), NodeId.ordering(3)));
        network.kill(restarted);
        network.start(restarted, NodeProgram.TESTBED);
        network.start(away, NodeProgram.TESTBED);
    }

    /** The executor then replaces its ledger by a snapshot, under the flood and with a peer that does not read. */
    private void leaveBehind() {
        announce(LAGGARD + " is paused");
        network.pause(List.of(LAGGARD));
        long until = sampler.highest(Layer.EXECUTION, "sealed_height") + MISSED_BLOCKS;
        while (sampler.highest(Layer.EXECUTION, "sealed_height") < until) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
        network.resume(List.of(LAGGARD));
        announce(LAGGARD + " is resumed");
    }

    private HostedClient<HeavyOrderer> replaceLyingOrderer(ClientRuntime runtime) {
        announce("The faulty orderer and executor begin to send heavy junk");
        network.kill(List.of(FAULTY_ORDERER));
        var identity = new NodeIdentity(FAULTY_ORDERER, network.keys().node(FAULTY_ORDERER), verifier);
        return runtime.host(
                genesis,
                identity.signer(),
                node -> !node.equals(FAULTY_ORDERER),
                host -> new HeavyOrderer(host, identity));
    }

    /** Four holders survive one fault, so the wiped one takes the liar's seat. */
    private void replaceLyingHolder() {
        announce(FAULTY_HOLDER + " is wiped, and honest from now on");
        network.kill(List.of(FAULTY_HOLDER));
        new AdversaryPlanFile(network.dataDir(FAULTY_HOLDER)).write(AdversaryPlan.NONE);
        DiskImage.empty(network.dataDir(FAULTY_HOLDER));
        network.start(List.of(FAULTY_HOLDER), NodeProgram.TESTBED);
    }

    private void lie(NodeId liar, Lie... lies) {
        new AdversaryPlanFile(network.dataDir(liar))
                .write(AdversaryPlan.NONE.with(
                        liar, Stream.of(lies).map(Lie::switchName).toList()));
    }

    private void require(boolean holds, String failure) {
        if (!holds) {
            failures.add(failure);
        }
    }

    static void announce(String event) {
        System.out.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + event);
    }

    private static void inBackground(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(
                        delay.toNanos(),
                        TimeUnit.NANOSECONDS,
                        Thread.ofPlatform().daemon()::start)
                .execute(task);
    }
}
