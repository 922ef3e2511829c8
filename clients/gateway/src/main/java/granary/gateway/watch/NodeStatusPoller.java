package granary.gateway.watch;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/** Polls every node for its status. A node's last status is dropped as soon as it leaves one query unanswered. */
final class NodeStatusPoller {
    static final Duration PERIOD = Duration.ofSeconds(2);

    /** This timeout also covers the first query, which waits for a handshake. */
    static final Duration TIMEOUT = Duration.ofSeconds(4);

    /** A node may lag this much, since storage follows the chain only twice a second and any node may pause briefly. */
    private static final Duration ALLOWED_LAG = Duration.ofSeconds(5);

    private final Epoch epoch;
    private final OperatorClient operator;
    private final RecentChain chain;
    private final Map<NodeId, ReportedStatus> reportedStatuses = new ConcurrentHashMap<>();
    private final Set<NodeId> asked = ConcurrentHashMap.newKeySet();
    private final CountDownLatch firstDone = new CountDownLatch(1);

    NodeStatusPoller(Epoch epoch, OperatorClient operator, RecentChain chain) {
        this.epoch = epoch;
        this.operator = operator;
        this.chain = chain;
    }

    void call() {
        long dueHeight = chain.finalHeightAt(System.nanoTime() - ALLOWED_LAG.toNanos());
        CompletableFuture<?>[] answers = epoch.nodes().stream()
                .filter(asked::add)
                .map(node -> ask(node, dueHeight))
                .toArray(CompletableFuture[]::new);
        if (answers.length == epoch.nodes().size()) {
            var _ = CompletableFuture.allOf(answers).thenRun(firstDone::countDown);
        }
    }

    void awaitFirst() throws InterruptedException {
        firstDone.await();
    }

    Map<NodeId, ReportedStatus> reportedStatuses() {
        return Map.copyOf(reportedStatuses);
    }

    boolean seemsToWork(NodeId node) {
        ReportedStatus reported = reportedStatuses.get(node);
        return reported != null && reported.isWorking();
    }

    private CompletableFuture<?> ask(NodeId node, long dueHeight) {
        return operator.status(node, TIMEOUT).handle((answer, silence) -> {
            reportedStatuses.compute(
                    node, (_, _) -> silence == null ? new ReportedStatus(answer.status(), dueHeight) : null);
            return asked.remove(node);
        });
    }
}
