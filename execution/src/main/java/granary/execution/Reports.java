package granary.execution;

import granary.protocol.genesis.Genesis;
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

    /** How long a small advance may go untold. On an idle ledger these reports would be most of the work. */
    private static final long QUIET_MILLIS = 4000;

    // An advance is small if it is a small part of the lag at which that layer acts.
    private static final long NEWS_TO_STORAGE_BLOCKS = 5;
    private static final long NEWS_TO_ORDERING_BLOCKS = 32;

    private final Host host;
    private final Audience storage;
    private final Audience ordering;

    private final class Audience {
        private final List<NodeId> nodes;
        private final long newsBlocks;
        private long reportedHeight = -1;
        private long reportedMillis;

        Audience(List<NodeId> nodes, long newsBlocks) {
            this.nodes = nodes;
            this.newsBlocks = newsBlocks;
        }

        void tellIfDue(long height) {
            long nowMillis = host.clock().steadyMillis();
            if (nowMillis - reportedMillis >= intervalMillis(Math.abs(height - reportedHeight))) {
                reportedHeight = height;
                reportedMillis = nowMillis;
                host.network().sendToAll(nodes, new ExecutionMessage.Progress(height));
            }
        }

        private long intervalMillis(long advanceBlocks) {
            if (advanceBlocks == 0) {
                return REPEAT_MILLIS;
            }
            return advanceBlocks < newsBlocks ? QUIET_MILLIS : NEWS_MILLIS;
        }
    }

    Reports(Genesis genesis, Host host) {
        this.host = host;
        storage = new Audience(genesis.storage().nodes(), NEWS_TO_STORAGE_BLOCKS);
        ordering = new Audience(genesis.ordering().nodes(), NEWS_TO_ORDERING_BLOCKS);
    }

    void tick(long height) {
        storage.tellIfDue(height);
        ordering.tellIfDue(height);
    }

    void greet(NodeId node, long height) {
        host.network().send(node, new ExecutionMessage.Progress(height));
    }

    void voided(NodeId disperser) {
        host.network().sendToAll(storage.nodes, new ExecutionMessage.Voided(disperser.index()));
    }
}
