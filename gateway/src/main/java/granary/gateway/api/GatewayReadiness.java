package granary.gateway.api;

import granary.client.GranaryClient;
import granary.protocol.register.LeafRange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The readiness probe, which checks that the gateway can prove a fresh answer. It needs no token, so concurrent probes
 * share one read of the ledger.
 */
public final class GatewayReadiness {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** The client's timeout runs on the client's thread, which callers can keep busy. This one does not. */
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(4);

    /** A probe that waits holds memory and a thread, even once its connection has been closed. */
    static final int MAX_WAITING = 512;

    private final Supplier<CompletableFuture<?>> prove;
    private final LongSupplier freshReads;
    private CompletableFuture<Boolean> latest = CompletableFuture.completedFuture(false);
    private boolean before;
    private int waiting;
    private volatile long provenNanos = System.nanoTime() - TIMEOUT.toNanos();

    public GatewayReadiness(GranaryClient client) {
        this(() -> client.read(LeafRange.of(0), TIMEOUT), client::freshReads);
    }

    GatewayReadiness(Supplier<CompletableFuture<?>> prove) {
        this(prove, () -> 0);
    }

    GatewayReadiness(Supplier<CompletableFuture<?>> prove, LongSupplier freshReads) {
        this.prove = prove;
        this.freshReads = freshReads;
    }

    CompletableFuture<Boolean> check() {
        return check(Duration.ZERO);
    }

    /**
     * Answers a probe that arrived this long ago, early enough for the answer to leave within 5 s of that. Its own read
     * may be queued behind a flood of others, so any of those that is proven meanwhile serves as well.
     */
    CompletableFuture<Boolean> check(Duration elapsed) {
        long readsBefore = freshReads.getAsLong();
        return sharedCheck()
                .copy()
                .completeOnTimeout(false, ANSWER_WITHIN.minus(elapsed).toNanos(), TimeUnit.NANOSECONDS)
                .thenApply(proven -> proven || freshReads.getAsLong() > readsBefore);
    }

    /** A probe for which there is no room to wait is told at once whether an answer was proven in the last 5 s. */
    private synchronized CompletableFuture<Boolean> sharedCheck() {
        if (latest.isDone()) {
            before = latest.join();
            waiting = 0;
            latest = prove.get().handle((_, failure) -> {
                if (failure == null) {
                    provenNanos = System.nanoTime();
                }
                return failure == null;
            });
        }
        if (waiting == MAX_WAITING) {
            return CompletableFuture.completedFuture(System.nanoTime() - provenNanos < TIMEOUT.toNanos());
        }
        waiting++;
        return latest;
    }

    /** Returns the result of the last check that has ended. */
    synchronized boolean wasReady() {
        return latest.getNow(before);
    }
}
