package granary.gateway.http;

import java.util.Locale;

/** Tells a caller whether and how to retry after an error. */
public enum RetryAdvice {
    /** The caller sends the same request again, with the same idempotency key. An earlier try may have run. */
    SAME,
    /** Nothing has been paid under the key, and no earlier try of this request will pay. */
    CORRECTED,
    /** The outcome is final, and nothing moved. Another attempt needs a new idempotency key. */
    NEW_KEY,
    /** An earlier try or another transaction under this name may have paid, and the same request will not tell. */
    LOOK_UP;

    boolean saysUnpaid() {
        return this == CORRECTED || this == NEW_KEY;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
