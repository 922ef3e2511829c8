package granary.testbed.sim.check;

import granary.protocol.genesis.Peer;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** An honest node says that it is complete only once it has synced all that came before its epoch, since leavers then delete theirs. */
final class TruthfulCompletion implements Observer {
    private final OneChain chain;
    private final OrderedCertificates ordered;
    private final KeptPieces pieces;
    private final Map<SimProcess, Long> checkedEpochs = new HashMap<>();

    TruthfulCompletion(OneChain chain, OrderedCertificates ordered, KeptPieces pieces) {
        this.chain = chain;
        this.ordered = ordered;
        this.pieces = pieces;
    }

    @Override
    public void stopped(SimProcess process) {
        checkedEpochs.remove(process);
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof MembershipMessage.Notice notice
                && notice.complete()
                && from instanceof SimNode node
                && node.isHonest()
                && !node.disk().hasRot()
                && !Objects.equals(checkedEpochs.put(node, notice.epoch()), notice.epoch())) {
            check(node, node.epoch().at(notice.epoch()).start().height());
        }
    }

    private void check(SimNode node, long openingHeight) {
        switch (node.id().layer()) {
            case ORDERING -> TruthfulReadiness.checkHoldsChain(chain, node, openingHeight);
            case STORAGE ->
                ordered.batchesThrough(openingHeight)
                        .forEach(batch -> Violation.unless(
                                pieces.holds(node, batch), () -> node + " is complete without its piece of " + batch));
            case EXECUTION ->
                Violation.unless(
                        node.height() >= openingHeight, () -> node + " is complete at height " + node.height());
        }
    }
}
