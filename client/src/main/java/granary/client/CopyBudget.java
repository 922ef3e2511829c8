package granary.client;

/** Bounds the copies sent beyond the one that a parcel needs: enough to ride out a failure, too few for a storm. */
final class CopyBudget {
    private static final long BURST_BYTES = 128 << 10;
    private static final long BYTES_PER_MILLI = 16;

    private long bytes = BURST_BYTES;
    private long filledMillis;

    CopyBudget(long nowMillis) {
        filledMillis = nowMillis;
    }

    boolean spend(int wantedBytes, long nowMillis) {
        bytes = Math.min(BURST_BYTES, bytes + (nowMillis - filledMillis) * BYTES_PER_MILLI);
        filledMillis = nowMillis;
        if (wantedBytes > bytes) {
            return false;
        }
        bytes -= wantedBytes;
        return true;
    }
}
