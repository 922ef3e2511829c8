package granary.client;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Which executors to ask. Members start spread over all of them. After that the rule is a race: whoever answered first
 * is asked next, which leaves behind the dead, the lagging and the censoring alike.
 */
final class ExecutorChoice {
    private static final long RACE_EVERY_MILLIS = 5000;

    private final Committee executors;
    private final Links links;
    private final NodeId own;
    private final int stride;
    private NodeId current;
    private long racedMillis;

    ExecutorChoice(Genesis genesis, int member, Links links, long nowMillis) {
        this.links = links;
        executors = genesis.execution();
        own = executors.node(member % executors.size());
        current = own;
        racedMillis = nowMillis;
        // Long steps, since neighbours tend to fail together; and different ones for the members that share a start.
        int step = executors.quorum() + member / executors.size();
        while (!BigInteger.valueOf(step)
                .gcd(BigInteger.valueOf(executors.size()))
                .equals(BigInteger.ONE)) {
            step++;
        }
        stride = step;
    }

    int size() {
        return executors.size();
    }

    /** The best few that are usable. */
    List<NodeId> first(int count) {
        var chosen = new ArrayList<NodeId>();
        for (int i = 0; i < executors.size() && chosen.size() < count; i++) {
            NodeId executor = executors.node((current.index() + i * stride) % executors.size());
            if (links.isUsable(executor)) {
                chosen.add(executor);
            }
        }
        return chosen;
    }

    /** One, and now and then a rival too: our own executor if we have left it, or another if answers are slow. */
    List<NodeId> toAskFirst(long nowMillis, boolean slow) {
        List<NodeId> best = first(1);
        if (best.isEmpty() || nowMillis - racedMillis < RACE_EVERY_MILLIS) {
            return best;
        }
        racedMillis = nowMillis;
        if (!best.contains(own) && links.isUsable(own)) {
            return List.of(own, best.getFirst());
        }
        return slow ? first(2) : best;
    }

    void won(NodeId winner, Collection<NodeId> asked) {
        if (!winner.equals(current) && asked.contains(winner) && asked.containsAll(first(1))) {
            current = winner;
        }
    }
}
