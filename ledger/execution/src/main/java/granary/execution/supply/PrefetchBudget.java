package granary.execution.supply;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.port.Clock;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which batches to prefetch and check before they are ordered. Each lane has a budget of weight. A batch
 * returns its part when it is ordered, and otherwise only a batch lifetime after it was admitted. So batches that are
 * never ordered cost at most one budget a lifetime, in memory and processor time, and slow only their own lane. A lane that has
 * lately had more ordered may go beyond its budget by that much, since slow blocks leave more of a busy lane waiting.
 */
final class PrefetchBudget {
    /**
     * The weight of a member's own batches that may be checked before they are ordered. Any excess is checked when its block comes.
     */
    static final int LANE_WEIGHT = 2 * BatchHeader.MAX_WEIGHT;

    /** The same for a storage node's lane. This is four ticks of the busiest disperser's share of the standard capacity. */
    private static final int SHARED_LANE_WEIGHT = 2 * LANE_WEIGHT;

    /** The weight of notarized blocks' batches that may be fetched before they are final, besides the lanes' budgets. */
    private static final int NOTARIZED_WEIGHT = 4 * Block.STANDARD_WEIGHT;

    /** A lane goes beyond its budget only while all lanes together have less than this checked ahead, at the standard capacity. */
    private static final int BORROWING_WEIGHT = 2 * Block.STANDARD_WEIGHT;

    /** A lane's ordered weight counts towards its budget for about this much of the ledger's time. */
    private static final long RECENT_MILLIS = 1500;

    /** @param blockMillis the time of the notarized block that names the batch, if it counts against their budget */
    private record Admitted(BatchDelivery delivery, BatchHeader header, long untilMillis, OptionalLong blockMillis) {}

    private final Clock clock;
    private final long lifetimeMillis;
    private final LinkedHashMap<Hash, Admitted> admitted = new LinkedHashMap<>();
    private final Map<Principal, Integer> laneWeights = new HashMap<>();

    /** Each lane's ordered weight, of which the older part has decayed. */
    private final Map<Principal, Integer> recentWeights = new LinkedHashMap<>();

    /** The expiry of each batch that has been ordered and has not expired: its pieces may still come, late or replayed. */
    private final LinkedHashMap<Hash, Long> ordered = new LinkedHashMap<>();

    /**
     * The time until which each holder is ignored. A forgery cannot be charged to the lane that it names, so the holder
     * that forwarded it pays.
     */
    private final long[] ignoredUntilMillis;

    private Epoch epoch;
    private long ledgerMillis;
    private int notarizedWeight;

    PrefetchBudget(Epoch epoch, Clock clock) {
        this.epoch = epoch;
        this.clock = clock;
        lifetimeMillis = epoch.timing().batchLifetimeMillis();
        ignoredUntilMillis = new long[epoch.storage().size()];
        Arrays.fill(ignoredUntilMillis, Long.MIN_VALUE);
    }

    void enter(Epoch next) {
        epoch = next;
        Arrays.fill(ignoredUntilMillis, Long.MIN_VALUE);
    }

    /** Reports the batches of earlier epochs, which no block to come can name, and gives their lanes the room back. */
    void giveUpBefore(long epochNumber, Consumer<Hash> givenUp) {
        for (Admitted each : List.copyOf(admitted.values())) {
            if (each.header.epochNumber() < epochNumber) {
                release(each.delivery);
                givenUp.accept(each.delivery.batch);
            }
        }
    }

    /** The time of the latest block whose batches have been asked for. */
    long ledgerMillis() {
        return ledgerMillis;
    }

    boolean listensTo(NodeId holder) {
        return ignoredUntilMillis[holder.index()] <= clock.steadyMillis();
    }

    void ignore(NodeId holder) {
        ignoredUntilMillis[holder.index()] = clock.steadyMillis() + lifetimeMillis;
    }

    /** Whether a block to come could name the batch, and no work on it has begun. */
    boolean wants(Hash batch, BatchHeader header) {
        return header.expiryMillis() >= ledgerMillis
                && header.epochNumber() == epoch.number()
                && epoch.hasLane(header.disperser())
                && !admitted.containsKey(batch)
                && !isOrdered(batch);
    }

    boolean isOrdered(Hash batch) {
        return ordered.containsKey(batch);
    }

