package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Which nodes are worth sending to at all. */
final class Links {
    /** A new client waits this long for the nodes it prefers, or it would use whichever connected first. */
    private static final long DIALLING_MILLIS = 1000;

    private static final long SHUNNED_MILLIS = 10_000;

    private final Host host;
    private final long dialledByMillis;
    private final Set<NodeId> lost = new HashSet<>();
    private final Map<NodeId, Long> shunnedUntilMillis = new HashMap<>();

    Links(Host host) {
        this.host = host;
        dialledByMillis = host.clock().steadyMillis() + DIALLING_MILLIS;
    }

    boolean isUsable(NodeId node) {
        boolean dialling = host.clock().steadyMillis() < dialledByMillis && !lost.contains(node);
        return (dialling || host.network().isConnected(node)) && !isShunned(node);
    }

    void disconnected(NodeId node) {
        lost.add(node);
    }

    /** The node sent what no honest one would. For a while it is neither asked nor heard, so lying costs us little. */
    void caught(NodeId node, Fault fault) {
        host.monitor().blame(node, fault);
        shunnedUntilMillis.put(node, host.clock().steadyMillis() + SHUNNED_MILLIS);
    }

    boolean isShunned(NodeId node) {
        return host.clock().steadyMillis() < shunnedUntilMillis.getOrDefault(node, LedgerClock.NEVER);
    }
}
