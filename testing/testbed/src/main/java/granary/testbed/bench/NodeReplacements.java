package granary.testbed.bench;

import granary.localnet.LocalAmendment;
import granary.localnet.LocalMemberChange;
import granary.localnet.NodeHome;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import granary.testbed.link.LinkConditions;
import granary.testbed.link.LinkFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Carries out the {@code replace} faults, one amendment at a time. Nodes that are struck together share an amendment. */
final class NodeReplacements {
    /** Faults that are due within this long of each other count as together. */
    private static final long GATHERING_MILLIS = 200;

    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final BenchNetwork benchNetwork;
    private final Optional<LinkConditions> links;
    private final Runnable awaitDue;
    private final Consumer<String> progress;
    private final SortedSet<NodeId> waiting = new TreeSet<>();
    private final Set<NodeId> failed = new ConcurrentSkipListSet<>();
    private CompletableFuture<Void> done = CompletableFuture.completedFuture(null);

    /** @param awaitDue returns once every replacement whose time has come has been requested */
    NodeReplacements(
            BenchNetwork benchNetwork, Optional<LinkConditions> links, Runnable awaitDue, Consumer<String> progress) {
        this.awaitDue = awaitDue;
        this.benchNetwork = benchNetwork;
        this.links = links;
        this.progress = progress;
    }

    synchronized void request(NodeId node) {
        if (waiting.isEmpty()) {
            done = done.thenRunAsync(
                    () -> {
                        awaitDue.run();
                        replace(takeWaiting());
                    },
                    CompletableFuture.delayedExecutor(
                            GATHERING_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread));
        }
        waiting.add(node);
    }

    /** Waits for every replacement that was asked for, and returns the seats that have not changed hands or whose data is not handed over. */
    Set<NodeId> finish() {
        last().join();
        return failed;
    }

    private synchronized CompletableFuture<Void> last() {
        return done;
    }

    private synchronized Set<NodeId> takeWaiting() {
        Set<NodeId> taken = new TreeSet<>(waiting);
        waiting.clear();
        return taken;
    }

    private void replace(Set<NodeId> nodes) {
        try {
            var amendment = new LocalAmendment(benchNetwork.network(), this::start, TIMEOUT, progress);
            amendment
                    .enact(nodes, Set.of(), OptionalInt.empty(), LocalMemberChange.NONE, OptionalInt.empty())
                    .ifPresent(refusal -> {
                        throw new SetupException(refusal.toString());
                    });
            progress.accept("epoch %d has begun"
                    .formatted(benchNetwork.network().epoch().number()));
            failed.addAll(amendment.retireLeavers());
        } catch (TimeoutException | SetupException e) {
            failed.addAll(nodes);
            progress.accept("could not replace " + nodes + ": " + e.getMessage());
        }
    }

    private void start(List<NodeHome> newcomers) {
        links.ifPresent(
                usual -> newcomers.forEach(home -> LinkFile.write(home.files().dataDir(), usual)));
        benchNetwork.startIn(newcomers);
    }
}
