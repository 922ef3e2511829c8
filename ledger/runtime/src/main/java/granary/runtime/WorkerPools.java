package granary.runtime;

import granary.protocol.genesis.Layer;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The thread pools for state machines' tasks, background work and TLS handshakes. Threads start when first needed. */
record WorkerPools(ThreadPoolExecutor live, ThreadPoolExecutor background, ThreadPoolExecutor handshakes)
        implements AutoCloseable {
    private static final int BACKGROUND_THREADS = 2;
    /** When this many handshakes are queued, a new connection is closed. */
    private static final int QUEUED_HANDSHAKES = 4096;

    static WorkerPools forNode(Layer layer) {
        int liveThreads = layer == Layer.EXECUTION ? 8 : 4;
        return new WorkerPools(
                pool("worker", liveThreads, Integer.MAX_VALUE),
                pool("background", BACKGROUND_THREADS, Integer.MAX_VALUE),
                pool("handshake", 1, QUEUED_HANDSHAKES));
    }

    /** Nobody dials a client, so its handshakes are bounded by its own links. */
    static WorkerPools forClients(int eventLoops) {
        return new WorkerPools(
                pool("client-worker", 2 * eventLoops, Integer.MAX_VALUE),
                pool("client-background", BACKGROUND_THREADS, Integer.MAX_VALUE),
                pool("client-handshake", Math.max(2, eventLoops), Integer.MAX_VALUE));
    }

    @Override
    public void close() {
        live.shutdown();
        background.shutdown();
        handshakes.shutdown();
    }

    private static ThreadPoolExecutor pool(String name, int mostThreads, int mostQueued) {
        int threads = Math.min(mostThreads, Runtime.getRuntime().availableProcessors());
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(mostQueued),
                Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    }
}
