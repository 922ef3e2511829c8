package granary.testbed.refill;

import granary.localnet.LocalNetwork;
import granary.localnet.NodeProgram;
import granary.localnet.NodeReport;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Writes;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.testbed.bench.fault.DiskImage;
import granary.testbed.bench.fault.FaultSwitches;
import granary.testbed.byzantine.plan.Lie;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Gives all the orderers of a new network a long chain, makes one of them lie, and starts another with an empty disk. */
public final class RefillTrial {
    private static final int BLOCKS_PER_WRITE = 500;
    private static final int BLOCKS_PER_REPORT = 100 * BLOCKS_PER_WRITE;
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(15);

    /** For anything to change, not for the whole refill. */
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** Times count from the start of the wiped orderer's process. */
    public record Report(long blocks, Duration untilVoting, Duration untilWhole, NodeReport refilled) {}

    private final LocalNetwork network;
    private final Genesis genesis;
    private final Consumer<String> progress;
    private final List<NodeId> peers;
    private final NodeId wiped;

    /** The network has never run, and its genesis is as old as the chain will be long. */
    public RefillTrial(LocalNetwork network, Consumer<String> progress) {
        this.network = network;
        this.progress = progress;
        genesis = network.genesis();
        wiped = genesis.ordering().nodes().getLast();
        peers = genesis.ordering().nodesExcept(wiped);
    }

    public Report run(Duration length) throws InterruptedException, TimeoutException {
        long blocks = length.toMillis() / GeneratedChain.BEAT_MILLIS;
        generate(peers.getFirst(), blocks);
        peers.stream().skip(1).forEach(peer -> copy(peers.getFirst(), peer));
        DiskImage.empty(network.dataDir(wiped));
        try {
            startPeers();
            long startNanos = System.nanoTime();
            network.start(List.of(wiped), NodeProgram.TESTBED);
            await(NodeReport::isWorking);
            Duration untilVoting = Duration.ofNanos(System.nanoTime() - startNanos);
            NodeReport refilled = await(NodeReport::isReady);
            return new Report(blocks, untilVoting, Duration.ofNanos(System.nanoTime() - startNanos), refilled);
        } finally {
            network.stop(genesis.ordering().nodes());
        }
    }

    private void generate(NodeId orderer, long blocks) {
        var chain = new GeneratedChain(
                genesis,
                genesis.ordering().nodes().stream().map(network.keys()::node).toList());
        amend(orderer, store -> {
            for (long done = 0; done < blocks; done += BLOCKS_PER_WRITE) {
                if (done % BLOCKS_PER_REPORT == 0) {
                    progress.accept("Generating the chain: %,d of %,d blocks".formatted(done, blocks));
                }
                var writes = new Writes();
                List<GeneratedChain.Finalized> next = chain.next((int) Math.min(BLOCKS_PER_WRITE, blocks - done));
                next.forEach(one -> OrdererDisk.putFinal(writes, one.block(), one.finalization()));
                if (done + next.size() == blocks) {
                    OrdererDisk.putTip(writes, next.getLast().finalization());
                }
                store.apply(List.of(writes), true);
            }
            // Or each copy would do it again, into files of its own.
            store.compact();
        });
    }

    /** The copies share their files, so thirty orderers take the room of one. */
    private void copy(NodeId from, NodeId to) {
        DiskImage.delete(network.dataDir(to));
        DiskImage.copy(network.dataDir(from), network.dataDir(to));
        amend(to, store -> store.apply(List.of(DiskHeader.of(genesis, to)), true));
    }

    private void amend(NodeId orderer, Consumer<BlockingStore> change) {
        try (DataFolder folder = DataFolder.hold(network.dataDir(orderer), Layer.ORDERING);
                BlockingStore store = folder.open()) {
            change.accept(store);
        }
    }

    /** The liar is one more fault than the wiped orderer, so a network that survives only one has none. */
    private void startPeers() throws TimeoutException {
        progress.accept("Starting %d orderers that hold it".formatted(peers.size()));
        network.start(peers, NodeProgram.TESTBED);
        List<NodeId> late = network.awaitReady(peers, TIMEOUT);
        if (!late.isEmpty()) {
            throw new TimeoutException(late + " did not become ready");
        }
        if (genesis.ordering().faults() > 1) {
            new FaultSwitches(network::dataDir)
                    .set(peers.getLast(), new TreeSet<>(List.of(Lie.UNCERTIFIED.switchName())));
        }
    }

    private NodeReport await(Predicate<NodeReport> goal) throws InterruptedException, TimeoutException {
        String news = "";
        long changedNanos = System.nanoTime();
        long reportedNanos = changedNanos;
        while (System.nanoTime() - changedNanos < TIMEOUT.toNanos()) {
            NodeReport report = network.status(List.of(wiped), POLL).getFirst();
            if (goal.test(report)) {
                return report;
            }
            if (!report.detail().equals(news)) {
                news = report.detail();
                changedNanos = System.nanoTime();
            }
            if (System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos()) {
                reportedNanos = System.nanoTime();
                progress.accept("  %s is %s: %s".formatted(wiped, report.state(), news));
            }
            Thread.sleep(POLL);
        }
        throw new TimeoutException(wiped + " is stuck: " + news);
    }
}
