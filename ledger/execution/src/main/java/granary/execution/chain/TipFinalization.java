package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Fetches the finalization of the log's tip, if the log restarted from that block and was then given it under another proof. Without
 * it the node cannot name its tip or sign its echo of an opening block, and no later block may ever come.
 */
final class TipFinalization {
    private final Host host;
    private final BlockLog log;
    private final Set<Peer> asked = new HashSet<>();
    private NodeIdentity identity;
    private int turn;

    TipFinalization(NodeIdentity identity, Host host, BlockLog log) {
        this.identity = identity;
        this.host = host;
        this.log = log;
    }

    void enter(NodeIdentity next) {
        identity = next;
        asked.clear();
    }

    /** Asks the next source, for as long as the finalization is missing. */
    void tick() {
        if (isMissing()) {
            List<Peer> sources = LogBackfill.sourcesOf(identity);
            turn = (turn + 1) % sources.size();
            long height = log.head().height();
            asked.add(sources.get(turn));
            host.network().send(sources.get(turn), new ChainMessage.AncestorsRequest(height, height));
        }
    }

    void receive(Peer sender, VoteCertificate finalization) {
        BlockHeader tip = log.head();
        if (!finalization.finalizes(tip.digest()) || !asked.remove(sender)) {
            return;
        }
        OrderingVerifier ordering = identity.verifier().ordering();
        host.workers().run(() -> ordering.finalized(tip, finalization), verdict -> {
            switch (verdict) {
                case Rejected<BlockHeader>(Fault fault) -> host.monitor().blame(sender, fault);
                case Verified<BlockHeader> verified -> {
                    if (tip.equals(log.head())) {
                        log.addFinalization(verified, finalization);
                        log.sync();
                    }
                }
            }
        });
    }

    /** A tip that is among the recent blocks came with its finalization. */
    private boolean isMissing() {
        long height = log.head().height();
        return log.recent().block(height) == null
                && log.stored().holds(height)
                && log.stored().finalization(height) == null;
    }
}
