package granary.execution.supply;

/**
 * Decides how long a forwarded batch may wait for others to be checked with. That is a third of the time by which recent
 * batches have come before their blocks, so the rest is left for the check. A liar can make it longer or shorter, but an
 * ordered batch never waits.
 */
final class CheckDelay {
    /** The lead is a moving average of about this many batches. */
    private static final int REMEMBERED_BATCHES = 64;

    /** The lead is this many times the delay. */
    private static final int LEAD_PER_DELAY = 3;

    private long sumOfLeadsMillis;

    /** A lead counts for no more than what gives a delay of half a tick, since the next tick's batches belong to another block. */
    void onOrdered(long leadMillis, long tickMillis) {
        sumOfLeadsMillis +=
                Math.min(leadMillis, LEAD_PER_DELAY * tickMillis / 2) - sumOfLeadsMillis / REMEMBERED_BATCHES;
    }

    long millis() {
        return sumOfLeadsMillis / REMEMBERED_BATCHES / LEAD_PER_DELAY;
    }
}
