package granary.client.sign;

import granary.protocol.transaction.Authorisation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Hands requests from any thread to a signer on a thread pool, as many at a time as one signature can cover. After an idle
 * time the first go almost at once. Under load they linger, so that a signature covers more. Each turn is a task of its own,
 * so many queues can share a pool fairly.
 */
final class LingeringQueue<T> {
    /** The threads that one queue may use, while it has a full turn for each. */
    private static final int MAX_THREADS = Runtime.getRuntime().availableProcessors();

    /** A queue that lingers waits at least this long, for the rest of a burst. */
    private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final long lingerNanos;
    private final Executor executor;
    private final Consumer<List<T>> signer;
    private final BiConsumer<T, RuntimeException> failer;
    private final Deque<T> queued = new ArrayDeque<>();
    private boolean scheduled;
    private int threads;
    private long takenNanos;

    /** The signer must not throw. The failer gets the requests for which the executor refuses a turn. With a linger of zero nothing ever waits. */
    LingeringQueue(
            long lingerMillis, Executor executor, Consumer<List<T>> signer, BiConsumer<T, RuntimeException> failer) {
        this.failer = failer;
        lingerNanos = TimeUnit.MILLISECONDS.toNanos(lingerMillis);
        this.executor = executor;
        this.signer = signer;
        takenNanos = System.nanoTime() - lingerNanos;
    }

    void add(T request) {
        synchronized (this) {
            queued.add(request);
        }
        scheduleTurn();
    }

    private void scheduleTurn() {
        long waitNanos;
        synchronized (this) {
            boolean full = queued.size() >= Authorisation.MAX_BODIES;
            if (scheduled || queued.isEmpty() || threads >= (full ? MAX_THREADS : 1)) {
                return;
            }
            scheduled = true;
            waitNanos =
                    full || lingerNanos == 0 ? 0 : Math.max(GATHER_NANOS, takenNanos + lingerNanos - System.nanoTime());
        }
        if (waitNanos > 0) {
            CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, this::start)
                    .execute(this::takeTurn);
        } else {
            start(this::takeTurn);
        }
    }

    private void start(Runnable turn) {
        try {
            executor.execute(turn);
        } catch (RejectedExecutionException e) {
            List<T> refused = takeAll();
            // This may be the JDK's one timer thread, which a caller's callback must not block.
            Thread.startVirtualThread(() -> refused.forEach(request -> failer.accept(request, e)));
        }
    }

    private synchronized List<T> takeAll() {
        scheduled = false;
        List<T> all = List.copyOf(queued);
        queued.clear();
        return all;
    }

    private void takeTurn() {
        List<T> taken = take();
        scheduleTurn();
        signer.accept(taken);
        synchronized (this) {
            threads--;
        }
        scheduleTurn();
    }

    private synchronized List<T> take() {
        scheduled = false;
        threads++;
        takenNanos = System.nanoTime();
        var taken = new ArrayList<T>();
        while (taken.size() < Authorisation.MAX_BODIES && !queued.isEmpty()) {
            taken.add(queued.removeFirst());
        }
        return taken;
    }
}
