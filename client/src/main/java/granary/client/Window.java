package granary.client;

/**
 * How many transactions may be out at once. While saves are prompt it is wide open. When they are slow it holds what
 * this member gets saved in a prompt wait, and a fixed allowance. So under overload the backlog waits in the clients,
 * where it costs the ledger nothing, and since each member then has the same allowance queued, each is served alike.
 */
final class Window {
    static final int MAX_TRANSACTIONS = 16_384;

    private static final int MAX_BYTES = 8 << 20;
    private static final int ALLOWANCE = 1024;
    private static final long PROMPT_MILLIS = 750;

    private long limit = MAX_TRANSACTIONS;
    private int transactions;
    private int bytes;

    boolean isFull() {
        return transactions >= limit || bytes >= MAX_BYTES;
    }

    int transactions() {
        return transactions;
    }

    int bytes() {
        return bytes;
    }

    void add(int moreTransactions, int moreBytes) {
        transactions += moreTransactions;
        bytes += moreBytes;
    }

    void removeOne(int itsBytes) {
        add(-1, -itsBytes);
    }

    /** A parcel of that size, which left with {@code ahead} transactions out, was saved at its first try. */
    void saved(int size, int ahead, long tookMillis) {
        long fitting = (ahead + size) * PROMPT_MILLIS / Math.max(1, tookMillis) + ALLOWANCE;
        limit = Math.min(MAX_TRANSACTIONS, tookMillis > PROMPT_MILLIS ? fitting : Math.max(fitting, limit + size));
    }
}
