package granary.protocol.membership;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds out that the newest known handover is the false one of two. Both must have the same charter, and so name the same
 * executors. A block is saved only once n − f of those have echoed it, so none can be saved under this handover while n − f
 * stand under the other. Retired keys have no say.
 */
final class RivalTally {
    private record Dispute(BlockHeader own, BlockHeader rival) {}

    /** What each linked executor has last shown. */
    private final Map<Peer, Dispute> shown = new HashMap<>();

    /** Returns the verifier that these handovers give, if they have the newest known charter in another opening block. */
    static Optional<Verifier> rivalIn(List<Handover> handovers, Verifier own) {
        long number = own.epoch().number();
        return own.handover().isPresent()
                        && own.at(number - 1).after(handovers) instanceof Verified<Verifier> other
                        && other.value().epoch().knows(number)
                        && other.value()
                                .epoch()
                                .at(number)
                                .charterHash()
                                .equals(own.epoch().charterHash())
                ? Optional.of(other.value())
                : Optional.empty();
    }

    /** Notes that a peer stands under the rival, and returns whether n − f executors do. The peer's name must be of the own epoch. */
    boolean prevails(Peer sender, Verifier own, Verifier rival) {
        if (!(sender instanceof NodeId node && node.layer() == Layer.EXECUTION)) {
            return false;
        }
        var dispute = new Dispute(own.opening(), rival.opening());
        shown.put(sender, dispute);
        return Collections.frequency(shown.values(), dispute)
                >= own.epoch().execution().liveQuorum();
    }

    void forget(Peer peer) {
        shown.remove(peer);
    }
}
