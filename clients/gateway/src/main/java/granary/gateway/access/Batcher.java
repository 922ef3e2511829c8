package granary.gateway.access;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Does one piece of work for many requests, as a group commit does. One batch runs at a time, and the next has all the
 * items that came meanwhile. So an item waits for no timer, and its batch begins after it was given. This class is
 * thread-safe.
 */
public final class Batcher<T, R> {
    private final Function<List<T>, R> work;
    private Map<CompletableFuture<R>, T> waiting = new LinkedHashMap<>();
    private boolean running;

    /** The work may block. Its result, or what it throws, is that of every item in its batch. */
    public Batcher(Function<List<T>, R> work) {
        this.work = work;
    }

    /** A caller that gives up makes the future fail, and its item is then dropped unless its batch has begun. */
    public CompletableFuture<R> submit(T item) {
        var result = new CompletableFuture<R>();
        synchronized (this) {
            waiting.put(result, item);
            if (!running) {
                running = true;
                Thread.startVirtualThread(this::drain);
            }
        }
        var _ = result.whenComplete((_, failure) -> {
            if (failure != null) {
                drop(result);
            }
        });
        return result;
    }

    private void drain() {
        for (var batch = take(); !batch.isEmpty(); batch = take()) {
            try {
                R result = work.apply(List.copyOf(batch.values()));
                batch.keySet().forEach(each -> each.complete(result));
            } catch (RuntimeException failure) {
                batch.keySet().forEach(each -> each.completeExceptionally(failure));
            }
        }
    }

    private synchronized Map<CompletableFuture<R>, T> take() {
        Map<CompletableFuture<R>, T> batch = waiting;
        waiting = new LinkedHashMap<>();
        running = !batch.isEmpty();
        return batch;
    }

    private synchronized void drop(CompletableFuture<R> result) {
        var _ = waiting.remove(result);
    }
}
