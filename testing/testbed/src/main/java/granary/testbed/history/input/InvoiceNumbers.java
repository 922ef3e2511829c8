package granary.testbed.history.input;

/**
 * The reference that a run's plain transfers carry. It follows from the transfer, so the record needs no column for it,
 * and the checker can still tell whether a feed shows the right one.
 */
public final class InvoiceNumbers {
    public static final int BYTES = 16;

    private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final long TWELVE_DIGITS = 100_000_000_000L;

    private InvoiceNumbers() {}

    public static String of(long from, long to, long amount) {
        long mixed = ((from * ODD_MULTIPLIER + to) * ODD_MULTIPLIER + amount) * ODD_MULTIPLIER;
        return "INV-" + (TWELVE_DIGITS + Math.floorMod(mixed, 9 * TWELVE_DIGITS));
    }
}
