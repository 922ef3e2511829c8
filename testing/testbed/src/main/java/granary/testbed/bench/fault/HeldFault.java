package granary.testbed.bench.fault;

import java.util.concurrent.CompletableFuture;

/** A fault that lasts until it is released. No step blocks but the waits, so many can strike or end at once. */
public final class HeldFault {
    private final CompletableFuture<Void> struck;
    private final CompletableFuture<Void> released;
    private final CompletableFuture<?> ended;

    HeldFault(CompletableFuture<Void> struck, CompletableFuture<Void> released, CompletableFuture<?> ended) {
        this.struck = struck;
        this.released = released;
        this.ended = ended;
    }

    public void awaitStruck() {
        CompletableFuture.anyOf(struck, ended).join();
    }

    public void release() {
        released.complete(null);
    }

    /** Nodes that were killed have been launched again by then, but need not be ready. */
    public void awaitEnded() {
        ended.join();
    }
}
