package granary.custody;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A fair semaphore whose permits come back by themselves, since the native call that holds one may never return. */
final class LapsingPermits {
    private final Semaphore free;

    LapsingPermits(int count) {
        free = new Semaphore(count, true);
    }

    /** Returns the action that gives the permits back, unless their life has ended by then. */
    Runnable take(int count, Duration patience, Duration life) throws InterruptedException, TimeoutException {
        if (!patience.isPositive() || !free.tryAcquire(count, patience.toNanos(), TimeUnit.NANOSECONDS)) {
            throw new TimeoutException();
        }
        var ended = new CompletableFuture<Boolean>();
        var _ = ended.completeOnTimeout(false, TimeUnit.NANOSECONDS.convert(life), TimeUnit.NANOSECONDS)
                .thenRun(() -> free.release(count));
        return () -> ended.complete(true);
    }
}
