package granary.storage;

/**
 * When to cut the next batch. Dispersers cut at the same moments by their wall clocks, so that their batches share one
 * sync at each holder and one block, and a transfer waits for a batch but not for a block as well. A wrong clock only
 * loses that.
 *
 * <p>A batch and a block each have a large fixed cost. So when certificates are slow to come, which mostly means that
 * machines are short of time, the beat slows too, and that gives the time back. Each beat divides the next slower one.
 */
final class Beat {
    private static final long QUICK_MILLIS = 100;
    private static final long STEADY_MILLIS = 200;
    private static final long SLOW_MILLIS = 400;

    /**
     * The typical dispersal times beyond which the beat is steady, and slow. A slower beat makes fatter batches, which
     * take longer still, so a limit near the usual time would be a trap.
     */
    private static final long STRAINED_MILLIS = 55;

    private static final long SWAMPED_MILLIS = 160;

    /** A batch that waited out an outage says no more than any other slow one. */
    private static final long MAX_SAMPLE_MILLIS = 2 * SWAMPED_MILLIS;

    private static final int SAMPLES = 8;

    /** A moving average of dispersal times, multiplied by {@link #SAMPLES}. */
    private long dispersalSum;

    void onCertified(long dispersalMillis) {
        dispersalSum += Math.min(dispersalMillis, MAX_SAMPLE_MILLIS) - dispersalSum / SAMPLES;
    }

    /** A beat that is almost here is taken for the one just used, which a timer that fired early would repeat. */
    long millisToNext(long wallMillis) {
        long periodMillis = periodMillis();
        long millis = periodMillis - Math.floorMod(wallMillis, periodMillis);
        return millis < periodMillis / 4 ? millis + periodMillis : millis;
    }

    private long periodMillis() {
        long typicalMillis = dispersalSum / SAMPLES;
        if (typicalMillis > SWAMPED_MILLIS) {
            return SLOW_MILLIS;
        }
        return typicalMillis > STRAINED_MILLIS ? STEADY_MILLIS : QUICK_MILLIS;
    }
}
