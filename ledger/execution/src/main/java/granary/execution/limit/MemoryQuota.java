package granary.execution.limit;

/** Enforces a memory quota for each owner, which is sure of its share and may borrow more while little is in use. */
public final class MemoryQuota {
    private final long[] held;
    private final long share;
    private final long most;
    private final long pool;
    private long total;

    /**
     * Creates a quota with nothing in use.
     *
     * @param most the most that one owner may hold, its share included
     * @param pool the total beyond which no owner may borrow
     */
    public MemoryQuota(int owners, long share, long most, long pool) {
        this.held = new long[owners];
        this.share = share;
        this.most = most;
        this.pool = pool;
    }

    public boolean admits(int owner, long amount) {
        long wanted = held[owner] + amount;
        return wanted <= share || (wanted <= most && total + amount <= pool);
    }

    /** A negative amount releases memory. */
    public void charge(int owner, long amount) {
        held[owner] += amount;
        total += amount;
    }
}
