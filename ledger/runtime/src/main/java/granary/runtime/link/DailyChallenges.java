package granary.runtime.link;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import java.time.Duration;
import java.util.List;

/**
 * The challenges that a node sets members. Each is a hash of the node's signature on a day's number. So nobody else knows
 * tomorrow's, and a restart changes none, which lets a member reconnect while its HSM is away.
 */
final class DailyChallenges {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final Epoch epoch;
    private final Signer node;
    private long cachedDay;
    private List<Hash> cached = List.of();

    DailyChallenges(Epoch epoch, Signer node) {
        this.epoch = epoch;
        this.node = node;
    }

    /** Returns today's challenge, and then yesterday's, whose answer is still taken. */
    List<Hash> at(long wallMillis) {
        long day = Math.floorDiv(wallMillis, DAY_MILLIS);
        if (cached.isEmpty() || day != cachedDay) {
            cachedDay = day;
            cached = List.of(of(day), of(day - 1));
        }
        return cached;
    }

    private Hash of(long day) {
        var statement = new Signable.About(
                Signable.Kind.LINK,
                HashDomain.LEAF.hash(new LayoutWriter().i64(day).toArray()));
        return HashDomain.LEAF.hash(node.sign(epoch.bytesToSign(statement)));
    }
}
