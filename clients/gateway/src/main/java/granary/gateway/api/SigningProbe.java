package granary.gateway.api;

import granary.protocol.crypto.Signer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells whether the member's key signs and the access log takes a signature, as every payment needs. A balancer sends no
 * payments to a gateway that is not ready, so those cannot tell. Concurrent probes share one trial. This class is thread-safe.
 */
public final class SigningProbe {
    /** Anybody may probe, so a trial is not repeated sooner. */
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** For how long a good trial stands in for one that is slow, as in a busy HSM. */
    private static final Duration VALIDITY = Duration.ofSeconds(15);

    /** No signable value and no TLS certificate begins like this. */
    private static final byte[] TRIAL = "\0 Is the gateway ready?".getBytes(StandardCharsets.US_ASCII);

    /** A trial asks the disk, and a virtual thread that hung there would keep its carrier from all requests. */
    private static final Executor TRIALS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("signing-probe").factory());

    private final Signer memberKey;
    private final BooleanSupplier canLog;
    private CompletableFuture<Optional<String>> trial = CompletableFuture.completedFuture(Optional.empty());
    private Optional<String> before = Optional.empty();
    private long begunNanos = System.nanoTime() - PERIOD.toNanos();

    /** The key has just signed the gateway's certificate. */
    private volatile long passedNanos = System.nanoTime();

    public SigningProbe(Signer memberKey, BooleanSupplier canLog) {
        this.memberKey = memberKey;
        this.canLog = canLog;
    }

    /** Begins a trial if one is due, and tells in time why nothing can be signed, if that is so. */
    synchronized CompletableFuture<Optional<String>> check(Duration timeLeft) {
        if (trial.isDone() && System.nanoTime() - begunNanos >= PERIOD.toNanos()) {
            before = trial.join();
            begunNanos = System.nanoTime();
            trial = CompletableFuture.supplyAsync(this::obstacle, TRIALS)
                    .exceptionally(_ -> Optional.of("the member's key cannot sign"));
        }
        boolean passedLately = before.isEmpty() && System.nanoTime() - passedNanos < VALIDITY.toNanos();
        return trial.copy()
                .completeOnTimeout(
                        passedLately ? Optional.empty() : Optional.of("a trial signature has not been made in time"),
                        (passedLately ? Collections.min(List.of(PERIOD, timeLeft)) : timeLeft).toNanos(),
                        TimeUnit.NANOSECONDS);
    }

    /** Whether the last trial that has ended failed. */
    synchronized boolean hasFailed() {
        return trial.getNow(before).isPresent();
    }

    private Optional<String> obstacle() {
        var _ = memberKey.sign(TRIAL);
        if (!canLog.getAsBoolean()) {
            return Optional.of("its disk is full or failing, and it signs nothing that it cannot log");
        }
        passedNanos = System.nanoTime();
        return Optional.empty();
    }
}
