package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.localnet.NodeReport;
import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.LedgerTimeWait;
import granary.protocol.genesis.Layer;
import granary.protocol.message.NodeStatus;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.storage.store.CutHorizon;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Takes a node for ready only if it is verified, and a storage node only on evidence that is newer than the question. A node that is resumed from a snapshot
 * of its memory cannot know what it has signed since. But all that was signed before the question has been ordered or has
 * expired by a certain block, and a node that is ready at or above that block has each piece for which the chain names it.
 */
final class ConfirmedStatus {
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

    /** Storage nodes fetch blocks twice a second, so they are asked again this often while one has not reached the block. */
    private static final int TRIES = 10;

    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private ConfirmedStatus() {}

    /** Returns nothing if the chain has not come far enough in time. */
    static Optional<List<NodeReport>> of(LedgerAccess network) throws InterruptedException {
        Optional<BlockHeader> passed = awaitExpiryOfPromises(network);
        if (passed.isEmpty()) {
            return Optional.empty();
        }
        long height = passed.get().height();
        List<NodeReport> reports = network.status();
        for (int tries = 1; tries < TRIES && !asOf(height, reports).equals(reports); tries++) {
            Thread.sleep(BETWEEN_TRIES);
            reports = network.status();
        }
        return Optional.of(asOf(height, reports));
    }

    static List<NodeReport> asOf(long height, List<NodeReport> reports) {
        return reports.stream().map(report -> asOf(height, report)).toList();
    }

    private static NodeReport asOf(long height, NodeReport report) {
        if (report.isReady() && report.node().layer() == Layer.STORAGE && report.height() < height) {
            return unconfirmed(report, NodeStatus.State.CATCHING_UP, "has not followed the chain to height " + height);
        }
        return report.isReady() && !report.verified()
                ? unconfirmed(report, NodeStatus.State.REFILLING, "has not read all its data since its start")
                : report;
    }

    private static Optional<BlockHeader> awaitExpiryOfPromises(LedgerAccess network) {
        // Asking brings the directory up to date.
        var _ = network.status();
        Verifier verifier = network.verifier();
        long spanMillis = CutHorizon.longestPromiseMillis(verifier.epoch().timing());
        var passed = new CompletableFuture<Optional<BlockHeader>>();
        try (var runtime = new ClientRuntime(1)) {
            var _ = runtime.host(
                    network.directorySource(),
                    network.clientKey(network.defaultMember()),
                    node -> node.layer() == Layer.ORDERING,
                    host -> new LedgerTimeWait(
                            verifier, host, spanMillis, block -> passed.complete(Optional.of(block))));
            return passed.completeOnTimeout(Optional.empty(), LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private static NodeReport unconfirmed(NodeReport report, NodeStatus.State state, String lack) {
        return new NodeReport(
                report.node(),
                report.pid(),
                report.dataDir(),
                report.address(),
                state.toString(),
                report.height(),
                "it says that it is ready, but " + lack,
                report.metrics(),
                false,
                report.version(),
                report.membership());
    }
}
