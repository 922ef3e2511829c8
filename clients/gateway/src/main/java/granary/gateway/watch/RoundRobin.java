package granary.gateway.watch;

import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Picks nodes in round-robin order, so that no Byzantine node is relied on for long, and skips those that seem
 * unhealthy.
 */
final class RoundRobin {
    private final Supplier<List<NodeId>> candidates;
    private final Predicate<NodeId> seemsToWork;
    private int place;

    RoundRobin(List<NodeId> nodes, Predicate<NodeId> seemsToWork) {
        this(() -> nodes, seemsToWork);
    }

    RoundRobin(Supplier<List<NodeId>> candidates, Predicate<NodeId> seemsToWork) {
        this.candidates = candidates;
        this.seemsToWork = seemsToWork;
        place = ThreadLocalRandom.current().nextInt(candidates.get().size());
    }

    NodeId next() {
        return next(_ -> true);
    }

    synchronized NodeId next(Predicate<NodeId> isReachable) {
        List<NodeId> nodes = candidates.get();
        for (int step = 1; step <= nodes.size(); step++) {
            if (seemsToWork.and(isReachable).test(nodes.get((place + step) % nodes.size()))) {
                return advance(nodes, step);
            }
        }
        return advance(nodes, 1);
    }

    private NodeId advance(List<NodeId> nodes, int step) {
        place = (place + step) % nodes.size();
        return nodes.get(place);
    }
}
