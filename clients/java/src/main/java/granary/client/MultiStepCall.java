package granary.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Runs several blocking requests in a row on a virtual thread, under one deadline. */
final class MultiStepCall {
    private final long startedNanos = System.nanoTime();
    private final Duration timeout;

    private MultiStepCall(Duration timeout) {
        this.timeout = timeout;
    }

    static <T> CompletableFuture<T> start(Duration timeout, Function<MultiStepCall, T> steps) {
        var call = new MultiStepCall(timeout);
        return CompletableFuture.supplyAsync(() -> steps.apply(call), Thread::startVirtualThread);
    }

    /** Returns the time left, or ends the call with a {@link TimeoutException} if there is none. */
    Duration remaining() {
        Duration remaining = timeout.minusNanos(System.nanoTime() - startedNanos);
        if (!remaining.isPositive()) {
            throw new CompletionException(new TimeoutException("not finished within " + timeout.toSeconds() + " s"));
        }
        return remaining;
    }
}
