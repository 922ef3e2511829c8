package granary.runtime.metrics;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.runtime.metrics.MetricsPage.Findings;
import granary.runtime.metrics.MetricsPage.Space;
import granary.runtime.metrics.ObservedNode.Connections;
import io.netty.channel.EventLoop;
import java.io.File;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Answers the operator's {@code /metrics}, {@code /health} and {@code /ready} requests. Use it only on the operator's
 * event loop.
 */
final class OperatorEndpoints {
    /** The metrics page is cached for this long, however often it is scraped. */
    private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ObservedNode node;
    private final MetricDefinitions catalogue;
    private final SingleFlightQuery<Connections> mainLoop;
    private final SingleFlightQuery<Map<NodeId, OwnState>> peerStatuses;
    private final SingleFlightQuery<Space> space;
    private CompletableFuture<Page> metrics = CompletableFuture.completedFuture(Page.saying(200, ""));
    private long staleAtNanos = System.nanoTime();

    record Page(int status, String contentType, String text) {
        static Page saying(int status, String sentence) {
            return new Page(status, "text/plain; charset=utf-8", sentence + "\n");
        }
    }

    OperatorEndpoints(ObservedNode node, EventLoop loop) {
        this.node = node;
        catalogue = new MetricDefinitions(node.identity().self().layer());
        mainLoop = new SingleFlightQuery<>(loop, node::probe);
        peerStatuses = new SingleFlightQuery<>(loop, node::pollPeers);
        // A disk that hangs would hang whoever asks for its size.
        Executor prober = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("disk-space").factory());
        File folder = node.dataDir().toFile();
        space = new SingleFlightQuery<>(
                loop,
                () -> CompletableFuture.supplyAsync(
                        () -> new Space(folder.getUsableSpace(), folder.getTotalSpace()), prober));
    }

    CompletableFuture<Page> at(String path) {
        return switch (path) {
            case "/metrics" -> metrics();
            case "/health", "/healthz" -> mainLoop.ask().thenApply(answer -> verdict(answer.isPresent(), false));
            case "/ready", "/readyz" -> mainLoop.ask().thenApply(answer -> verdict(answer.isPresent(), true));
            default -> CompletableFuture.completedFuture(Page.saying(404, "There are /metrics, /health and /ready."));
        };
    }

    private CompletableFuture<Page> metrics() {
        if (metrics.isDone() && System.nanoTime() - staleAtNanos >= 0) {
            staleAtNanos = System.nanoTime() + FRESH_NANOS;
            var connections = mainLoop.ask();
            var states = peerStatuses.ask();
            var room = space.ask();
            metrics = CompletableFuture.allOf(connections, states, room).thenApply(_ -> {
                boolean healthy = whyUnhealthy(connections.join().isPresent()).isEmpty();
                var findings = new Findings(healthy, connections.join(), states.join(), room.join());
                return new Page(200, Exposition.CONTENT_TYPE, MetricsPage.of(node, catalogue, findings));
            });
        }
        return metrics;
    }

    private Page verdict(boolean loopAnswered, boolean mustBeReady) {
        NodeStatus status = node.lastStatus();
        boolean fit = !mustBeReady || status.state() == State.READY;
        return whyUnhealthy(loopAnswered)
                .map(whyUnhealthy -> Page.saying(503, whyUnhealthy))
                .orElseGet(() -> Page.saying(fit ? 200 : 503, inWords(status)));
    }

    private Optional<String> whyUnhealthy(boolean loopAnswered) {
        NodeId self = node.identity().self();
        long diskMillis = node.diskWaitMillis();
        if (diskMillis >= ObservedNode.STUCK_DISK_MILLIS) {
            return Optional.of(
                    self + " is stuck: its disk has been busy with one write for " + diskMillis / 1000 + " s");
        }
        if (!loopAnswered) {
            return Optional.of(
                    self + " is stuck: its main loop has not answered for " + mainLoop.secondsSincePut() + " s");
        }
        return Optional.of(node.lastStatus())
                .filter(status -> status.state() == State.HALTED)
                .map(this::inWords);
    }

    private String inWords(NodeStatus status) {
        return node.identity().self() + " is " + status.state() + " at height " + status.height()
                + (status.intactHeight().isPresent() ? ", and intact through that block" : "")
                + (status.detail().isEmpty() ? "" : ": " + status.detail());
    }
}
