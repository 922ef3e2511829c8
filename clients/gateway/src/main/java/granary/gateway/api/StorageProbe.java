package granary.gateway.api;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.runtime.DirectorySource;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tells whether enough storage nodes answer to certify a batch. An idle ledger seals blocks without them, so a fresh read does
 * not show that. Concurrent probes share one round of questions. This class is thread-safe.
 */
public final class StorageProbe {
    /** A round that found a quorum is not repeated sooner. */
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** For how long a quorum counts, and a node has to answer. Slow links then cost no readiness. */
    private static final Duration VALIDITY = Duration.ofSeconds(15);

    private final Supplier<Committee> holders;
    private final Function<NodeId, CompletableFuture<Boolean>> works;
    private CompletableFuture<Boolean> round = CompletableFuture.completedFuture(false);
    private volatile boolean wasShort;
    private volatile long reachedNanos = System.nanoTime() - VALIDITY.toNanos();

    StorageProbe(Supplier<Committee> holders, Function<NodeId, CompletableFuture<Boolean>> works) {
        this.holders = holders;
        this.works = works;
    }

    public static StorageProbe of(GatewayServices services) {
        var operator = OperatorClient.connect(
                services.runtime(),
                DirectorySource.of(services.client().directory()),
                services.clientKey(),
                Layer.STORAGE);
        return new StorageProbe(
                () -> services.epoch().storage(),
                holder -> operator.status(holder, VALIDITY)
                        .thenApply(told -> told.status().state() != NodeStatus.State.HALTED
                                && !services.client().isRefusedBy(holder)));
    }

    /** Begins a round if one is due. The answer is there at once if a quorum has answered lately. */
    synchronized CompletableFuture<Boolean> check() {
        long ageNanos = System.nanoTime() - reachedNanos;
        if (round.isDone() && ageNanos >= PERIOD.toNanos()) {
            round = ask(holders.get());
        }
        return ageNanos < VALIDITY.toNanos() ? CompletableFuture.completedFuture(true) : round.copy();
    }

    /** Whether the last round that has ended found no quorum. */
    boolean wasShort() {
        return wasShort;
    }

    private CompletableFuture<Boolean> ask(Committee committee) {
        var reached = new CompletableFuture<Boolean>();
        var lacking = new AtomicInteger(committee.quorum());
        for (NodeId holder : committee.nodes()) {
            var _ = works.apply(holder).thenAccept(working -> {
                if (working && lacking.decrementAndGet() == 0) {
                    reachedNanos = System.nanoTime();
                    reached.complete(true);
                }
            });
        }
        return reached.completeOnTimeout(false, PERIOD.toNanos(), TimeUnit.NANOSECONDS)
                .thenApply(found -> {
                    wasShort = System.nanoTime() - reachedNanos >= VALIDITY.toNanos();
                    return found;
                });
    }
}
