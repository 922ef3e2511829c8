package granary.execution;

import granary.protocol.genesis.Timing;

/**
 * Whether this node wants more transactions. Each result stays in memory for a whole id window, and storage counts only
 * bytes, so small transactions could fill the heap of every executor alike, and again after each restart. Once the window
 * is crowded, results are paced instead, and it can grow only by that pace times its length.
 */
public final class Appetite {
    /** Blocks come in lumps, and a load that is within the pace on average should never be held up. */
    private static final long LEEWAY_MICROS = 2_000_000;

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

        /** Gives the window what the rest leaves of the heap: a third to fill at any rate, and two thirds at the pace. */
        public static Limits forHeap(long heapBytes, int accounts, Timing timing) {
            long collectorsBytes = heapBytes / 8;
            long spareBytes = heapBytes - collectorsBytes - WORKING_BYTES - accounts * BYTES_PER_ACCOUNT;
            long ids = Math.max(LEAST_IDS, spareBytes / BYTES_PER_ID);
            long keptMillis = timing.idWindowMillis() + timing.idSkewMillis();
            return new Limits(ids / 3, Math.max(1, (ids - ids / 3) * 1000 / keptMillis));
        }
    }

    private final Limits limits;
    /** The ledger time by which the pace will have caught up with the results so far. */
    private long paidUntilMicros;

    private boolean sated;

    Appetite(Limits limits) {
        this.limits = limits;
    }

    /** It goes by ledger time, so that all executors come to much the same view. */
    void ran(long blockMillis, int results, long idsInWindow) {
        long blockMicros = blockMillis * 1000;
        long costMicros = idsInWindow > limits.crowdedIds ? results * 1_000_000L / limits.resultsPerSecond : 0;
        paidUntilMicros = Math.max(paidUntilMicros, blockMicros) + costMicros;
        sated = paidUntilMicros - blockMicros > LEEWAY_MICROS;
    }

    boolean isSated() {
        return sated;
    }
}
