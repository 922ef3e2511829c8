package granary.protocol.limit;

/**
 * A token bucket that may be overdrawn once: anything may be spent while the balance is not negative. So an item of any
 * size gets through at any rate, and its cost need not be known until the work is done.
 */
public final class TokenBucket {
    private static final long MILLIS_PER_SECOND = 1000;

    /**
     * Amounts are kept in thousandths, so that one millisecond's refill at a rate of one a second is not lost to
     * rounding.
     */
    private long burstThousandths;

    private long balanceThousandths;
    private long perSecond;
    private long updatedMillis;

    /** The bucket starts full, and never saves up more than the burst. */
    public TokenBucket(long perSecond, long burst, long nowMillis) {
        this.perSecond = perSecond;
        burstThousandths = burst * MILLIS_PER_SECOND;
        balanceThousandths = burstThousandths;
        updatedMillis = nowMillis;
    }

    /** Returns zero if something may be spent now. */
    public long waitMillis(long nowMillis) {
        refill(nowMillis);
        return balanceThousandths >= 0 ? 0 : Math.ceilDiv(-balanceThousandths, perSecond);
    }

    public void spend(long amount, long nowMillis) {
        refill(nowMillis);
        balanceThousandths -= amount * MILLIS_PER_SECOND;
    }

    public boolean isFull(long nowMillis) {
        refill(nowMillis);
        return balanceThousandths == burstThousandths;
    }

    /** The time until now is still earned at the old rate. The new one must be above zero. */
    public void setRate(long perSecond, long nowMillis) {
        refill(nowMillis);
        this.perSecond = perSecond;
    }

    /**
     * Changes the rate, and with it the burst, to what that rate earns in {@code burstMillis}. Savings beyond it are
     * lost.
     */
    public void setRateAndBurst(long perSecond, long burstMillis, long nowMillis) {
        setRate(perSecond, nowMillis);
        burstThousandths = perSecond * burstMillis;
        balanceThousandths = Math.min(balanceThousandths, burstThousandths);
    }

    private void refill(long nowMillis) {
        long millisToFull = Math.ceilDiv(burstThousandths - balanceThousandths, perSecond);
        long elapsedMillis = nowMillis - updatedMillis;
        balanceThousandths =
                elapsedMillis >= millisToFull ? burstThousandths : balanceThousandths + elapsedMillis * perSecond;
        updatedMillis = nowMillis;
    }
}
