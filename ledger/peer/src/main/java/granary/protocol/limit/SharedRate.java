package granary.protocol.limit;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Peer;
import granary.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A rate limiter that shares one total rate fairly among many peers. Each peer has a {@link TokenBucket}, and the rate
 * is split evenly among the buckets that are not full. So a peer that is alone gets all of it, the total does not grow
 * with the number of greedy peers, and a peer that keeps within its share never waits for what the others have spent.
 */
public final class SharedRate implements PeerRate {
    private final Clock clock;
    private final long perSecond;
    private final long burstEach;

    /** A bucket is dropped when it is full, since a new one is the same. */
    private final Map<Peer, TokenBucket> refilling = new LinkedHashMap<>();

    private long splitMillis = Long.MIN_VALUE;

    public SharedRate(Clock clock, long perSecond, long burstEach) {
        this.clock = clock;
        this.perSecond = perSecond;
        this.burstEach = burstEach;
    }

    /** Returns who pays for a peer's requests. All the connections of one member count as one payer. */
    public static Peer payerOf(Peer peer) {
        return peer instanceof ClientId client ? new ClientId(client.member(), 0) : peer;
    }

    @Override
    public long waitMillis(Peer peer) {
        long nowMillis = clock.steadyMillis();
        if (nowMillis != splitMillis) {
            split(nowMillis);
        }
        TokenBucket bucket = refilling.get(payerOf(peer));
        return bucket == null ? 0 : bucket.waitMillis(nowMillis);
    }

    public boolean allows(Peer peer) {
        return waitMillis(peer) == 0;
    }

    @Override
    public void charge(Peer peer, long cost) {
        long nowMillis = clock.steadyMillis();
        int payers = refilling.size();
        refilling
                .computeIfAbsent(payerOf(peer), _ -> new TokenBucket(perSecond, burstEach, nowMillis))
                .spend(cost, nowMillis);
        if (refilling.size() != payers) {
            split(nowMillis);
        }
    }

    private void split(long nowMillis) {
        splitMillis = nowMillis;
        refilling.values().removeIf(bucket -> bucket.isFull(nowMillis));
        refilling.values().forEach(bucket -> bucket.setRate(Math.max(1, perSecond / refilling.size()), nowMillis));
    }
}
