package granary.gateway.http;

import java.util.Locale;

/** Tells a caller whether and how to retry after an error. */
public enum RetryAdvice {
    /** The caller sends the same request again, with the same idempotency key. An earlier try may have run. */
    SAME,
    /** The request is a mistake. Only one that can never pay, such as a read, is told this. Any other gets {@link #LOOK_UP}. */
    CORRECTED,
    /** The outcome is final, and nothing moved. Another attempt needs a new idempotency key. */
    NEW_KEY,
    /** The same request will not help. Another try or another transaction under this name may have paid, or may yet. */
    LOOK_UP;

    boolean saysUnpaid() {
        return this == CORRECTED || this == NEW_KEY;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
