package granary.gateway.access;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Does one piece of work for many requests, as a group commit does. One batch runs at a time, and the next has all the
 * items that came meanwhile. So an item waits for no timer, and its batch begins after it was given. This class is
 * thread-safe.
 */
public final class Batcher<T, R> {
    private final Function<List<T>, R> work;
    private final Executor runner;
    private Set<Waiter<T, R>> waiting = new LinkedHashSet<>();
    private boolean running;

    private static final class Waiter<T, R> {
        final T item;
        final CompletableFuture<R> result = new CompletableFuture<>();

        Waiter(T item) {
            this.item = item;
        }
    }

    /** The work may block. Its result, or what it throws, is that of every item in its batch. */
    public Batcher(Function<List<T>, R> work) {
        this(work, Thread::startVirtualThread);
    }

    /** Work on files needs real threads. A virtual one that hangs there keeps its carrier from all others. */
    Batcher(Function<List<T>, R> work, Executor runner) {
        this.work = work;
        this.runner = runner;
    }

    /** A caller that gives up makes the future fail, and its item is then dropped unless its batch has begun. */
    public CompletableFuture<R> submit(T item) {
        var waiter = new Waiter<T, R>(item);
        synchronized (this) {
            waiting.add(waiter);
            if (!running) {
                running = true;
                runner.execute(this::drain);
            }
        }
        var _ = waiter.result.whenComplete((_, failure) -> {
            if (failure != null) {
                drop(waiter);
            }
        });
        return waiter.result;
    }

    private void drain() {
        for (var batch = take(); !batch.isEmpty(); batch = take()) {
            try {
                R result = work.apply(batch.stream().map(each -> each.item).toList());
                batch.forEach(each -> each.result.complete(result));
            } catch (RuntimeException | Error failure) {
                batch.forEach(each -> each.result.completeExceptionally(failure));
            }
        }
    }

    private synchronized Set<Waiter<T, R>> take() {
        Set<Waiter<T, R>> batch = waiting;
        waiting = new LinkedHashSet<>();
        running = !batch.isEmpty();
        return batch;
    }

    private synchronized void drop(Waiter<T, R> waiter) {
        waiting.remove(waiter);
    }
}
