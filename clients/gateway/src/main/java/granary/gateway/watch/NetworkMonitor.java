package granary.gateway.watch;

import granary.client.NodeQueries;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.membership.Directory;
import granary.protocol.stripe.StripeReader;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Monitors the network for the console, during one epoch. It owns the links to the nodes, and the loops that poll them for status,
 * blocks, seals and evidence.
 */
public final class NetworkMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(NetworkMonitor.class);
    private static final Duration SECOND = Duration.ofSeconds(1);

    /** This pause keeps a very fast ledger from making the gateway verify seals continuously. */
    private static final Duration BETWEEN_SEALS = Duration.ofMillis(20);

    private final ExecutorService rounds = Executors.newVirtualThreadPerTaskExecutor();
    private final long beganNanos = System.nanoTime();
    private final Epoch epoch;
    private final ProvenFaults provenFaults;
    private final OperatorClient operator;
    private final RecentChain chain = new RecentChain();
    private final NodeStatusPoller statusPoller;
    private final BlockSource blocks;
    private final BatchSource batches;
    private final ChainExplorer explorer;

    private interface Round {
        void run() throws InterruptedException;
    }

    NetworkMonitor(
            ClientRuntime runtime,
            Verifier verifier,
            Supplier<Directory> directory,
            Signer clientKey,
            ProvenFaults provenFaults,
            Runnable eachSecond) {
        this.provenFaults = provenFaults;
        epoch = verifier.epoch();
        operator = OperatorClient.connect(runtime, DirectorySource.of(directory.get()), clientKey);
        statusPoller = new NodeStatusPoller(epoch, operator, chain);
        List<NodeId> sources = sourcesOfBlocks(epoch);
        blocks = new BlockSource(
                runtime,
                directory.get(),
                clientKey,
                sources::contains,
                new RoundRobin(sources, statusPoller::seemsToWork));
        batches = new BatchSource(runtime, directory, clientKey);
        var queries = new NodeQueries(operator, verifier);
        explorer =
                new ChainExplorer(queries, chain, new SegmentSearch(verifier, new PacedRequests(forAnyAge())), batches);

        repeat(NodeStatusPoller.PERIOD, statusPoller::call);
        var sampler = new LatencySampler(verifier, batches, chain);
        repeat(
                SECOND,
                new ChainPoller(
                                queries,
                                statusPoller,
                                new SegmentSearch(verifier, new PacedRequests(blocks)),
                                chain,
                                sampler)::advance);
        repeat(Duration.ZERO, sampler::sampleNext);
        SealPoller.pair(queries, statusPoller, chain).forEach(feed -> repeat(BETWEEN_SEALS, feed::advance));
        for (Layer layer : Layer.values()) {
            repeat(SECOND, new EvidenceSearch(epoch.committee(layer), operator, statusPoller, provenFaults)::askNext);
        }
        repeat(SECOND, eachSecond::run);
    }

    /**
     * Returns each layer's health. A new monitor first waits a bounded time for the nodes' statuses and a first seal.
     */
    public List<LayerHealth> layers() throws InterruptedException {
        statusPoller.awaitFirst();
        chain.awaitSeal(beganNanos + NodeStatusPoller.TIMEOUT.toNanos());
        return Stream.of(Layer.values())
                .map(layer ->
                        LayerHealth.of(epoch.committee(layer), statusPoller.reportedStatuses(), provenFaults.all()))
                .toList();
    }

    public Epoch epoch() {
        return epoch;
    }

    public RecentChain chain() {
        return chain;
    }

    public ChainExplorer explorer() {
        return explorer;
    }

    void close() {
        rounds.shutdownNow();
        operator.close();
        blocks.close();
        batches.close();
    }

    private void repeat(Duration pause, Round round) {
        rounds.execute(() -> {
            try {
                while (true) {
                    round.run();
                    Thread.sleep(pause);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                LOG.error(
                        "the console has stopped a part of its watching. Keep this log for a report, and restart the gateway",
                        e);
            }
        });
    }

    private PacedRequests.Sender forAnyAge() {
        PacedRequests.Sender orderers =
                blocks.among(new RoundRobin(epoch.ordering().nodes(), statusPoller::seemsToWork));
        return StripeReader.prunableAfterMillis(epoch).isEmpty()
                ? orderers
                : new ArchiversFirst(
                        blocks.among(new RoundRobin(OldTransactions.archiversOf(epoch), statusPoller::seemsToWork)),
                        orderers);
    }

    /** Once orderers may have pruned, every other turn goes to an archiver. */
    private static List<NodeId> sourcesOfBlocks(Epoch epoch) {
        List<NodeId> orderers = epoch.ordering().nodes();
        List<NodeId> archivers = OldTransactions.archiversOf(epoch);
        return StripeReader.prunableAfterMillis(epoch).isEmpty()
                ? orderers
                : IntStream.range(0, Math.max(orderers.size(), archivers.size()))
                        .boxed()
                        .flatMap(turn ->
                                Stream.of(orderers.get(turn % orderers.size()), archivers.get(turn % archivers.size())))
                        .toList();
    }
}
