package granary.runtime;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.protocol.port.NodeIdentity;
import granary.runtime.disk.GroupCommitDisk;
import granary.runtime.metrics.ObservedNode;
import granary.runtime.monitor.MetricsRegistry;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link ObservedNode} for a running {@link NodeHost}, to give the metrics and health endpoints its status,
 * connections and queue depths. It never takes the host's lock, which a stuck disk may hold.
 */
record HostedNode(
        NodeIdentity identity,
        Path dataDir,
        MetricsRegistry metrics,
        Executor loop,
        NodeDispatcher dispatcher,
        WorkerPools pools,
        Supplier<@Nullable Incarnation> incarnation,
        Supplier<@Nullable GroupCommitDisk> disk)
        implements ObservedNode {
    @Override
    public Epoch epoch() {
        return dispatcher.links().roster().directory().epoch();
    }

    @Override
    public Optional<MembershipStatus> lastMembership() {
        return dispatcher.lastMembership();
    }

    @Override
    public NodeStatus lastStatus() {
        return dispatcher.lastStatus();
    }

    @Override
    public CompletableFuture<Connections> probe() {
        return CompletableFuture.supplyAsync(dispatcher::probe, loop);
    }

    @Override
    public CompletableFuture<Map<NodeId, OwnState>> pollPeers() {
        return CompletableFuture.completedFuture(dispatcher).thenComposeAsync(NodeDispatcher::pollPeers, loop);
    }

    @Override
    public SortedMap<String, Integer> queueDepths() {
        Incarnation current = incarnation.get();
        GroupCommitDisk opened = disk.get();
        return new TreeMap<>(Map.of(
                "events", current == null ? 0 : current.waitingEvents(),
                "disk", opened == null ? 0 : opened.waitingWrites(),
                "workers", pools.live().getQueue().size(),
                "background", pools.background().getQueue().size(),
                "handshakes", pools.handshakes().getQueue().size()));
    }

    @Override
    public long diskWaitMillis() {
        return dispatcher.diskWaitMillis();
    }
}
