package granary.execution.supply;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Notarized;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Checks the notarized blocks that orderers announce. Such a block decides only what is fetched early, and never what runs. */
final class NotarizedBlocks {
    /** The most announced blocks of one orderer that are being checked. */
    private static final int MAX_CHECKS_EACH = 2;

    /** The announced views that are remembered. No view below them is taken. */
    private static final int KEPT_VIEWS = 16;

    private final Host host;
    private final Consumer<Block> notarized;
    private final Map<NodeId, Integer> checks = new HashMap<>();
    private final NavigableSet<Long> takenViews = new TreeSet<>();
    private long passedView;

    NotarizedBlocks(Host host, Consumer<Block> notarized) {
        this.host = host;
        this.notarized = notarized;
    }

    void onFinal(BlockHeader header) {
        passedView = Math.max(passedView, header.view());
    }

    void receive(Verifier verifier, NodeId orderer, Notarized message) {
        Block block = message.block();
        long view = block.header().view();
        if (view <= passedView || takenViews.contains(view) || checks.getOrDefault(orderer, 0) >= MAX_CHECKS_EACH) {
            return;
        }
        if (block.bytes()
                        > 2 * AvailabilityCertificate.maxBytes(verifier.epoch().storage())
                || message.notarization().voters().count()
                        > verifier.epoch().ordering().size()
                || !message.notarization().vote().equals(Vote.toNotarize(view, block.digest()))) {
            host.monitor().blame(orderer, Fault.BAD_PROPOSAL);
            return;
        }
        checks.merge(orderer, 1, Integer::sum);
        host.workers().run(() -> verifier.ordering().certificate(message.notarization()), verdict -> {
            checks.merge(orderer, -1, Integer::sum);
            if (verdict instanceof Rejected<VoteCertificate>(Fault fault)) {
                host.monitor().blame(orderer, fault);
            } else if (view > passedView && takenViews.add(view)) {
                if (takenViews.size() > KEPT_VIEWS) {
                    passedView = Math.max(passedView, takenViews.removeFirst());
                }
                notarized.accept(block);
            }
        });
    }
}
