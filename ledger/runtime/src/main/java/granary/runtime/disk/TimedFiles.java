package granary.runtime.disk;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server's requests from waiting without a bound for a volume that hangs. A virtual thread that hangs in a file
 * also keeps its carrier from all others, so the files are read on real threads. Reads of one file that wait together share
 * one that begins after them all. So each is fresh, and a file that hangs takes one thread. This class is thread-safe.
 */
public final class TimedFiles {
    /** A volume counts as hanging once a read has waited this long. */
    private static final Duration HANGS_AFTER = Duration.ofSeconds(5);

    /** A wait that is merely used up must not look like a volume that hangs. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

    /** Each kind of file has threads of its own, so that one volume does not hold up another. */
    private static final int THREADS_FOR_A_KIND = 16;

    /** Anybody can make up a token's name. */
    private static final int MAX_FILES_AWAITED = 16_384;

    private static final ScopedValue<Bound> BOUND = ScopedValue.newInstance();

    private final Map<String, Executor> readers = new HashMap<>();
    private final Map<Name, Line> lines = new HashMap<>();

    private record Bound(TimedFiles files, Supplier<Duration> timeLeft) {}

    private record Name(String kind, Object file) {}

    private record Read(Supplier<?> work, CompletableFuture<Object> result) {}

    /** The reads of one file: when the present one was asked for, and the one that comes next. */
    private static final class Line {
        long sinceNanos = System.nanoTime();

        @Nullable
        Read next;
    }

    /**
     * Reads within the bound that this thread has been given, and throws a {@link CompletionException} with a
     * {@link TimeoutException} beyond it. A command has no bound, and reads on its own thread.
     *
     * @param kind says what is read, such as "tokens"
     * @param file is equal for reads that give the same
     */
    public static <T> T read(String kind, Object file, Supplier<T> work) {
        return BOUND.isBound()
                ? BOUND.get()
                        .files
                        .await(new Name(kind, file), work, BOUND.get().timeLeft.get())
                : work.get();
    }

    static boolean isBounded() {
        return BOUND.isBound();
    }

    public static boolean isTimeout(RuntimeException failure) {
        return failure instanceof CompletionException && failure.getCause() instanceof TimeoutException;
    }

    /** Runs the task on this thread, and bounds each {@link #read} that it makes. */
    public <T, X extends Throwable> T within(Supplier<Duration> timeLeft, ScopedValue.CallableOp<T, X> task) throws X {
        return ScopedValue.where(BOUND, new Bound(this, timeLeft)).call(task);
    }

    /** Returns the kind of a file that hangs now, if any does. */
    public synchronized Optional<String> hanging() {
        long nowNanos = System.nanoTime();
        return lines.entrySet().stream()
                .filter(line -> nowNanos - line.getValue().sinceNanos > HANGS_AFTER.toNanos())
                .map(line -> line.getKey().kind)
                .findAny();
    }

    @SuppressWarnings("unchecked")
    private <T> T await(Name name, Supplier<T> work, Duration timeLeft) {
        try {
            return (T) enqueue(name, work)
                    .get(Math.max(timeLeft.toNanos(), LEAST_PATIENCE.toNanos()), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e.getCause());
        } catch (TimeoutException _) {
            throw late(name);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw late(name);
        }
    }

    private synchronized CompletableFuture<Object> enqueue(Name name, Supplier<?> work) {
        Line line = lines.get(name);
        if (line == null) {
            if (lines.size() >= MAX_FILES_AWAITED) {
                throw late(name);
            }
            line = new Line();
            lines.put(name, line);
            readers.computeIfAbsent(name.kind, TimedFiles::newReaders).execute(() -> readNext(name));
        }
        if (line.next == null) {
            line.next = new Read(work, new CompletableFuture<>());
        }
        return line.next.result;
    }

    private void readNext(Name name) {
        Read read = take(name);
        try {
            read.result.complete(read.work.get());
        } catch (RuntimeException | Error failure) {
            read.result.completeExceptionally(failure);
        }
        finish(name);
    }

    private synchronized Read take(Name name) {
        Line line = Objects.requireNonNull(lines.get(name));
        Read read = Objects.requireNonNull(line.next);
        line.next = null;
        return read;
    }

    /** A file that is wanted again goes to the back, so that busy ones cannot keep all the threads. */
    private synchronized void finish(Name name) {
        Line line = Objects.requireNonNull(lines.get(name));
        if (line.next == null) {
            lines.remove(name);
        } else {
            line.sinceNanos = System.nanoTime();
            Objects.requireNonNull(readers.get(name.kind)).execute(() -> readNext(name));
        }
    }

    private static Executor newReaders(String kind) {
        var pool = new ThreadPoolExecutor(
                THREADS_FOR_A_KIND,
                THREADS_FOR_A_KIND,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("read " + kind).factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static CompletionException late(Name name) {
        return new CompletionException(new TimeoutException("the disk has not given the " + name.kind + " in time"));
    }
}
