package granary.gateway.api;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Lets a stream speak at a steady period, however many reads its next event takes. */
record KeepAlive(Duration period, Comment comment) {
    interface Comment {
        void write() throws IOException;
    }

    /** Returns what the work returns, or throws what it throws. The comments are written on the caller's thread. */
    <T> T during(Callable<T> work) throws IOException, InterruptedException {
        var task = new FutureTask<>(work);
        Thread.startVirtualThread(task);
        while (true) {
            try {
                return task.get(period.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                comment.write();
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(e);
            }
        }
    }
}
