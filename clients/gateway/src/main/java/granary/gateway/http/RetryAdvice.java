package granary.gateway.http;

import java.util.Locale;

/** Tells a caller whether and how to retry after an error. */
public enum RetryAdvice {
    /** The caller sends the same request again, with the same idempotency key. An earlier try may have run. */
    SAME,
    /** This request did nothing, and will not until something is corrected. */
    CORRECTED,
    /** The outcome is final, and nothing moved. Another attempt needs a new idempotency key. */
    NEW_KEY,
    /** Another transaction under this key or id may have made the same payment. The caller must look it up first. */
    LOOK_UP;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