    /** Whether the batch has been admitted, and has no verdict yet. */
    boolean isChecking(Hash batch) {
        Admitted current = admitted.get(batch);
        return current != null && current.delivery.transactions == null;
    }

    /** Returns null if the batch's lane has too little of its budget left. */
    @Nullable
    BatchDelivery admit(Hash batch, BatchHeader header) {
        int budget = epoch.capacity().scaled(header.disperser() instanceof NodeId ? sharedLaneWeight() : LANE_WEIGHT);
        if (weight() - notarizedWeight < epoch.capacity().scaled(BORROWING_WEIGHT)) {
            budget += recentWeights.getOrDefault(header.disperser(), 0);
        }
        if (laneWeights.getOrDefault(header.disperser(), 0) + header.weight() > budget) {
            return null;
        }
        var delivery = new BatchDelivery(batch);
        laneWeights.merge(header.disperser(), header.weight(), Integer::sum);
        admitted.put(
                batch, new Admitted(delivery, header, clock.steadyMillis() + lifetimeMillis, OptionalLong.empty()));
        return delivery;
    }

    /** Returns null if notarized blocks have too little of their budget left. Those that the chain has passed give way. */
    @Nullable
    BatchDelivery admitNotarized(Hash batch, BatchHeader header, long blockMillis, Consumer<Hash> givenUp) {
        while (notarizedWeight + header.weight() > epoch.capacity().scaled(NOTARIZED_WEIGHT)) {
            Optional<Hash> abandoned = admitted.values().stream()
                    .filter(each -> each.blockMillis.orElse(Long.MAX_VALUE) < ledgerMillis)
                    .map(each -> each.delivery.batch)
                    .findFirst();
            if (abandoned.isEmpty()) {
                return null;
            }
            release(abandoned.get());
            givenUp.accept(abandoned.get());
        }
        var delivery = new BatchDelivery(batch);
        notarizedWeight += header.weight();
        admitted.put(
                batch,
                new Admitted(delivery, header, clock.steadyMillis() + lifetimeMillis, OptionalLong.of(blockMillis)));
        return delivery;
    }

    /** Notes that the batch is ordered, and returns the work that has begun on it, if any. */
    @Nullable
    BatchDelivery claim(Hash batch, BatchHeader header) {
        if (ordered.putIfAbsent(batch, header.expiryMillis()) == null) {
            recentWeights.merge(header.disperser(), header.weight(), Integer::sum);
        }
        return release(batch);
    }

    /** Forgets a delivery that came to nothing through no fault of its lane. */
    void release(BatchDelivery delivery) {
        Admitted current = admitted.get(delivery.batch);
        if (current != null && current.delivery.equals(delivery)) {
            release(delivery.batch);
        }
    }

    private @Nullable BatchDelivery release(Hash batch) {
        Admitted released = admitted.remove(batch);
        if (released == null) {
            return null;
        }
        if (released.blockMillis.isPresent()) {
            notarizedWeight -= released.header.weight();
        } else {
            laneWeights.merge(released.header.disperser(), -released.header.weight(), Integer::sum);
        }
        return released.delivery;
    }

    /** Advances to a block's time, and reports the batches that have waited a whole lifetime without being ordered. */
    void advanceTo(long blockMillis, Consumer<Hash> givenUp) {
        long keptMillis = RECENT_MILLIS - Math.clamp(blockMillis - ledgerMillis, 0, RECENT_MILLIS);
        recentWeights.replaceAll((_, weight) -> (int) (weight * keptMillis / RECENT_MILLIS));
        recentWeights.values().removeIf(weight -> weight == 0);
        ledgerMillis = blockMillis;
        while (!ordered.isEmpty() && ordered.firstEntry().getValue() < blockMillis) {
            ordered.pollFirstEntry();
        }
        while (!admitted.isEmpty() && admitted.firstEntry().getValue().untilMillis <= clock.steadyMillis()) {
            Hash batch = admitted.firstEntry().getKey();
            release(batch);
            givenUp.accept(batch);
        }
    }

    /** Fewer dispersers than the standard number carry more each. */
    private int sharedLaneWeight() {
        return SHARED_LANE_WEIGHT
                * Capacity.STANDARD_DISPERSERS
                / Math.min(Capacity.STANDARD_DISPERSERS, epoch.storage().size());
    }

    int weight() {
        return notarizedWeight
                + laneWeights.values().stream().mapToInt(Integer::intValue).sum();
    }
}
