package granary.execution;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.port.Host;
import java.util.List;

/** What an executor tells storage and ordering. They act on it only when enough executors say the same. */
final class Reports {
    /** Back-pressure can stop the chain, so a report that was lost must be repeated although the height stands still. */
    private static final long REPEAT_MILLIS = 2000;

    /** Each report wakes 91 nodes, and lag matters only once it has grown to seconds. */
    private static final long NEWS_MILLIS = 1000;

    private final Host host;
    private final List<NodeId> storage;
    private final List<NodeId> otherLayers;
    private long reportedHeight = -1;
    private long reportedMillis;

    Reports(Genesis genesis, Host host) {
        this.host = host;
        storage = genesis.storage().nodes();
        otherLayers = genesis.nodes().stream()
                .filter(node -> node.layer() != Layer.EXECUTION)
                .toList();
    }

    void tick(long height) {
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis - reportedMillis >= (height == reportedHeight ? REPEAT_MILLIS : NEWS_MILLIS)) {
            reportedHeight = height;
            reportedMillis = nowMillis;
            host.network().sendToAll(otherLayers, new ExecutionMessage.Progress(height));
        }
    }

    void greet(NodeId node, long height) {
        host.network().send(node, new ExecutionMessage.Progress(height));
    }

    void voided(NodeId disperser) {
        host.network().sendToAll(storage, new ExecutionMessage.Voided(disperser.index()));
    }
}
