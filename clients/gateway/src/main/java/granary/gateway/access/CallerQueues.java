package granary.gateway.access;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets requests that are over their caller's share wait for it. Each caller has a queue of its own, served in order, so
 * it waits behind no other caller, and gets no more than a retry would. A request stays only while its queue moves. This
 * class is thread-safe.
 */
public final class CallerQueues {
    private final long stallNanos;
    private final FairConcurrencyLimit room;
    private final SequencedMap<String, Line> lines = new LinkedHashMap<>();

    private record Waiter(BooleanSupplier take, CountDownLatch served) {}

    private static final class Line {
        final String caller;
        final SequencedSet<Waiter> waiters = new LinkedHashSet<>();
        volatile long movedNanos = System.nanoTime();

        Line(String caller) {
            this.caller = caller;
        }
    }

    /**
     * Makes empty queues.
     *
     * @param room bounds the requests that wait, and may be shared with other queues
     * @param stall how long a request stays in a queue that does not move
     */
    public CallerQueues(FairConcurrencyLimit room, Duration stall) {
        this.room = room;
        stallNanos = stall.toNanos();
    }

    /** Returns whether {@code take} has succeeded, once. It may be tried on any thread, and must not block. */
    public boolean await(String caller, BooleanSupplier take, Duration patience) {
        var waiter = new Waiter(take, new CountDownLatch(1));
        Line line;
        synchronized (this) {
            if (!lines.containsKey(caller) && take.getAsBoolean()) {
                return true;
            } else if (!room.tryTake(caller)) {
                return false;
            }
            line = lines.computeIfAbsent(caller, Line::new);
            line.waiters.add(waiter);
        }
        return awaitWhileMoving(line, waiter, patience.toNanos()) || !leave(line, waiter);
    }

    /** Must be called after anything is given back that a waiting request might take. */
    public synchronized void serve() {
        for (boolean moved = !lines.isEmpty(); moved; ) {
            moved = false;
            for (Line line : List.copyOf(lines.values())) {
                Waiter first = line.waiters.getFirst();
                if (first.take.getAsBoolean()) {
                    line.movedNanos = System.nanoTime();
                    lines.putLast(line.caller, line);
                    moved = leave(line, first);
                    first.served.countDown();
                }
            }
        }
    }

    private boolean awaitWhileMoving(Line line, Waiter waiter, long patienceNanos) {
        long beganNanos = System.nanoTime();
        try {
            while (true) {
                long limitNanos = Math.min(patienceNanos, Math.max(0, line.movedNanos - beganNanos) + stallNanos);
                long leftNanos = limitNanos - (System.nanoTime() - beganNanos);
                if (leftNanos <= 0) {
                    return false;
                } else if (waiter.served.await(leftNanos, TimeUnit.NANOSECONDS)) {
                    return true;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Returns false if the request has been served meanwhile. */
    private synchronized boolean leave(Line line, Waiter waiter) {
        if (!line.waiters.remove(waiter)) {
            return false;
        }
        room.giveBack(line.caller);
        if (line.waiters.isEmpty()) {
            lines.remove(line.caller);
        }
        return true;
    }
}
