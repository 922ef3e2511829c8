package granary.gateway.api;

import granary.client.GranaryClient;
import granary.protocol.register.LeafRange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The readiness probe, which checks that the gateway can prove a fresh answer. It needs no token, so concurrent probes
 * share one read of the ledger.
 */
public final class GatewayReadiness {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** The client's timeout runs on the client's thread, which callers can keep busy. This one does not. */
    static final Duration ANSWER_WITHIN = Duration.ofSeconds(4);

    /** A busy gateway needs the most slack, and is the likeliest to have proven another's read by then. */
    private static final Duration FIRST_LOOK_AFTER = Duration.ofSeconds(1);

    /** A probe that waits holds memory and a thread, even once its connection has been closed. */
    static final int MAX_WAITING = 512;

    private final Supplier<CompletableFuture<?>> prove;
    private final LongSupplier freshReads;
    private CompletableFuture<Boolean> latest = CompletableFuture.completedFuture(false);
    private boolean before;
    private int waiting;
    private volatile long provenNanos = System.nanoTime() - TIMEOUT.toNanos();

    /** The count of proven reads, and when it was last looked at. */
    private long countedReads;

    private long countedNanos = provenNanos;

    /** Some caller's read was proven after this time. */
    private long othersProvenNanos = provenNanos;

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
     * may be queued behind a flood of others, so any of those that is proven meanwhile serves as well. The read
     * that it joins may be about to time out, and then it joins the next one, which outlasts it.
     */
    CompletableFuture<Boolean> check(Duration elapsed) {
        long readsBefore = freshReads.getAsLong();
        BooleanSupplier othersProven = () -> freshReads.getAsLong() > readsBefore;
        long leftNanos = ANSWER_WITHIN.minus(elapsed).toNanos();
        long dueNanos = System.nanoTime() + leftNanos;
        CompletableFuture<Boolean> answer = sharedCheck()
                .thenCompose(proven -> proven || othersProven.getAsBoolean() || System.nanoTime() - dueNanos >= 0
                        ? CompletableFuture.completedFuture(proven)
                        : sharedCheck())
                .completeOnTimeout(false, leftNanos, TimeUnit.NANOSECONDS)
                .thenApply(proven -> proven || othersProven.getAsBoolean());
        if (!answer.isDone()) {
            CompletableFuture.delayedExecutor(FIRST_LOOK_AFTER.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> {
                        if (othersProven.getAsBoolean()) {
                            answer.complete(true);
                        }
                    });
        }
        return answer;
    }

    /** A probe for which there is no room to wait is told at once whether an answer was proven in the last 5 s. */
    private synchronized CompletableFuture<Boolean> sharedCheck() {
        countOthersReads();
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
            return CompletableFuture.completedFuture(isRecent(provenNanos) || isRecent(othersProvenNanos));
        }
        waiting++;
        return latest;
    }

    private void countOthersReads() {
        long nowNanos = System.nanoTime();
        long reads = freshReads.getAsLong();
        if (reads > countedReads) {
            othersProvenNanos = countedNanos;
        }
        countedReads = reads;
        countedNanos = nowNanos;
    }

    private static boolean isRecent(long nanos) {
        return System.nanoTime() - nanos < TIMEOUT.toNanos();
    }

    /** Returns the result of the last check that has ended. */
    synchronized boolean wasReady() {
        return latest.getNow(before);
    }
}
