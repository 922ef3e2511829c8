package granary.execution.supply;

import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the holders whose forwarded pieces all come after their blocks, as they do behind the queue of a full link. Those
 * pieces have been asked for by then. So the link carries each twice, and would stay full although the load alone fits.
 */
final class LateForwarders {
    /** A holder is late once none of its forwarded pieces has come in time for this long. One that has merely stalled sends its backlog at once. */
    private static final long LATE_MILLIS = 500;

    /** A late holder forwards nothing for this long after its last late piece, so that the link's queue can drain. */
    private static final long DRAIN_MILLIS = 2000;

    private final Clock clock;
    private final Map<NodeId, Long> lateSinceMillis = new HashMap<>();
    private final SortedMap<NodeId, Long> drainedAtMillis = new TreeMap<>();

    LateForwarders(Clock clock) {
        this.clock = clock;
    }

    void onPiece(NodeId holder, boolean isAfterItsBlock) {
        long nowMillis = clock.steadyMillis();
        if (!isAfterItsBlock) {
            lateSinceMillis.remove(holder);
        } else if (nowMillis - lateSinceMillis.computeIfAbsent(holder, _ -> nowMillis) >= LATE_MILLIS) {
            drainedAtMillis.put(holder, nowMillis + DRAIN_MILLIS);
        }
    }

    List<NodeId> holders() {
        drainedAtMillis.values().removeIf(millis -> millis <= clock.steadyMillis());
        return List.copyOf(drainedAtMillis.keySet());
    }
}
