package granary.runtime;

import granary.protocol.crypto.HashWarmUpWorkload;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warms up vectorised SHA-256 in the background, and enables it once it is measured to be faster than the JDK's. */
public final class HashWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(HashWarmUp.class);

    /**
     * This is several times what the JIT needs to compile both implementations, and costs about a second of one core.
     */
    private static final int ROUNDS = 4000;

    /** Before this many rounds the JDK's code is not compiled either, and anything would beat it. */
    private static final int LEAST_ROUNDS = 200;

    private static final int REST_PER_WORK = 5;
    private static final Duration MAX_REST = Duration.ofMillis(200);

    private HashWarmUp() {}

    /** Starts the warm-up, which only a process that executes blocks needs. */
    public static void start() {
        Thread.ofPlatform()
                .name("hash-warm-up")
                .daemon()
                .start(() -> HashWarmUpWorkload.begin().ifPresent(HashWarmUp::warmUp));
    }

    /** A busy machine can only lengthen a round, and the JDK is judged by its best, so noise cannot fake a win. */
    private static void warmUp(HashWarmUpWorkload workload) {
        long jdkNanos = Long.MAX_VALUE;
        for (int round = 1; round <= ROUNDS; round++) {
            jdkNanos = Math.min(jdkNanos, nanosFor(workload::hashOneByOne));
            long lanesNanos = nanosFor(workload::hashTogether);
            if (round > LEAST_ROUNDS && 5 * lanesNanos < 4 * jdkNanos) {
                workload.approve();
                LOG.debug("Trees are hashed in vectors, after {} warm-up rounds", round);
                return;
            }
            LockSupport.parkNanos(Math.min(REST_PER_WORK * lanesNanos, MAX_REST.toNanos()));
        }
        LOG.debug("Trees will be hashed node by node: vectors are not faster here");
    }

    private static long nanosFor(Runnable work) {
        long startNanos = System.nanoTime();
        work.run();
        return System.nanoTime() - startNanos;
    }
}
