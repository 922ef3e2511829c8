package granary.storage;

/**
 * A token bucket that may be overdrawn once: anything may be spent while nothing is owed. So an item of any size gets
 * through at any rate, and the rate may change from call to call.
 */
final class Allowance {
    private static final long MILLIS_PER_SECOND = 1000;

    private final long burstMillis;
    /** In thousandths, so that a millisecond at one a second is not lost to rounding. */
    private long balanceThousandths = Long.MAX_VALUE / 2;

    private long updatedMillis;

    /** Starts full, and saves up for at most this long. */
    Allowance(long burstMillis, long nowMillis) {
        this.burstMillis = burstMillis;
        this.updatedMillis = nowMillis;
    }

    /** Zero if something may be spent now. */
    long waitMillis(long perSecond, long nowMillis) {
        long earned = (nowMillis - updatedMillis) * perSecond;
        balanceThousandths = Math.min(balanceThousandths + earned, perSecond * burstMillis);
        updatedMillis = nowMillis;
        return balanceThousandths >= 0 ? 0 : Math.ceilDiv(-balanceThousandths, perSecond);
    }

    void spend(long amount) {
        balanceThousandths -= amount * MILLIS_PER_SECOND;
    }
}
