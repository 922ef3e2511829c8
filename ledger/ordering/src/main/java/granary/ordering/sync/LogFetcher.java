package granary.ordering.sync;

import granary.ordering.chain.FinalizedChain.Gap;
import granary.ordering.view.DeadlineTimer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Terms;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    private final Host host;
    private final DeadlineTimer timer;
    private final List<Peer> sources;

    /** Each request may be answered once, which bounds what an executor can make this node check. */
    private final Set<Peer> asked = new HashSet<>();

    private @Nullable Gap wanted;
    private long nextMillis;
    private int lastAsked;
    private boolean servedBySource;

    LogFetcher(NodeIdentity identity, Host host, DeadlineTimer timer) {
        this.host = host;
        this.timer = timer;
        Epoch epoch = identity.epoch();
        Terms before = epoch.at(Math.max(Epoch.FIRST_EPOCH, epoch.number() - 1)).terms();
        sources = Stream.<Peer>concat(
                        epoch.execution().nodes().stream(),
                        epoch.terms().leaversSince(before).stream()
                                .filter(seat -> seat.layer() == Layer.ORDERING)
                                .map(Guest::leaver))
                .toList();
        lastAsked = identity.self().index();
    }

    void want(Gap gap) {
        if (!gap.equals(wanted)) {
            wanted = gap;
            nextMillis = timer.nowMillis() + (servedBySource ? 0 : PEERS_FIRST_MILLIS);
        }
        if (timer.hasCome(nextMillis)) {
            Peer source = nextSource();
            asked.add(source);
            host.network().send(source, new AncestorsRequest(gap.fromHeight(), gap.throughHeight()));
            nextMillis = timer.nowMillis() + RETRY_MILLIS;
            timer.wakeBy(nextMillis);
        }
    }

    boolean acceptsAnswerFrom(Peer source) {
        return asked.remove(source);
    }

    /** While these sources fill the gap, they are asked again without a wait. */
    void onFilledBy(Peer source) {
        servedBySource = sources.contains(source);
    }

    private Peer nextSource() {
        for (int tries = 0; tries < sources.size(); tries++) {
            lastAsked = (lastAsked + 1) % sources.size();
            if (host.network().isConnected(sources.get(lastAsked))) {
                break;
            }
        }
        return sources.get(lastAsked);
    }
}
