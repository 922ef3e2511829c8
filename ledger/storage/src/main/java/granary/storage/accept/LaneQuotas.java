package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.ChainSegment;
import granary.protocol.dispersal.Suspension;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Enforces each lane's quota of unordered batches on this node, and suspends lanes that disperse void batches.
 * Reservations bind only when a block is voted on, so a holder has to protect itself from batches that are never
 * ordered. No lane shares anything with another, and so none can use up another's quota. The quotas grow with a capacity above the standard one.
 */
public final class LaneQuotas {
    /**
     * The unordered batches that one lane may have at one storage node. This is twice what a disperser has in flight,
     * because a holder hears of blocks later than a client does.
     */
    static final int MAX_UNORDERED = 2 * StorageMessage.MAX_OFFERED;

    /**
     * The most unordered weight that reservations alone let a lane have forwarded to executors, as long as blocks are
     * prompt. However much genesis reserves, an executor has little room for forwarded pieces.
     */
    private static final int MAX_FORWARDED_WEIGHT = 6 * BatchHeader.MAX_WEIGHT;

    /** A lane may also have as much forwarded as was ordered in about this much of the ledger's busy time. */
    private static final long RECENT_MILLIS = 2000;

    /** A batch has been passed over once f blocks and this many more have come without it. Those cover a holder's lag. */
    private static final int PASSING_BLOCKS = 15;

    /**
     * A lane has a backlog from when this many of its batches have been passed over. A member within its reservation has none,
     * since the first honest leader takes its batches.
     */
    private static final int BACKLOG_BATCHES = 8;

    /** It also has one while it has more waiting than this many times what its reservation can save up, which is four seconds' worth, or than a client's whole send window. */
    private static final int BACKLOG_DEPTHS = 2;

    /** A batch that counts against its lane until it is ordered, or the chain has passed that time. */
    private record Unordered(int weight, long untilMillis, long takenAtHeight) {}

    private static final class Quota {
        final Map<BatchKey, Unordered> unordered = new HashMap<>();
        final TokenBucket thinBatches;

        /** What a member may still add once more than a send window of its batches waits. */
        final TokenBucket beyondWindow;

        /** What the reservations of the lane's members yield in a receipt deadline. */
        final long reservedWeight;

        final long backlogWeight;

        /** The latest batch of the lane that this node has itself found void. */
        @Nullable
        BatchHeader voidBatch;

        int unorderedWeight;
        boolean isPassedOver;
        long sendingUntilMillis = Long.MIN_VALUE;

        /** The lane's ordered weight, of which the older part has decayed. */
        long recentWeight;

