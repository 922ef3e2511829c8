package granary.localnet;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Decides when each newcomer starts, so that catching up leaves a shared machine to the nodes that carry the ledger. Linux shares
 * the processors by thread, and a cold JVM keeps several threads busy. See journal/replacing-under-load.md.
 */
final class StaggeredStart {
    private static final int AT_ONCE = 3;

    /** A node that has not caught up by then may be waiting for the others, and gives up its turn. */
    private static final long TURN_MILLIS = 15_000;

    private final List<NodeId> waiting;
    private final SortedMap<NodeId, Long> startedMillis = new TreeMap<>();

    /** Executors take longest, so they go first. */
    StaggeredStart(Collection<NodeId> newcomers) {
        waiting = new ArrayList<>(newcomers);
        waiting.sort(Comparator.comparing(node -> !isExecutor(node)));
    }

    boolean hasStartedAll() {
        return waiting.isEmpty();
    }

    Set<NodeId> catchingUp() {
        return Set.copyOf(startedMillis.keySet());
    }

    void onCaughtUp(NodeId node) {
        startedMillis.remove(node);
    }

    /** Returns the nodes to start now. An executor has many workers, so only one catches up at a time. */
    List<NodeId> next(long nowMillis) {
        startedMillis.values().removeIf(millis -> nowMillis - millis >= TURN_MILLIS);
        var due = new ArrayList<NodeId>();
        for (NodeId node : waiting) {
            if (startedMillis.size() < AT_ONCE
                    && !(isExecutor(node) && catchingUp().stream().anyMatch(StaggeredStart::isExecutor))) {
                startedMillis.put(node, nowMillis);
                due.add(node);
            }
        }
        waiting.removeAll(due);
        return due;
    }

    private static boolean isExecutor(NodeId node) {
        return node.layer() == Layer.EXECUTION;
    }
}
