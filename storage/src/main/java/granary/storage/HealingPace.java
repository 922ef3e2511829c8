package granary.storage;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Healing;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import java.util.Arrays;
import java.util.List;

/**
 * How fast to heal. One piece costs a whole batch of reading, so nodes that heal in bulk tell each other, and share one
 * rate: twenty of them burden the ledger no more than two.
 */
final class HealingPace {
    /** A day's 60 GB in 21 minutes. */
    static final long BYTES_PER_SECOND = 48_000_000;

    private static final long SHARED_BYTES_PER_SECOND = 2 * BYTES_PER_SECOND;
    /** A small batch costs as many messages as a large one. This allows 3,000 a second; a day has 3.5 million at most. */
    private static final int MIN_COST_BYTES = 16_000;

    private static final long ANNOUNCE_MILLIS = 1000;
    private static final int BULK_PIECES = 64;

    private final Host host;
    private final List<NodeId> others;
    private final long[] healingUntilMillis;
    private final Allowance allowance;
    private long nextAnnouncementMillis = Long.MIN_VALUE;

    HealingPace(Identity identity, Host host) {
        this.host = host;
        others = identity.genesis().storage().nodesExcept(identity.self());
        healingUntilMillis = new long[identity.genesis().storage().size()];
        Arrays.fill(healingUntilMillis, Long.MIN_VALUE);
        allowance = new Allowance(100, host.clock().steadyMillis());
    }

    void onHealing(NodeId other) {
        healingUntilMillis[other.index()] = host.clock().steadyMillis() + 2 * ANNOUNCE_MILLIS;
    }

    /** Zero if another batch may be fetched now. */
    long waitMillis() {
        long nowMillis = host.clock().steadyMillis();
        long healers = 1
                + Arrays.stream(healingUntilMillis)
                        .filter(untilMillis -> untilMillis > nowMillis)
                        .count();
        return allowance.waitMillis(Math.min(BYTES_PER_SECOND, SHARED_BYTES_PER_SECOND / healers), nowMillis);
    }

    void charge(BatchHeader header, long piecesMissing) {
        allowance.spend(Math.max(header.length(), MIN_COST_BYTES));
        long nowMillis = host.clock().steadyMillis();
        if (piecesMissing > BULK_PIECES && nowMillis >= nextAnnouncementMillis) {
            nextAnnouncementMillis = nowMillis + ANNOUNCE_MILLIS;
            host.network().sendToAll(others, new Healing());
        }
    }
}
