package granary.ordering.consensus;

import granary.ordering.chain.FinalizedChain;
import granary.ordering.vote.VoteBroadcaster;
import granary.protocol.follow.serve.ChainServer;
import granary.protocol.port.Host;
import java.util.Objects;

/**
 * What an orderer does in place of voting, from when the next opening block is final until the executors' echoes have made
 * the handover. It may be the only one that has the finalization, so it keeps showing that to its peers.
 */
final class EpochEnd {
    /** How often an orderer shows its peers the finalization of an opening block, until the handover comes. */
    private static final long REPEAT_MILLIS = 500;

    private final Host host;
    private final FinalizedChain chain;
    private final ChainServer server;
    private final VoteBroadcaster broadcaster;
    private boolean announced;

    EpochEnd(Host host, FinalizedChain chain, ChainServer server, VoteBroadcaster broadcaster) {
        this.host = host;
        this.chain = chain;
        this.server = server;
        this.broadcaster = broadcaster;
    }

    /** The chain must have ended. Only the first call does anything. */
    void announce() {
        if (!announced) {
            announced = true;
            server.serveParked();
            host.membership()
                    .finalized(
                            Objects.requireNonNull(chain.block(chain.head().height())),
                            Objects.requireNonNull(chain.headFinalization()));
            broadcaster.showHighestCertificates();
            host.clock().every(REPEAT_MILLIS, () -> {
                broadcaster.showHighestCertificates();
                server.serveParked();
            });
        }
    }
}
