package granary.protocol.dispersal;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Timing;

/**
 * The rule for how long a void batch suspends its lane. The suspension runs from the time in the batch's own header,
 * and ends by block time, so an old batch cannot be held against its lane again.
 */
public final class Suspension {
    /**
     * A void batch may cost each repairing node twenty times the space of its piece. With a suspension this long, a
     * lane can fill disks no faster in that way than with valid junk.
     */
    private static final int LIFETIMES = 20;

    private Suspension() {}

    /** Whether the suspension for this batch lasts beyond that block time. */
    public static boolean outlasts(BatchHeader voidBatch, long blockMillis, Timing timing) {
        return voidBatch.cutMillis() > blockMillis - LIFETIMES * timing.batchLifetimeMillis();
    }

    /** Whether the key that signed the batch still has its lane. A new key does not answer for an old one's batches. */
    public static boolean isOfPresentKey(BatchHeader batch, Epoch present) {
        Principal lane = batch.disperser();
        return present.hasLane(lane)
                && present.knows(batch.epochNumber())
                && present.at(batch.epochNumber()).hasLane(lane)
                && present.at(batch.epochNumber()).keyOf(lane).equals(present.keyOf(lane));
    }

    /** Whether a void batch is worth proving after another of its lane. Those of one burst are not. */
    public static boolean supersedes(BatchHeader voidBatch, BatchHeader proven, Timing timing) {
        return voidBatch.cutMillis() - proven.cutMillis() > timing.batchLifetimeMillis();
    }
}
