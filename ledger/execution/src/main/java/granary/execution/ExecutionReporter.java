package granary.execution;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.port.Host;

/** Reports an executor's progress to the orderers. They act on a report only when enough executors agree. */
final class ExecutionReporter {
    /**
     * How often an executor repeats its height to the orderers. Backpressure can stop the chain, so a report that was
     * lost must be repeated although the height stands still.
     */
    private static final long REPEAT_MILLIS = 2000;

    /** Progress is reported after this much weight has run. It is a small part of the backpressure window. */
    private static final int NEWS_WEIGHT = 2048;

    private final Host host;
    private Epoch epoch;
    private long reportedMillis;
    private int untoldWeight;

    ExecutionReporter(Epoch epoch, Host host) {
        this.epoch = epoch;
        this.host = host;
        reportedMillis = host.clock().steadyMillis() - REPEAT_MILLIS;
    }

    void enter(Epoch next) {
        epoch = next;
    }

    void ran(long height, int weight) {
        untoldWeight += weight;
        if (untoldWeight >= NEWS_WEIGHT) {
            report(height);
        }
    }

    void tick(long height) {
        if (host.clock().steadyMillis() - reportedMillis >= REPEAT_MILLIS) {
            report(height);
        }
    }

    void onConnected(NodeId orderer, long height) {
        host.network().send(orderer, new ExecutionMessage.Progress(height));
    }

    private void report(long height) {
        untoldWeight = 0;
        reportedMillis = host.clock().steadyMillis();
        host.network().sendToAll(epoch.ordering().nodes(), new ExecutionMessage.Progress(height));
    }
}
