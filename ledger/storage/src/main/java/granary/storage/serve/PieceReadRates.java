package granary.storage.serve;

import granary.protocol.genesis.Peer;
import granary.protocol.limit.PeerRate;
import granary.protocol.limit.SharedRate;
import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits what one kind of reader is served, for each reader and for all together. While the total has room, a reader may
 * take all of its own rate and burst. Once it has none, the total is split evenly among those that are reading, so a
 * reader that keeps within its share is not refused for what the others have taken.
 */
final class PieceReadRates implements PeerRate {
    /** A reader's burst once the total has no room. */
    private static final int SHARE_BURST_BYTES = 512 << 10;

    private final Clock clock;
    private final long bytesPerSecondEach;
    private final Map<Peer, TokenBucket> own = new HashMap<>();
    private final TokenBucket total;
    private final SharedRate shares;

    PieceReadRates(Clock clock, long bytesPerSecondEach, long bytesPerSecondInAll) {
        this.clock = clock;
        this.bytesPerSecondEach = bytesPerSecondEach;
        total = new TokenBucket(bytesPerSecondInAll, bytesPerSecondInAll / 2, clock.steadyMillis());
        shares = new SharedRate(clock, bytesPerSecondInAll, SHARE_BURST_BYTES);
    }

    @Override
    public long waitMillis(Peer reader) {
        long ownMillis = ownOf(reader).waitMillis(clock.steadyMillis());
        return ownMillis > 0 || hasRoom(total) ? ownMillis : shares.waitMillis(reader);
    }

    @Override
    public void charge(Peer reader, long bytes) {
        if (!hasRoom(total)) {
            shares.charge(reader, bytes);
        }
        total.spend(bytes, clock.steadyMillis());
        ownOf(reader).spend(bytes, clock.steadyMillis());
    }

    private boolean hasRoom(TokenBucket bucket) {
        return bucket.waitMillis(clock.steadyMillis()) == 0;
    }

    private TokenBucket ownOf(Peer reader) {
        return own.computeIfAbsent(
                SharedRate.payerOf(reader),
                _ -> new TokenBucket(bytesPerSecondEach, bytesPerSecondEach, clock.steadyMillis()));
    }
}
