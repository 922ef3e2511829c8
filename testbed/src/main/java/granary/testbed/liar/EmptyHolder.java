package granary.testbed.liar;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import java.util.List;

/**
 * Signs for every piece at once, which puts it in every certificate, and throws the piece away. The node inside finds
 * from the chain that it owes pieces, but is not let heal until the lie ends.
 */
final class EmptyHolder extends Liar {
    EmptyHolder(Scene scene) {
        super(scene);
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        if (message instanceof Store store) {
            Hash batch = store.signedHeader().header().id();
            scene.told();
            scene.send(sender, new Stored(batch, scene.identity().sign(AvailabilityCertificate.held(batch))));
        } else if (!(message instanceof Pieces)) {
            scene.deliver(sender, message);
        }
    }

    @Override
    void onOutgoing(List<Peer> to, Message message) {
        if (!(message instanceof PieceRequest)) {
            scene.send(to, message);
        }
    }
}
