package granary.gateway.watch;

import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * Picks nodes in round-robin order, so that no Byzantine node is relied on for long, and skips those that seem
 * unhealthy.
 */
final class RoundRobin {
    private final List<NodeId> nodes;
    private final Predicate<NodeId> seemsToWork;
    private int place;

    RoundRobin(List<NodeId> nodes, Predicate<NodeId> seemsToWork) {
        this.nodes = nodes;
        this.seemsToWork = seemsToWork;
        place = ThreadLocalRandom.current().nextInt(nodes.size());
    }

    synchronized NodeId next() {
        for (int step = 1; step <= nodes.size(); step++) {
            if (seemsToWork.test(nodes.get((place + step) % nodes.size()))) {
                return advance(step);
            }
        }
        return advance(1);
    }

    private NodeId advance(int step) {
        place = (place + step) % nodes.size();
        return nodes.get(place);
    }
}
