package granary.testbed.bench;

import granary.localnet.LocalNetwork;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.OperatorMessage;
import granary.testbed.bench.drive.MemberClients;
import granary.testbed.bench.fault.DiskImage;
import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.FaultSwitches;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.Faultable;
import granary.testbed.bench.fault.FaultedNode;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.NodeControls;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.bench.measure.UsageMeter;
import granary.testbed.link.LinkConditions;
import granary.testbed.link.LinkFile;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Injects faults into the processes and folders of a local network, and into its members. */
final class FaultInjector {
    private static final Duration LEADER_TIMEOUT = Duration.ofMillis(500);

    /** A signal is not instant, and a write that is in the kernel already runs to its end. */
    private static final long STOPPING_MICROS = 50_000;

    private final BenchNetwork benchNetwork;
    private final LocalNetwork network;
    private final MemberClients members;
    private final Optional<LinkConditions> links;
    private final UsageMeter meter;
    private final FaultSwitches faultSwitches;
    private final NodeReplacements replacements;

    FaultInjector(
            BenchNetwork benchNetwork,
            MemberClients members,
            UsageMeter meter,
            FaultSwitches faultSwitches,
            NodeReplacements replacements,
            Optional<LinkConditions> links) {
        this.replacements = replacements;
        this.members = members;
        this.links = links;
        this.benchNetwork = benchNetwork;
        this.network = benchNetwork.network();
        this.meter = meter;
        this.faultSwitches = faultSwitches;
    }

    /**
     * Copies the disk of every node that may be rolled back. The node is paused meanwhile, so the copy is what a power
     * cut would have left. This comes before time 0, where the pause disturbs nothing that is measured.
     */
    boolean copyOlderDisks(List<PlannedFault> faults) {
        List<NodeId> nodes = faults.stream()
                .filter(fault -> fault.action() == NodeFault.ROLLBACK)
                .flatMap(fault -> fault.target().candidates(network.genesis()).stream())
                .distinct()
                .toList();
        for (NodeId node : nodes) {
            benchNetwork.unlessClosed(() -> copyDisk(node));
        }
        return !nodes.isEmpty();
    }

    List<NodeId> aim(FaultTarget target) {
        return switch (target) {
            case FaultTarget.Range _, FaultTarget.MemberRange _, FaultTarget.Views _ ->
                target.candidates(network.genesis());
            case FaultTarget.Leader leading -> leading.from(leader(), network.genesis());
        };
    }

    Faultable faultable(Peer target) {
        return switch (target.principal()) {
            case NodeId node -> new FaultedNode(new Controls(node));
            case MemberId(int member) -> members.faultable(member);
        };
    }

    private void copyDisk(NodeId node) {
        network.pause(List.of(node));
        try {
            RunClock.startingNow().sleepUntil(STOPPING_MICROS);
            DiskImage.copy(network.dataDir(node), benchNetwork.olderDiskOf(node));
        } finally {
            network.resume(List.of(node));
        }
    }

    /** Views are short, so it waits only for more answers than there can be faults, and believes the newest view. */
    private NodeId leader() {
        var ordering = network.genesis().ordering();
        var answers = new ConcurrentLinkedQueue<OperatorMessage.Status>();
        var needed = new AtomicInteger(ordering.faults() + 1);
        var enough = new CompletableFuture<Void>();
        CompletableFuture<?>[] asked = ordering.nodes().stream()
                .map(node -> network.operator().status(node, LEADER_TIMEOUT).thenAccept(status -> {
                    answers.add(status);
                    if (needed.decrementAndGet() == 0) {
                        enough.complete(null);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(enough, CompletableFuture.allOf(asked).exceptionally(_ -> null))
                .join();
        return answers.stream()
                .map(OperatorMessage.Status::metrics)
                .max(Comparator.comparing(figures -> figures.getOrDefault("view", 0L)))
                .map(figures -> ordering.node(figures.getOrDefault("leader", 0L).intValue()))
                // No orderer answers, so none leads, and one is as good as another.
                .orElse(ordering.node(0));
    }

    private final class Controls implements NodeControls {
        private final NodeId node;
        private SortedSet<String> switchesOn = Collections.emptySortedSet();

        Controls(NodeId node) {
            this.node = node;
        }

        @Override
        public void kill() {
            meter.readCpu(node);
            network.kill(List.of(node));
        }

        @Override
        public void start() {
            benchNetwork.start(List.of(node));
        }

        @Override
        public void pause() {
            network.pause(List.of(node));
        }

        @Override
        public void resume() {
            network.resume(List.of(node));
        }

        @Override
        public void emptyDisk() {
            benchNetwork.unlessClosed(() -> DiskImage.empty(network.dataDir(node)));
        }

        @Override
        public void restoreOlderDisk() {
            benchNetwork.unlessClosed(() -> {
                DiskImage.delete(network.dataDir(node));
                DiskImage.copy(benchNetwork.olderDiskOf(node), network.dataDir(node));
            });
        }

        @Override
        public void replace() {
            replacements.request(node);
        }

        @Override
        public void setLink(List<FaultAction> open) {
            benchNetwork.unlessClosed(
                    () -> LinkFile.write(network.dataDir(node), LinkFault.applied(open, links.orElseThrow())));
        }

        /** A node that has never had a switch on is left alone: it may be a production node, which has none. */
        @Override
        public void setSwitches(SortedSet<String> switches) {
            if (!switches.isEmpty() || !switchesOn.isEmpty()) {
                faultSwitches.set(node, switches);
            }
            switchesOn = switches;
        }
    }
}
