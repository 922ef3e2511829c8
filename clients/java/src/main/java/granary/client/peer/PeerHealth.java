package granary.client.peer;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tracks which nodes the client can use: those that are connected and not banned for Byzantine behaviour. */
public final class PeerHealth {
    /** A new client waits this long for the nodes it prefers, or it would use whichever connected first. */
    private static final long DIALLING_MILLIS = 1000;

    /** For how long a node that sent something false is not used. */
    private static final long BANNED_MILLIS = 10_000;

    private final Host host;
    private final long dialledByMillis;
    private final Set<NodeId> lost = new HashSet<>();
    private final Map<NodeId, Long> bannedUntilMillis = new HashMap<>();

    public PeerHealth(Host host) {
        this.host = host;
        dialledByMillis = host.clock().steadyMillis() + DIALLING_MILLIS;
    }

    /** A ban does not pass to a seat's new key, and nobody waits for a vacant seat to be dialled. */
    public void enter(Epoch epoch) {
        if (epoch.number() > Epoch.FIRST_EPOCH) {
            epoch.terms().leaversSince(epoch.at(epoch.number() - 1).terms()).forEach(bannedUntilMillis::remove);
        }
        epoch.nodes().stream().filter(node -> epoch.seat(node).isVacant()).forEach(lost::add);
    }

    public boolean isUsable(NodeId node) {
        boolean dialling = host.clock().steadyMillis() < dialledByMillis && !lost.contains(node);
        return (dialling || host.network().isConnected(node)) && !isBanned(node);
    }

    public void disconnected(NodeId node) {
        lost.add(node);
    }

    /** Bans a node that sent what no honest node would. For a while it is not asked, and its messages are dropped. */
    public void ban(NodeId node, Fault fault) {
        host.monitor().blame(node, fault);
        bannedUntilMillis.put(node, host.clock().steadyMillis() + BANNED_MILLIS);
    }

    public boolean isBanned(NodeId node) {
        return host.clock().steadyMillis() < bannedUntilMillis.getOrDefault(node, LedgerClock.NEVER);
    }
}
