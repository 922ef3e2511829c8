package granary.storage.accept;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * Notices that this node may have been resumed from a snapshot of its memory. The life that it has forgotten used up
 * its connections, so they all break together. Its clocks need not show anything, and nor need the chain.
 *
 * <p>The sign is that half of the orderers' links and half of the storage nodes' links have just broken. A third of
 * liars can neither give that sign nor withhold it. A node that was only cut off shows it too, and then waits needlessly.
 */
public final class AbsenceDetector {
    /**
     * A storage node waits as after a start if its links to half of the orderers and half of the storage nodes break
     * within this time. Keep-alive probes find every dead link sooner than this.
     */
    private static final long TOGETHER_MILLIS = 15_000;

    private final Clock clock;
    private final Runnable wasAway;
    private final Map<NodeId, Long> brokenMillis = new HashMap<>();

    private Epoch epoch;

    public AbsenceDetector(Epoch epoch, Clock clock, Runnable wasAway) {
        this.epoch = epoch;
        this.clock = clock;
        this.wasAway = wasAway;
    }

    /** The links that a change of epoch takes from their seats are no sign of anything. */
    public void enter(Epoch next) {
        epoch = next;
        brokenMillis.clear();
    }

    public void onDisconnected(NodeId peer) {
        long nowMillis = clock.steadyMillis();
        brokenMillis.put(peer, nowMillis);
        brokenMillis.values().removeIf(millis -> nowMillis - millis > TOGETHER_MILLIS);
        if (hasLostHalfOf(Layer.ORDERING) && hasLostHalfOf(Layer.STORAGE)) {
            brokenMillis.clear();
            wasAway.run();
        }
    }

    private boolean hasLostHalfOf(Layer layer) {
        long broken = brokenMillis.keySet().stream()
                .filter(peer -> peer.layer() == layer)
                .count();
        return 2 * broken >= epoch.committee(layer).size();
    }
}
