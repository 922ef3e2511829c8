package granary.ordering.sync;

import granary.ordering.chain.FinalizedChain.Gap;
import granary.ordering.view.DeadlineTimer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks the executors in turn for the blocks of a gap that no orderer fills, as after all have lost their disks. Their answers
 * count only as far as the block above the gap proves them, so no executor can add a block to the chain.
 */
final class LogFetcher {
    /** Orderers have this long to serve a gap's next blocks. */
    private static final long PEERS_FIRST_MILLIS = 2000;

    /** The next executor is asked for the blocks after this long. */
    private static final long RETRY_MILLIS = 500;

    private final Host host;
    private final DeadlineTimer timer;
    private final Committee executors;

    /** Each request may be answered once, which bounds what an executor can make this node check. */
    private final BitSet asked = new BitSet();

    private @Nullable Gap wanted;
    private long nextMillis;
    private int lastAsked;
    private boolean servedByExecutor;

    LogFetcher(NodeIdentity identity, Host host, DeadlineTimer timer) {
        this.host = host;
        this.timer = timer;
        executors = identity.epoch().execution();
        lastAsked = identity.self().index();
    }

    void want(Gap gap) {
        if (!gap.equals(wanted)) {
            wanted = gap;
            nextMillis = timer.nowMillis() + (servedByExecutor ? 0 : PEERS_FIRST_MILLIS);
        }
        if (timer.hasCome(nextMillis)) {
            NodeId executor = nextExecutor();
            asked.set(executor.index());
            host.network().send(executor, new AncestorsRequest(gap.fromHeight(), gap.throughHeight()));
            nextMillis = timer.nowMillis() + RETRY_MILLIS;
            timer.wakeBy(nextMillis);
        }
    }

    boolean acceptsAnswerFrom(NodeId executor) {
        boolean owed = asked.get(executor.index());
        asked.clear(executor.index());
        return owed;
    }

    /** While executors fill the gap, they are asked again without a wait. */
    void onFilledBy(NodeId source) {
        servedByExecutor = source.layer() == Layer.EXECUTION;
    }

    private NodeId nextExecutor() {
        for (int tries = 0; tries < executors.size(); tries++) {
            lastAsked = (lastAsked + 1) % executors.size();
            if (host.network().isConnected(executors.node(lastAsked))) {
                break;
            }
        }
        return executors.node(lastAsked);
    }
}
