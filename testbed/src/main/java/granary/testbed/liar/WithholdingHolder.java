package granary.testbed.liar;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import java.util.List;

/** Keeps its pieces and signs for them, but serves none. Mostly it says nothing; sometimes it refuses, late. */
final class WithholdingHolder extends Liar {
    private static final int MAX_LATE_MILLIS = 1000;

    WithholdingHolder(Scene scene) {
        super(scene);
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        if (message instanceof PieceRequest request) {
            scene.told();
            if (scene.random().nextInt(4) == 0) {
                scene.sendAfter(
                        scene.random().nextInt(MAX_LATE_MILLIS),
                        List.of(sender),
                        new Pieces(request.batch(), List.of()));
            }
        } else {
            scene.deliver(sender, message);
        }
    }

    /** The node inside hears no request, so these are pieces that it sends unasked. */
    @Override
    void onOutgoing(List<Peer> to, Message message) {
        if (message instanceof Pieces) {
            scene.told();
        } else {
            scene.send(to, message);
        }
    }
}
