package granary.runtime.metrics;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.protocol.port.NodeIdentity;
import granary.runtime.monitor.MetricsRegistry;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * The interface through which the metrics and health endpoints read a node's status, connections and queue depths. No
 * method blocks, and the futures complete only if its event loop is still responsive.
 */
public interface ObservedNode {
    /** A disk is stuck once one write has taken this long. */
    long STUCK_DISK_MILLIS = 10_000;

    /** The node's links that are up, and the bytes in their send queues. */
    record Connections(Set<NodeId> nodes, int clients, long unsentBytes) {}

    NodeIdentity identity();

    /** The epoch that the node is in now. */
    Epoch epoch();

    /** Returns what the event loop last read, once the machine has run. */
    Optional<MembershipStatus> lastMembership();

    MetricsRegistry metrics();

    Path dataDir();

    /** Returns the status as the event loop last read it. */
    NodeStatus lastStatus();

    /** Asks the event loop for the connections, and brings {@link #lastStatus} up to date. */
    CompletableFuture<Connections> probe();

    /** Returns the state that each answering node reports, this node included. */
    CompletableFuture<Map<NodeId, OwnState>> pollPeers();

    SortedMap<String, Integer> queueDepths();

    /** Returns how long the disk write in progress has taken so far, or zero if there is none. */
    long diskWaitMillis();
}
