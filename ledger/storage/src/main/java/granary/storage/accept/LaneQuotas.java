package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.dispersal.Suspension;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Principal;
import granary.protocol.limit.TokenBucket;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.transaction.TransactionBody;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Enforces each lane's quota of unordered batches on this node, and suspends lanes that disperse void batches.
 * Reservations bind only when a block is voted on, so a holder has to protect itself from batches that are never
 * ordered. No lane shares anything with another, and so none can use up another's quota.
 */
public final class LaneQuotas {
    /**
     * The unordered batches that one lane may have at one storage node. This is twice what a disperser has in flight,
     * because a holder hears of blocks later than a client does.
     */
    static final int MAX_UNORDERED = 2 * StorageMessage.MAX_OFFERED;

    /**
     * The most unordered weight that a lane may have while its pieces are still forwarded to executors, as long as
     * blocks are prompt. However much genesis reserves, an executor has little room for forwarded pieces.
     */
    private static final int MAX_FORWARDED_WEIGHT = 6 * BatchHeader.MAX_WEIGHT;

    /** A batch that counts against its lane until it is ordered, or the chain has passed that time. */
    private record Unordered(int weight, long untilMillis) {}

    private static final class Quota {
        final Map<BatchKey, Unordered> unordered = new HashMap<>();
        final TokenBucket thinBatches;

        /** What the reservations of the lane's members yield in a receipt deadline. */
        final long reservedWeight;

        /** The latest batch of the lane that this node has itself found void. */
        @Nullable
        BatchHeader voidBatch;

        int unorderedWeight;

        /** The lane's weight in the last chain segment that this node followed. */
        int orderedWeight;

        Quota(Epoch epoch, Principal lane, long nowMillis) {
            reservedWeight = reservedPerSecond(epoch, lane) * epoch.timing().receiptDeadlineMillis() / 1000;
            // A lane may send one thin batch a tick, and a fifth more so that delayed batches can catch up.
            long perSecond = Math.ceilDiv(1200, epoch.timing().tickMillis());
            thinBatches = new TokenBucket(perSecond, StorageMessage.MAX_OFFERED, nowMillis);
        }

        void release(BatchKey key) {
            Unordered released = unordered.remove(key);
            unorderedWeight -= released == null ? 0 : released.weight();
        }
    }

    private final Epoch epoch;
    private final Clock clock;
    private final PieceStore pieceStore;
    private final Map<Principal, Quota> byLane = new LinkedHashMap<>();

    public LaneQuotas(Epoch epoch, Clock clock, PieceStore pieceStore) {
        this.epoch = epoch;
        this.clock = clock;
        this.pieceStore = pieceStore;
        epoch.lanes().forEach(lane -> byLane.put(lane, new Quota(epoch, lane, clock.steadyMillis())));
        for (SignedHeader signed : pieceStore.unordered()) {
            if (!epoch.hasLane(signed.header().disperser())) {
                throw new UnreadableDataException("a stored batch is in no lane");
            }
            count(BatchKey.of(signed.header()), signed.header());
        }
    }

    boolean admits(BatchHeader header) {
        Quota quota = of(header.disperser());
        long nowMillis = clock.steadyMillis();
        return quota.unordered.size() < MAX_UNORDERED
                && !isSuspended(header.disperser())
                && (!isThin(header) || quota.thinBatches.waitMillis(nowMillis) == 0);
    }

    void charge(BatchKey key, BatchHeader header) {
        count(key, header);
        if (isThin(header)) {
            of(header.disperser()).thinBatches.spend(1, clock.steadyMillis());
        }
    }

    boolean isSuspended(Principal lane) {
        BatchHeader voidBatch = epoch.hasLane(lane) ? of(lane).voidBatch : null;
        return voidBatch != null
                && Suspension.outlasts(voidBatch, pieceStore.followed().timeMillis(), epoch.timing());
    }

    boolean counts(BatchKey key, BatchHeader header) {
        return of(header.disperser()).unordered.containsKey(key);
    }

    int unorderedBatches(Principal lane) {
        return of(lane).unordered.size();
    }

    /**
     * Whether the lane's plain pieces are forwarded to executors unasked. They are while the lane's unordered weight is
     * within its reservation, or within twice its last ordered weight, since this node hears of blocks late. Anything
     * beyond that is a backlog or junk, and would delay the pieces that an executor needs now.
     */
    boolean mayForward(Principal lane) {
        Quota quota = of(lane);
        long usualWeight = Math.max(quota.reservedWeight, 2L * quota.orderedWeight);
        return quota.unorderedWeight <= Math.min(MAX_FORWARDED_WEIGHT, usualWeight);
    }

    /**
     * While blocks are slow, a client's whole send window waits to be ordered, and is no sign of a backlog. That window
     * is at most a block's weight.
     */
    boolean mayForwardWhileSlow(Principal lane) {
        return of(lane).unorderedWeight <= Block.MAX_WEIGHT;
    }

    public void onFollowed(ChainSegment segment) {
        byLane.values().forEach(quota -> quota.orderedWeight = 0);
        for (Block block : segment.blocks()) {
            for (BatchHeader header : block.batches()) {
                if (byLane.containsKey(header.disperser())) {
                    of(header.disperser()).release(BatchKey.of(header));
                    of(header.disperser()).orderedWeight += header.weight();
                }
            }
        }
        long chainMillis = segment.last().timeMillis();
        for (Quota quota : byLane.values()) {
            quota.unordered.entrySet().stream()
                    .filter(batch -> batch.getValue().untilMillis() < chainMillis)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(quota::release);
        }
    }

    /**
     * Whether this batch, if it is void, would suspend its lane for longer. No holder can have taken a batch that is
     * dated far ahead of the chain, and so such a batch suspends nothing.
     */
    boolean wouldSuspend(BatchHeader header) {
        Quota quota = byLane.get(header.disperser());
        long chainMillis = pieceStore.followed().timeMillis();
        return quota != null
                && header.cutMillis() <= chainMillis + epoch.timing().batchLifetimeMillis()
                && Suspension.outlasts(header, chainMillis, epoch.timing())
                && (quota.voidBatch == null || Suspension.supersedes(header, quota.voidBatch, epoch.timing()));
    }

    /** The caller has verified that the batch is void. */
    void suspendFor(BatchHeader voidBatch) {
        if (wouldSuspend(voidBatch)) {
            of(voidBatch.disperser()).voidBatch = voidBatch;
        }
    }

    /** A batch that is never ordered counts for a whole lifetime, however soon it says that it expires. */
    private void count(BatchKey key, BatchHeader header) {
        long lifetimeEndMillis =
                pieceStore.followed().timeMillis() + epoch.timing().batchLifetimeMillis();
        Quota quota = of(header.disperser());
        quota.unordered.put(key, new Unordered(header.weight(), Math.max(header.expiryMillis(), lifetimeEndMillis)));
        quota.unorderedWeight += header.weight();
    }

    private Quota of(Principal lane) {
        return Objects.requireNonNull(byLane.get(lane));
    }

    private static int reservedPerSecond(Epoch epoch, Principal lane) {
        return IntStream.range(0, epoch.members().size())
                .filter(member -> lane.equals(new MemberId(member))
                        || epoch.disperserOf(member).filter(lane::equals).isPresent())
                .map(epoch.capacity().reservations()::get)
                .sum();
    }

    /** A batch that was cut because it was full is never thin, even if its transactions are the largest. */
    private static boolean isThin(BatchHeader header) {
        return header.weight() < BatchHeader.MAX_WEIGHT - TransactionBody.MAX_OPERATIONS;
    }
}
