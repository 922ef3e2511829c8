package granary.runtime.link;

import granary.protocol.genesis.Peer;
import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes that each node can make a client decode for nothing. The worst frames take about 17 ms for each MiB,
 * so at this rate a node gets a thirtieth of the client's thread. A new connection does not clear a node's debt.
 */
final class UnwantedInput {
    static final long BYTES_PER_SECOND = 2 << 20;

    /** An honest node's replies are unwanted too when they come very late. */
    static final long BURST_BYTES = 2L * Network.MAX_MESSAGE_BYTES;

    /** A frame counts as at least this long, since even an empty one takes time. */
    static final int LEAST_FRAME_BYTES = 256;

    private final Map<Peer, TokenBucket> allowances = new HashMap<>();

    void charge(Peer node, int bytes) {
        allowances
                .computeIfAbsent(node, _ -> new TokenBucket(BYTES_PER_SECOND, BURST_BYTES, nowMillis()))
                .spend(Math.max(bytes, LEAST_FRAME_BYTES), nowMillis());
    }

    /** Returns how long nothing more should be read from the node. */
    long restMillis(Peer node) {
        TokenBucket allowance = allowances.get(node);
        return allowance == null ? 0 : allowance.waitMillis(nowMillis());
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
