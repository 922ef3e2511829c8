package granary.gateway.access;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the memory that all requests in progress may hold, and shares it fairly among callers. As with a
 * {@link FairConcurrencyLimit}, a caller may hold twice what it leaves free. A caller's only request need leave
 * much less, so what one caller must leave is enough for another's request of over a quarter of the budget.
 */
public final class MemoryBudget {
    private static final int ALONE_TIMES_FREE = 32;

    /** A few callers' large requests must not leave a payment without room, so they may not take the last of it. */
    private static final long KEPT_FOR_SMALL_BYTES = 24 << 20;

    private static final long MAX_SMALL_BYTES = 8 << 20;

    /** Requests that can wait leave this much of their caller's share to those that cannot, such as its single payments. */
    private static final long LEFT_BY_WAITERS_BYTES = 16 << 20;

    private static final int MAX_WAITING = 1024;
    private static final Duration STALL = Duration.ofSeconds(1);

    private final Map<String, Long> held = new HashMap<>();
    private final CallerQueues queues = new CallerQueues(new FairConcurrencyLimit(MAX_WAITING), STALL);
    private long freeBytes;

    /** What one request holds, which is nothing at first. */
    public final class Lease implements AutoCloseable {
        private final String caller;
        private long bytes;

        private Lease(String caller) {
            this.caller = caller;
        }

        /** Returns whether the request now holds this much in all. It may always hold less than before. */
        public boolean tryResize(long wantedBytes) {
            boolean shrinks = wantedBytes < bytes;
            boolean resized = tryResize(wantedBytes, 0);
            if (shrinks) {
                queues.serve();
            }
            return resized;
        }

        /** Grows to this much, and waits for that while its caller's earlier requests make room. */
        public boolean growInTurn(long wantedBytes, Duration patience) {
            return wantedBytes <= bytes
                    || queues.await(caller, () -> tryResize(wantedBytes, LEFT_BY_WAITERS_BYTES), patience);
        }

        private boolean tryResize(long wantedBytes, long spareBytes) {
            synchronized (MemoryBudget.this) {
                long othersBytes = held.getOrDefault(caller, 0L) - bytes;
                long leftBytes = freeBytes + bytes - wantedBytes;
                boolean fair = othersBytes == 0
                        ? wantedBytes <= ALONE_TIMES_FREE * leftBytes
                        : othersBytes + wantedBytes + spareBytes <= 2 * (leftBytes - spareBytes);
                boolean crowds = wantedBytes > MAX_SMALL_BYTES && leftBytes < KEPT_FOR_SMALL_BYTES;
                if (wantedBytes > bytes && (crowds || !fair)) {
                    return false;
                }
                held.compute(caller, (_, _) -> othersBytes + wantedBytes == 0 ? null : othersBytes + wantedBytes);
                freeBytes = leftBytes;
                bytes = wantedBytes;
                return true;
            }
        }

        @Override
        public void close() {
            var _ = tryResize(0);
        }
    }

    public MemoryBudget(long bytes) {
        freeBytes = bytes;
    }

    public Lease leaseFor(String caller) {
        return new Lease(caller);
    }

    public synchronized long freeBytes() {
        return freeBytes;
    }
}
