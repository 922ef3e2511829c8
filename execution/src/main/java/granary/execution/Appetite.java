package granary.execution;

import granary.protocol.genesis.Timing;
import java.util.function.Supplier;

/**
 * Whether this node wants more transactions. Each result stays in memory for a whole id window, and storage counts only
 * bytes, so small transactions could fill the heap of every executor alike, and again after each restart. Once the window
 * is crowded, results are paced instead, and it can grow only by that pace times its length.
 *
 * <p>Pacing first holds blocks back. Members' clients feel that as a longer wait, and send just as much as the pace allows.
 * Only if that does not help is storage told to stop, which works on anybody, but in fits and starts.
 */
public final class Appetite {
    /** Blocks come in lumps, and a load that is within the pace on average should never be held up. */
    private static final long LEEWAY_MICROS = 1_000_000;

    private static final long MAX_HOLD_MICROS = 3_000_000;

    /**
     * How much the window may take in.
     *
     * @param crowdedIds up to this many in the window, results may come at any rate
     * @param resultsPerSecond the pace beyond that
     */
    public record Limits(long crowdedIds, long resultsPerSecond) {
        /** A tenth above the peak of 40,000 a second. The window stays under 22 million ids, or 1.4 GB. */
        public static final Limits STANDARD = new Limits(8_000_000, 44_000);

        private static final long BYTES_PER_ID = 64;
        private static final long BYTES_PER_ACCOUNT = 200;

        /** The undo log, recent results, watches, and the batches that are on their way in. */
        private static final long WORKING_BYTES = 384L << 20;

        /** A heap that is too small for the sum below still has to run something. */
        private static final long LEAST_IDS = 1_000_000;

        /** Earlier states of the register are kept for checkpoints and for learners, who may pin a whole copy. */
        private static final long MAX_EARLIER_REGISTER_BYTES = 320L << 20;

        /** Gives the window what the rest leaves of the heap: a third to fill at any rate, and two thirds at the pace. */
        public static Limits forHeap(long heapBytes, int accounts, Timing timing) {
            long collectorsBytes = heapBytes / 8;
            long spareBytes = heapBytes - collectorsBytes - WORKING_BYTES - accounts * BYTES_PER_ACCOUNT;
            long ids = Math.max(LEAST_IDS, spareBytes / BYTES_PER_ID);
            long keptMillis = timing.idWindowMillis() + timing.idSkewMillis();
            return new Limits(ids / 3, Math.max(1, (ids - ids / 3) * 1000 / keptMillis));
        }

        /** What is left of these limits when the register takes that much of the same heap. */
        public Limits beside(long registerBytes) {
            long ids = 3 * crowdedIds;
            if (ids <= LEAST_IDS) {
                return this;
            }
            long takenIds = (registerBytes + Math.min(registerBytes, MAX_EARLIER_REGISTER_BYTES)) / BYTES_PER_ID;
            long permille = Math.ceilDiv(1000 * Math.max(LEAST_IDS, ids - takenIds), ids);
            return new Limits(crowdedIds * permille / 1000, Math.max(1, resultsPerSecond * permille / 1000));
        }
    }

    private final Supplier<Limits> limitsNow;
    /** The ledger time by which the pace will have caught up with the results so far. */
    private long paidUntilMicros;

    private long debtMicros;

    Appetite(Supplier<Limits> limitsNow) {
        this.limitsNow = limitsNow;
    }

    /** It goes by ledger time, so that all executors come to much the same view. */
    void ran(long blockMillis, int results, long idsInWindow) {
        Limits limits = limitsNow.get();
        long blockMicros = blockMillis * 1000;
        long costMicros = idsInWindow > limits.crowdedIds ? results * 1_000_000L / limits.resultsPerSecond : 0;
        paidUntilMicros = Math.max(paidUntilMicros, blockMicros) + costMicros;
        debtMicros = paidUntilMicros - blockMicros;
    }

    /** How long after it became final the next block may run. */
    long holdMillis() {
        return Math.clamp(debtMicros - LEEWAY_MICROS, 0, MAX_HOLD_MICROS) / 1000;
    }

    boolean isSated() {
        return debtMicros > LEEWAY_MICROS + MAX_HOLD_MICROS;
    }
}
