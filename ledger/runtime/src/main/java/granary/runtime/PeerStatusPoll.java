package granary.runtime;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.protocol.message.OperatorMessage.StateRequest;
import granary.runtime.link.Links;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Polls a node's peers for their states, for an operator who can scrape only its own nodes. Links alone would not tell:
 * a peer that is frozen, halted or catching up keeps its link. Each peer reports only its own state. Use this class
 * only on the event loop.
 */
final class PeerStatusPoll {
    private static final long LEAST_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long TIMEOUT_MILLIS = 1_000;

    private final EventLoop loop;
    private final Links links;
    private final Map<NodeId, OwnState> reportedStates = new HashMap<>();
    private final Set<NodeId> awaited = new HashSet<>();
    private CompletableFuture<Void> round = CompletableFuture.completedFuture(null);
    private long dueNanos = System.nanoTime();

    PeerStatusPoll(EventLoop loop, Links links) {
        this.loop = loop;
        this.links = links;
    }

    /** Returns the peers' states, and polls again unless the last poll was recent. */
    CompletableFuture<Map<NodeId, OwnState>> take() {
        if (System.nanoTime() - dueNanos >= 0) {
            dueNanos = System.nanoTime() + LEAST_GAP_NANOS;
            round = new CompletableFuture<>();
            awaited.addAll(links.nodes());
            links.sendToAll(awaited, new StateRequest());
            var _ = loop.schedule(this::end, awaited.isEmpty() ? 0 : TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return round.thenApply(_ -> new HashMap<>(reportedStates));
    }

    void heard(NodeId node, OwnState state) {
        reportedStates.put(node, state);
        stopAwaiting(node);
    }

    void lost(NodeId node) {
        reportedStates.remove(node);
        stopAwaiting(node);
    }

    private void stopAwaiting(NodeId node) {
        if (awaited.remove(node) && awaited.isEmpty()) {
            end();
        }
    }

    private void end() {
        reportedStates.keySet().removeAll(awaited);
        awaited.clear();
        round.complete(null);
    }
}
