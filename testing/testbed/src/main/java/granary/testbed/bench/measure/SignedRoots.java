package granary.testbed.bench.measure;

import granary.client.NodeQueries;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/** Collects what each executor signed. It asks all through the run, because a node that loses its disk forgets. */
public final class SignedRoots {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final NodeQueries queries;
    private final long firstHeight;
    private final NavigableSet<Root> roots = new ConcurrentSkipListSet<>(
            Comparator.comparing(Root::node).thenComparingLong(Root::height).thenComparing(Root::stateRoot));

    public record Root(NodeId node, long height, Hash stateRoot) {}

    public SignedRoots(NodeQueries queries, long firstHeight) {
        this.queries = queries;
        this.firstHeight = firstHeight;
    }

    /** Completes normally also if the node does not answer. */
    public CompletableFuture<Void> askForNew(NodeId node) {
        Root highest = roots.lower(new Root(node, Long.MAX_VALUE, Hash.ZERO));
        return ask(node, highest != null && highest.node().equals(node) ? highest.height() + 1 : firstHeight);
    }

    /** A node that restarted has signed old heights again, and might have signed them differently. */
    public CompletableFuture<Void> askForAll(NodeId node) {
        return ask(node, firstHeight);
    }

    public boolean hasReached(NodeId node, long height) {
        Root next = roots.higher(new Root(node, height, new Hash(Long.MIN_VALUE, 0, 0, 0)));
        return next != null && next.node().equals(node);
    }

    public List<Root> all() {
        return List.copyOf(roots);
    }

    private CompletableFuture<Void> ask(NodeId node, long fromHeight) {
        return queries.roots(node, fromHeight, TIMEOUT)
                .thenAccept(attestations -> attestations.forEach(signed -> roots.add(new Root(
                        node, signed.statement().height(), signed.statement().stateRoot()))))
                .exceptionally(_ -> null);
    }
}
