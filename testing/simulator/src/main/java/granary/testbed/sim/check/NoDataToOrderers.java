package granary.testbed.sim.check;

import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.StorageMessage;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Violation;
import java.util.Collection;

/** No honest process sends transaction bytes, whole or coded, to an orderer. */
final class NoDataToOrderers implements Observer {
    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (from.isHonest() && carriesTransactions(message)) {
            for (Peer peer : to) {
                Violation.unless(
                        !(peer.principal() instanceof NodeId node && node.layer() == Layer.ORDERING),
                        () -> from + " sent transaction bytes to " + peer + " in " + message);
            }
        }
    }

    private static boolean carriesTransactions(Message message) {
        return message instanceof ClientMessage.Submit
                || message instanceof StorageMessage.Store
                || message instanceof StorageMessage.Forwarded
                || message instanceof StorageMessage.Pieces
                || message instanceof StorageMessage.StripePieces
                || message instanceof StorageMessage.ShardPart
                || message instanceof OperatorMessage.EvidenceItem(long _, Evidence.VoidBatch _);
    }
}
