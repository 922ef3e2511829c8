package granary.protocol.chain;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import java.util.Arrays;
import java.util.List;

/**
 * The rate limit on what one block may order, kept as token buckets that ledger time refills. Each member has a shallow
 * token bucket, its reservation, and all lanes share one more, the spare. Tokens accrue at the ledger's whole capacity:
 * they refill each reservation at the member's rate, and whatever that leaves goes to the spare. A batch draws on its
 * member's reservation first. A storage node's lane has no reservation.
 *
 * <p>Nothing else refills a bucket, so {@link #maxWeightWithin} bounds every stretch of a valid chain. Amounts here are
 * in thousandths of a unit, so that a rate per second times a number of milliseconds is an amount.
 */
public final class BlockBudget {
    /** A reservation is deeper than the longest promised wait, so a run of faulty leaders costs a member no tokens. */
    private static final int DEPTH_SECONDS = 2;

    /** Every bucket is full after this long, and multiplying a rate by it cannot overflow. */
    private static final long MAX_ELAPSED_MILLIS = Integer.MAX_VALUE;

    private final Capacity capacity;
    private final long[] deficits;
    private long spareDeficit;
    private int weight;
    private long drawnFromSpare;

    /** @param elapsedMillis from the parent's time to this block's */
    public BlockBudget(Capacity capacity, Reservations parent, long elapsedMillis) {
        this.capacity = capacity;
        long millis = Math.clamp(elapsedMillis, 0, MAX_ELAPSED_MILLIS);
        long unused = capacity.perSecond() * millis;
        deficits = new long[capacity.reservations().size()];
        for (int member = 0; member < deficits.length; member++) {
            long refill =
                    Math.min(parent.deficitOf(member), capacity.reservations().get(member) * millis);
            deficits[member] = parent.deficitOf(member) - refill;
            unused -= refill;
        }
        spareDeficit = Math.max(0, parent.spareDeficit() - unused);
    }

    /** Returns the most that the blocks of any period of that length can weigh together. */
    public static long maxWeightWithin(Capacity capacity, long millis) {
        long depths = 1000L * Block.maxWeight(capacity)
                + 1000
                        * capacity.reservations().stream()
                                .mapToLong(BlockBudget::depthOf)
                                .sum();
        return Math.ceilDiv(capacity.perSecond() * millis + depths, 1000);
    }

    /** Whether the batch fits in the block and in its member's reservation alone. */
    public boolean reserves(BatchHeader batch) {
        return fitsInBlock(batch) && fromSpare(batch) == 0;
    }

    /** A charter that lowers the capacity can leave the spare in debt, which must hold up no reserved batch. */
    public boolean allows(BatchHeader batch) {
        return fitsInBlock(batch) && fromSpare(batch) <= Math.max(0, 1000L * Block.maxWeight(capacity) - spareDeficit);
    }

    /** The batch must be one that the budget {@linkplain #allows allows}. */
    public void charge(BatchHeader batch) {
        long fromSpare = fromSpare(batch);
        if (batch.disperser() instanceof MemberId(int member) && member < deficits.length) {
            deficits[member] += 1000L * batch.weight() - fromSpare;
        }
        spareDeficit += fromSpare;
        drawnFromSpare += fromSpare;
        weight += batch.weight();
    }

    /**
     * Charges the batches, and returns whether the budget allowed them all. After a refusal the budget must not be used
     * again.
     */
    public boolean chargeAll(List<BatchHeader> batches) {
        for (BatchHeader batch : batches) {
            if (!allows(batch)) {
                return false;
            }
            charge(batch);
        }
        return true;
    }

    public int weight() {
        return weight;
    }

    public boolean leavesHalfOfSpare(BatchHeader batch) {
        return 2 * (spareDeficit + fromSpare(batch)) <= 1000L * Block.maxWeight(capacity);
    }

    /** The part of the weight that no reservation covered, rounded up. */
    public int spareWeight() {
        return Math.toIntExact(Math.ceilDiv(drawnFromSpare, 1000));
    }

    /** The same of a batch, if it were charged now. */
    public long spareWeightOf(BatchHeader batch) {
        return Math.ceilDiv(fromSpare(batch), 1000);
    }

    public Reservations closing() {
        int members = deficits.length;
        while (members > 0 && deficits[members - 1] == 0) {
            members--;
        }
        return new Reservations(
                Math.toIntExact(spareDeficit),
                Arrays.stream(deficits, 0, members).mapToObj(Math::toIntExact).toList());
    }

    private boolean fitsInBlock(BatchHeader batch) {
        return weight + batch.weight() <= Block.maxWeight(capacity);
    }

    private long fromSpare(BatchHeader batch) {
        long reserved = batch.disperser() instanceof MemberId(int member) && member < deficits.length
                ? 1000 * depthOf(capacity.reservations().get(member)) - deficits[member]
                : 0;
        // A charter that shrinks a reservation can leave a debt, which is repaid by refills and not from the spare.
        return Math.max(0, 1000L * batch.weight() - Math.max(0, reserved));
    }

    /**
     * Returns the depth of a reservation with that rate, in whole units. Even the smallest can hold one batch of any
     * size.
     */
    public static long depthOf(int perSecond) {
        return Math.max(BatchHeader.MAX_WEIGHT, DEPTH_SECONDS * perSecond);
    }
}
