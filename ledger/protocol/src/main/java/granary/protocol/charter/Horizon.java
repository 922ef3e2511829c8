package granary.protocol.charter;

/**
 * Of two charters the one with the later deadline counts, and of two addresses the one with the higher serial number, which is a time too.
 * Neither counts while it lies beyond a horizon that moves with the clock, so whatever counts now can be overtaken a moment later.
 */
public final class Horizon {
    /** The longest lifetime that a drafter may give a charter. */
    public static final int LIFETIME_DAYS = 366;

    /** How far ahead a deadline or a serial number may lie. It leaves a day for clocks that differ. */
    private static final long AHEAD_MILLIS = (LIFETIME_DAYS + 1) * 86_400_000L;

    private Horizon() {}

    public static boolean includes(long timeMillis, long nowMillis) {
        return timeMillis <= AHEAD_MILLIS || timeMillis - AHEAD_MILLIS <= nowMillis;
    }
}