        Quota(Epoch epoch, Principal lane, long nowMillis) {
            reservedWeight = reservedPerSecond(epoch, lane) * epoch.timing().receiptDeadlineMillis() / 1000;
            backlogWeight = Math.min(
                    Block.maxWeight(epoch.capacity()),
                    BACKLOG_DEPTHS * BlockBudget.depthOf(reservedPerSecond(epoch, lane)));
            // A lane may send one thin batch a tick, and a fifth more so that delayed batches can catch up.
            long perSecond = Math.ceilDiv(1200, epoch.timing().tickMillis());
            thinBatches = new TokenBucket(perSecond, StorageMessage.MAX_OFFERED, nowMillis);
            beyondWindow = new TokenBucket(Math.max(1, reservedPerSecond(epoch, lane)), 0, nowMillis);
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
    private long recentWeightOfAll;
    private long followedMillis;

    public LaneQuotas(Epoch epoch, Clock clock, PieceStore pieceStore) {
        this.epoch = epoch;
        this.clock = clock;
        this.pieceStore = pieceStore;
        epoch.lanes().forEach(lane -> byLane.put(lane, new Quota(epoch, lane, clock.steadyMillis())));
        for (SignedHeader signed : pieceStore.unorderedIn(epoch)) {
            if (!epoch.hasLane(signed.header().disperser())) {
                throw new UnreadableDataException("a stored batch is in no lane");
            }
            count(BatchKey.of(signed.header()), signed.header());
        }
    }

    /** Quotas start afresh in each epoch, but a lane stays suspended unless its key has changed. */
    public void keepSuspensionsOf(LaneQuotas earlier) {
        for (Quota quota : earlier.byLane.values()) {
            if (quota.voidBatch != null) {
                suspendFor(quota.voidBatch);
            }
        }
    }

    boolean admits(BatchHeader header) {
        Quota quota = of(header.disperser());
        long nowMillis = clock.steadyMillis();
        return quota.unordered.size() < epoch.capacity().scaled(MAX_UNORDERED)
                && !isSuspended(header.disperser())
                && (!isThin(header) || quota.thinBatches.waitMillis(nowMillis) == 0)
                && (!isBeyondWindow(header) || quota.beyondWindow.waitMillis(nowMillis) == 0);
    }

    /**
     * A client never has more than a block's weight in flight, besides what this node may not yet know to be ordered. While other lanes are sending, anything more comes in only at the
     * member's reserved rate, so that a flood cannot fill its quota at once. See journal/onset.md.
     */
    private boolean isBeyondWindow(BatchHeader header) {
        Quota quota = of(header.disperser());
        return header.disperser() instanceof MemberId
                && quota.unorderedWeight >= Block.maxWeight(epoch.capacity()) + quota.recentWeight
                && givesWay(header.disperser());
    }

    void charge(BatchKey key, BatchHeader header) {
        if (isBeyondWindow(header)) {
            of(header.disperser()).beyondWindow.spend(header.weight(), clock.steadyMillis());
        }
        count(key, header);
        of(header.disperser()).sendingUntilMillis =
                clock.steadyMillis() + epoch.timing().receiptDeadlineMillis();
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

    /** Whether the lane's next batches are in no hurry, while other lanes' are. */
    boolean givesWay(Principal lane) {
        long nowMillis = clock.steadyMillis();
        return hasBacklog(of(lane))
                && byLane.values().stream()
                        .anyMatch(other -> nowMillis < other.sendingUntilMillis && !hasBacklog(other));
    }

    /**
     * Either ordering has long been leaving the lane's batches out, or more of them wait than its reservation
     * explains, besides those that this node may not yet know to be ordered.
     */
    private boolean hasBacklog(Quota quota) {
        return quota.isPassedOver || quota.unorderedWeight > quota.backlogWeight + quota.recentWeight;
    }

    /** Whether a piece of the lane has come within the last receipt deadline. */
    boolean isSending(Principal lane) {
        return clock.steadyMillis() < of(lane).sendingUntilMillis;
    }

    int unorderedBatches(Principal lane) {
        return of(lane).unordered.size();
    }

    /**
     * Whether the lane's plain pieces are forwarded to executors unasked. They are while the lane's unordered weight is
     * within its reservation and what it has lately had ordered. Anything beyond that is a hoard or junk, and would
     * delay the pieces that an executor needs now. A member that has just left the shortcut has had nothing ordered in
     * its lane, so every lane is credited with at least the average member's weight.
     */
    boolean mayForward(Principal lane) {
        Quota quota = of(lane);
        int mostReserved = epoch.capacity().scaled(MAX_FORWARDED_WEIGHT);
        return quota.unorderedWeight <= Math.min(mostReserved, quota.reservedWeight) + earnedWeight(quota);
    }

    /** Whether no more of the lane waits than it has lately had ordered, so that its batches are likely to be ordered too. */
    boolean hasEarnedForwarding(Principal lane) {
        return of(lane).unorderedWeight <= earnedWeight(of(lane));
    }

    private long earnedWeight(Quota quota) {
        return Math.max(quota.recentWeight, recentWeightOfAll / epoch.members().size());
    }

    /**
     * While blocks are slow, a client's whole send window waits to be ordered, and is no sign of a backlog. That window
     * is at most a block's weight.
     */
    boolean mayForwardWhileSlow(Principal lane) {
        return of(lane).unorderedWeight <= Block.maxWeight(epoch.capacity());
    }

    public void onFollowed(ChainSegment segment) {
        decayRecentWeights(segment);
        for (Block block : segment.blocks()) {
            for (BatchHeader header : block.batches()) {
                if (byLane.containsKey(header.disperser())) {
                    of(header.disperser()).release(BatchKey.of(header));
                    of(header.disperser()).recentWeight += header.weight();
                }
            }
        }
        recentWeightOfAll =
                byLane.values().stream().mapToLong(quota -> quota.recentWeight).sum();
        long chainMillis = segment.last().timeMillis();
        long passedHeight = segment.last().height() - epoch.ordering().faults() - PASSING_BLOCKS;
        for (Quota quota : byLane.values()) {
            int passedOver = 0;
            for (Map.Entry<BatchKey, Unordered> batch : List.copyOf(quota.unordered.entrySet())) {
                if (batch.getValue().untilMillis() < chainMillis) {
                    quota.release(batch.getKey());
                } else if (batch.getValue().takenAtHeight() < passedHeight) {
                    passedOver++;
                }
            }
            quota.isPassedOver = passedOver >= BACKLOG_BATCHES;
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
                && Suspension.isOfPresentKey(header, epoch)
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

    /** A stall counts for little, and empty blocks for nothing, since lanes have most under way just after those. */
    private void decayRecentWeights(ChainSegment segment) {
        long elapsedMillis = Math.clamp(segment.last().timeMillis() - followedMillis, 0, RECENT_MILLIS / 4);
        followedMillis = segment.last().timeMillis();
        if (!segment.blocks().stream().allMatch(Block::isEmpty)) {
            byLane.values().forEach(quota -> quota.recentWeight -= quota.recentWeight * elapsedMillis / RECENT_MILLIS);
        }
    }

    /** A batch that is never ordered counts for a whole lifetime, however soon it says that it expires. */
    private void count(BatchKey key, BatchHeader header) {
        long lifetimeEndMillis =
                pieceStore.followed().timeMillis() + epoch.timing().batchLifetimeMillis();
        Quota quota = of(header.disperser());
        quota.unordered.put(
                key,
                new Unordered(
                        header.weight(),
                        Math.max(header.expiryMillis(), lifetimeEndMillis),
                        pieceStore.followed().height()));
        quota.unorderedWeight += header.weight();
    }

    private Quota of(Principal lane) {
        return Objects.requireNonNull(byLane.get(lane));
    }

    private static int reservedPerSecond(Epoch epoch, Principal lane) {
        return switch (lane) {
            case MemberId(int member) -> epoch.capacity().reservations().get(member);
            case NodeId node -> epoch.capacity().reservedThrough(node.index());
        };
    }

    /** A batch that was cut because it was full is never thin, even if its transactions are the largest. */
    private static boolean isThin(BatchHeader header) {
        return header.weight() < BatchHeader.MAX_WEIGHT - TransactionBody.MAX_OPERATIONS;
    }
}
