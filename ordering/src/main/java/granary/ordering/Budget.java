package granary.ordering;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.port.Clock;
import java.util.HashMap;
import java.util.Map;

/** A rate of bytes for each peer. All clients share one, since a member may open any number of connections. */
final class Budget {
    private static final long BYTES_PER_MILLISECOND = 16 << 10;
    private static final long BURST_MILLIS = 100;

    private final Clock clock;
    private final Map<NodeId, Long> nodesPaidUntil = new HashMap<>();
    private long clientsPaidUntil = Long.MIN_VALUE;

    Budget(Clock clock) {
        this.clock = clock;
    }

    /** The steady time from which the peer may be served again. */
    long allowedFromMillis(Peer peer) {
        return paidUntilMillis(peer) - BURST_MILLIS;
    }

    /** Even the smallest answer costs a millisecond's worth, which bounds the rate of requests too. */
    void charge(Peer peer, long bytes) {
        long untilMillis = paidUntilMillis(peer) + 1 + bytes / BYTES_PER_MILLISECOND;
        switch (peer) {
            case NodeId node -> nodesPaidUntil.put(node, untilMillis);
            case ClientId _ -> clientsPaidUntil = untilMillis;
        }
    }

    private long paidUntilMillis(Peer peer) {
        long untilMillis =
                peer instanceof NodeId node ? nodesPaidUntil.getOrDefault(node, Long.MIN_VALUE) : clientsPaidUntil;
        return Math.max(untilMillis, clock.steadyMillis());
    }
}
