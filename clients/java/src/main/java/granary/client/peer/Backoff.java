package granary.client.peer;

/** Lengthens the wait between the tries of one request. */
public final class Backoff {
    /** The longest wait that is learned or backed off to. */
    public static final long MAX_MILLIS = 5000;

    private Backoff() {}

    /** The first two tries are quick, since the failure of a few nodes is common. Then the wait doubles. */
    public static long millisAfter(long firstMillis, int failures) {
        return Math.max(firstMillis, Math.min(MAX_MILLIS, firstMillis << Math.clamp(failures - 1L, 0, 8)));
    }
}
