package granary.gateway.access;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits the requests in progress, and shares the places fairly among callers. A caller gets another place only while
 * it holds fewer than twice as many as are free. A lone caller thus gets two thirds, and busy callers tend to equal
 * shares as requests end. Several together can hold every place, so one that holds none may queue for the next.
 */
public final class FairConcurrencyLimit {
    private final Map<String, Integer> held = new HashMap<>();
    private final SequencedMap<String, CompletableFuture<Boolean>> queue = new LinkedHashMap<>();
    private int free;

    public FairConcurrencyLimit(int places) {
        free = places;
    }

    public synchronized boolean tryTake(String caller) {
        if (roomFor(caller) == 0) {
            return false;
        }
        held.merge(caller, 1, Integer::sum);
        free--;
        return true;
    }

    /**
     * Takes a place as {@link #tryTake} does. If the caller holds none, and has no other request in the queue, it waits up
     * to this long for one.
     */
    public boolean takeInTurn(String caller, Duration patience) {
        var turn = new CompletableFuture<Boolean>();
        synchronized (this) {
            if (tryTake(caller)) {
                return true;
            } else if (held.containsKey(caller) || queue.putIfAbsent(caller, turn) != null) {
                return false;
            }
        }
        boolean taken = turn.completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        synchronized (this) {
            queue.remove(caller, turn);
        }
        return taken;
    }

    public synchronized void giveBack(String caller) {
        held.computeIfPresent(caller, (_, count) -> count == 1 ? null : count - 1);
        while (!queue.isEmpty()) {
            Map.Entry<String, CompletableFuture<Boolean>> first = queue.pollFirstEntry();
            if (first.getValue().complete(true)) {
                held.merge(first.getKey(), 1, Integer::sum);
                return;
            }
        }
        free++;
    }

    /** Returns how many more places the caller could take, if nobody else took or gave back any. */
    private int roomFor(String caller) {
        return Math.max(0, Math.ceilDiv(2 * free - held.getOrDefault(caller, 0), 3));
    }

    public synchronized int free() {
        return free;
    }
}
