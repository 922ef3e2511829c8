package granary.runtime;

import granary.protocol.genesis.Layer;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The thread pools for state machines' tasks, the parts of split work, background work and TLS handshakes. Threads start when first needed. */
public record WorkerPools(
        ThreadPoolExecutor live, ThreadPoolExecutor parts, ThreadPoolExecutor background, ThreadPoolExecutor handshakes)
        implements AutoCloseable {
    private static final int BACKGROUND_THREADS = 2;

    /** These help the thread that splits its work. */
    private static final int PART_THREADS = 7;

    /** This is more than may check batches, so that the block being applied never waits for a thread. */
    private static final int EXECUTOR_THREADS = 12;
    /** When this many handshakes are queued, a new connection is closed. */
    private static final int QUEUED_HANDSHAKES = 4096;

    public static WorkerPools forNode(Layer layer) {
        int liveThreads = layer == Layer.EXECUTION ? EXECUTOR_THREADS : atMostCores(4);
        return new WorkerPools(
                pool("worker", liveThreads, Integer.MAX_VALUE),
                pool("part", atMostCores(PART_THREADS), Integer.MAX_VALUE),
                pool("background", atMostCores(BACKGROUND_THREADS), Integer.MAX_VALUE),
                pool("handshake", 1, QUEUED_HANDSHAKES));
    }

    /** Nobody dials a client, so its handshakes are bounded by its own links. */
    static WorkerPools forClients(int eventLoops) {
        return new WorkerPools(
                pool("client-worker", Runtime.getRuntime().availableProcessors(), Integer.MAX_VALUE),
                pool("client-part", atMostCores(PART_THREADS), Integer.MAX_VALUE),
                pool("client-background", atMostCores(BACKGROUND_THREADS), Integer.MAX_VALUE),
                pool("client-handshake", atMostCores(Math.max(2, eventLoops)), Integer.MAX_VALUE));
    }

    /**
     * The caller takes parts too, so it never waits for a helper that a busy machine has yet to schedule. The first part is
     * always its own, so work that goes on from one call to the next stays in one core's cache.
     */
    public void forkAndJoin(int count, IntConsumer part) {
        List<FutureTask<Boolean>> tasks = IntStream.range(0, count)
                .mapToObj(index -> new FutureTask<>(() -> part.accept(index), true))
                .toList();
        // Only the first thread to run a task does its work.
        for (int helper = Math.min(count - 1, parts.getCorePoolSize()); helper > 0; helper--) {
            parts.execute(() -> tasks.subList(1, count).forEach(FutureTask::run));
        }
        tasks.forEach(FutureTask::run);
        try {
            for (FutureTask<Boolean> task : tasks) {
                task.get();
            }
        } catch (ExecutionException | InterruptedException e) {
            // The host tells a damaged disk from a broken invariant by the exception's class.
            if (e.getCause() instanceof RuntimeException thrown) {
                throw thrown;
            }
            throw new IllegalStateException("a part of the work did not end", e);
        }
    }

    @Override
    public void close() {
        live.shutdown();
        parts.shutdown();
        background.shutdown();
        handshakes.shutdown();
    }

    private static int atMostCores(int threads) {
        return Math.min(threads, Runtime.getRuntime().availableProcessors());
    }

    private static ThreadPoolExecutor pool(String name, int threads, int mostQueued) {
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(mostQueued),
                Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    }
}
