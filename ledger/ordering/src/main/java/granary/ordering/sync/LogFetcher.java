package granary.ordering.sync;

import granary.ordering.chain.FinalizedChain.Gap;
import granary.ordering.view.DeadlineTimer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.PageRequester;
import granary.protocol.request.Request;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the executors and the orderers that have just left, in turn, for the blocks of a gap that no peer fills, as after all have lost their
 * disks. Their answers count only as far as the block above the gap proves them, so none of them can add a block to the chain.
 */
final class LogFetcher {
    /** Orderers have this long to serve a gap's next blocks. */
    private static final long PEERS_FIRST_MILLIS = 2000;

    /** The next executor is asked for the blocks after this long. */
    private static final long RETRY_MILLIS = 500;

    private final DeadlineTimer timer;
    private final List<Peer> sources;
    private final PageRequester pages;
    private @Nullable Gap wanted;
    private long askMillis;
    private boolean asking;
    private boolean servedBySource;

    LogFetcher(NodeIdentity identity, Host host, DeadlineTimer timer) {
        this.timer = timer;
        Epoch epoch = identity.epoch();
        sources = Stream.<Peer>concat(epoch.execution().nodes().stream(), Guest.leavers(epoch, Layer.ORDERING).stream())
                .toList();
        pages = new PageRequester(
                host, Request.inTurn(sources, identity.self().index()), RETRY_MILLIS, RETRY_MILLIS, 0);
    }

    void want(Gap gap) {
        if (!gap.equals(wanted)) {
            wanted = gap;
            pauseFor(servedBySource ? 0 : PEERS_FIRST_MILLIS);
        }
        if (!asking && timer.hasCome(askMillis)) {
            asking = true;
            pages.ask(new AncestorsRequest(gap.fromHeight(), gap.throughHeight()));
        }
    }

    void wantNothing() {
        wanted = null;
        pauseFor(0);
    }

    boolean acceptsAnswerFrom(Peer source) {
        boolean awaited = pages.answered(source);
        if (awaited) {
            pauseFor(RETRY_MILLIS);
        }
        return awaited;
    }

    /** While these sources fill the gap, they are asked again without a wait. */
    void onFilledBy(Peer source) {
        servedBySource = sources.contains(source);
    }

    private void pauseFor(long millis) {
        pages.stop();
        asking = false;
        askMillis = timer.nowMillis() + millis;
    }
}
