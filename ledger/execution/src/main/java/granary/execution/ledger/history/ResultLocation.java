package granary.execution.ledger.history;

/** The location of a result: its block's height, and its position among that block's results. */
public record ResultLocation(long height, int position) {
    /** A block names at most 16 MiB, and no transaction is as short as 16 bytes. */
    private static final int POSITION_BITS = 20;

    public static ResultLocation unpack(long packed) {
        return new ResultLocation(packed >>> POSITION_BITS, (int) (packed & ((1 << POSITION_BITS) - 1)));
    }

    /** Packed locations sort in the order in which the transactions ran. */
    public long pack() {
        return height << POSITION_BITS | position;
    }
}
