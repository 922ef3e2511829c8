package granary.runtime;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.SignatureWarmUpWorkload;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warms up batch verification of signatures in the background, and enables it once it is measured to be faster, so that
 * no transfer waits for uncompiled code. Without the optimising compiler it is never faster.
 */
final class SignatureWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(SignatureWarmUp.class);
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final Duration MAX_REST = Duration.ofSeconds(2);

    /** A slow round means that the compiler is still at work, and more rounds would only take its processor. */
    private static final int REST_PER_WORK = 10;

    private SignatureWarmUp() {}

    /** Only the first call in a process does anything. */
    static void start() {
        if (!STARTED.getAndSet(true)) {
            Thread.ofPlatform()
                    .name("signature-warm-up")
                    .daemon()
                    .start(() -> SignatureWarmUpWorkload.of(Ed25519.SCHEME).ifPresent(SignatureWarmUp::warmUp));
        }
    }

    /** A busy machine can only lengthen a round, and the library is judged by its best, so noise cannot fake a win. */
    private static void warmUp(SignatureWarmUpWorkload workload) {
        long startNanos = System.nanoTime();
        long libraryNanos = Long.MAX_VALUE;
        for (int round = 1; System.nanoTime() - startNanos < TIMEOUT.toNanos(); round++) {
            libraryNanos = Math.min(libraryNanos, nanosFor(workload::checkOneByOne));
            long batchNanos = nanosFor(workload::checkTogether);
            if (round > 3 && 3 * batchNanos < 2 * libraryNanos) {
                workload.approve();
                long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
                LOG.debug("Signatures are checked in batches, after {} warm-up rounds in {} ms", round, millis);
                return;
            }
            LockSupport.parkNanos(Math.min(REST_PER_WORK * batchNanos, MAX_REST.toNanos()));
        }
        LOG.info("Signatures will be checked one by one: batches are not faster here");
    }

    private static long nanosFor(Runnable work) {
        long startNanos = System.nanoTime();
        work.run();
        return System.nanoTime() - startNanos;
    }
}
