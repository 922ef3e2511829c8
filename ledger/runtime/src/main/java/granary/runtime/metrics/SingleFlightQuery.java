package granary.runtime.metrics;

import io.netty.channel.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Queries something that may be stuck, with a timeout and at most one query in flight. Callers share the open query, so
 * queries cannot pile up.
 */
final class SingleFlightQuery<T> {
    static final long TIMEOUT_MILLIS = 2_000;

    private final EventLoop loop;
    private final Supplier<CompletableFuture<T>> put;
    private CompletableFuture<?> open = CompletableFuture.completedFuture(null);
    private CompletableFuture<Optional<T>> inTime = new CompletableFuture<>();
    private long putNanos;

    SingleFlightQuery(EventLoop loop, Supplier<CompletableFuture<T>> put) {
        this.loop = loop;
        this.put = put;
    }

    /** The result is empty if the answer is overdue. */
    CompletableFuture<Optional<T>> ask() {
        if (open.isDone()) {
            var answer = new CompletableFuture<Optional<T>>();
            var deadline =
                    loop.schedule(() -> answer.complete(Optional.empty()), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            putNanos = System.nanoTime();
            inTime = answer;
            open = put.get()
                    .handleAsync(
                            (value, _) -> deadline.cancel(false) && answer.complete(Optional.ofNullable(value)), loop);
        }
        return inTime;
    }

    long secondsSincePut() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - putNanos);
    }
}
