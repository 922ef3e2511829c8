package granary.runtime;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.SignatureWarmUpWorkload;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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

    /** This is about twice the rounds that an eager warm-up needs. It bounds the waste where batches never become faster. */
    private static final int EAGER_ROUNDS = 32;

    private static final Duration EAGER_REST = Duration.ofMillis(20);

    private static final Duration POLL = Duration.ofSeconds(1);

    private SignatureWarmUp() {}

    /** Only the first call of any of these methods in a process does anything. */
    static void start() {
        start(() -> true, 0);
    }

    /** A warm-up takes a second of processor time, which a process that checks few signatures would not win back for minutes. */
    static void startOnce(BooleanSupplier hasMuchToCheck) {
        start(hasMuchToCheck, 0);
    }

    /**
     * An executor has a backlog to check as soon as its ledger is loaded, and each signature that it checks alone costs several
     * times as much. The compiler takes the busiest code first, so short rests put this ahead of all else.
     */
    static void startEagerly() {
        start(() -> true, EAGER_ROUNDS);
    }

    private static void start(BooleanSupplier isDue, int eagerRounds) {
        if (!STARTED.getAndSet(true)) {
            Thread.ofPlatform().name("signature-warm-up").daemon().start(() -> {
                while (!isDue.getAsBoolean()) {
                    LockSupport.parkNanos(POLL.toNanos());
                }
                SignatureWarmUpWorkload.of(Ed25519.SCHEME).ifPresent(workload -> warmUp(workload, eagerRounds));
            });
        }
    }

    /** A busy machine can only lengthen a round, and the library is judged by its best, so noise cannot fake a win. */
    private static void warmUp(SignatureWarmUpWorkload workload, int eagerRounds) {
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
            Duration maxRest = round <= eagerRounds ? EAGER_REST : MAX_REST;
            LockSupport.parkNanos(Math.min(REST_PER_WORK * batchNanos, maxRest.toNanos()));
        }
        LOG.info("Signatures will be checked one by one: batches are not faster here");
    }

    private static long nanosFor(Runnable work) {
        long startNanos = System.nanoTime();
        work.run();
        return System.nanoTime() - startNanos;
    }
}
