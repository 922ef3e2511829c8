package granary.ordering;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Host;
import java.util.HashMap;
import java.util.Map;

/**
 * Peers that have just started while the chain was growing without them. They are catching up, on code that is not yet
 * compiled, and as leaders they would be slower than when they were dead. So their turns are skipped a little longer.
 * Their votes count at once.
 */
final class Newcomers {
    private static final long SETTLING_MILLIS = 20_000;

    /** Even an idle chain gains a block each second. */
    private static final long GROWING_MILLIS = 1500;

    private final Committee orderers;
    private final NodeId self;
    private final Host host;
    private final Map<NodeId, Long> settledMillis = new HashMap<>();
    private long growingUntilMillis = Long.MIN_VALUE;

    Newcomers(Committee orderers, NodeId self, Host host) {
        this.orderers = orderers;
        this.self = self;
        this.host = host;
    }

    void onFinalization() {
        growingUntilMillis = host.clock().steadyMillis() + GROWING_MILLIS;
    }

    void onStarting(NodeId peer) {
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis < growingUntilMillis) {
            settledMillis.put(peer, nowMillis + SETTLING_MILLIS);
        }
    }

    /** Skipping a turn takes a quorum, and a newcomer does not know the others. So with more than f away, none is skipped. */
    boolean sitsOut(NodeId leader) {
        return isSettling(leader)
                && orderers.nodesExcept(self).stream()
                                .filter(peer ->
                                        isSettling(peer) || !host.network().isConnected(peer))
                                .count()
                        <= orderers.faults();
    }

    private boolean isSettling(NodeId peer) {
        return host.clock().steadyMillis() < settledMillis.getOrDefault(peer, Long.MIN_VALUE);
    }
}
