package granary.execution.limit;

import java.util.HashMap;
import java.util.Map;

/** Enforces a memory quota for each owner, which is sure of its share and may borrow more while little is in use. */
public final class MemoryQuota {
    private final Map<Integer, Long> held = new HashMap<>();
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
    public MemoryQuota(long share, long most, long pool) {

        this.share = share;
        this.most = most;
        this.pool = pool;
    }

    public boolean admits(int owner, long amount) {
        long wanted = held.getOrDefault(owner, 0L) + amount;
        return wanted <= share || (wanted <= most && total + amount <= pool);
    }

    /** A negative amount releases memory. */
    public void charge(int owner, long amount) {
        held.merge(owner, amount, Long::sum);
        total += amount;
    }

    public void clear() {
        held.clear();
        total = 0;
    }
}
