package granary.testbed.liar;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Never serves its own piece as it is, and spoils half of its signatures. It gives the rest, so as to be asked first. */
final class CorruptingHolder extends Liar {
    /** Long enough for the neighbour to have its piece. */
    private static final long BORROW_AFTER_MILLIS = 10;

    private final Recent<Hash, Piece> borrowed = new Recent<>(16);
    private @Nullable Piece previous;

    CorruptingHolder(Scene scene) {
        super(scene);
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        if (message instanceof Store store && scene.random().nextInt(4) == 0) {
            borrow(store.signedHeader().header());
        } else if (message instanceof Pieces(Hash batch, List<Piece> pieces) && !pieces.isEmpty()) {
            borrowed.put(batch, pieces.getFirst());
        }
        scene.deliver(sender, message);
    }

    @Override
    void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Pieces(Hash batch, List<Piece> pieces)
            when !pieces.isEmpty() -> {
                scene.told();
                scene.send(to, new Pieces(batch, insteadOf(batch, pieces.getFirst())));
                previous = pieces.getFirst();
            }
            case Stored(Hash batch, var _)
            when scene.random().nextBoolean() -> {
                scene.told();
                scene.send(
                        to,
                        new Stored(batch, scene.identity().sign(AvailabilityCertificate.held(Forgery.altered(batch)))));
            }
            default -> scene.send(to, message);
        }
    }

    /** An honest node's piece passes every check, and a reader that counted answers and not pieces would fall short. */
    private void borrow(BatchHeader header) {
        List<NodeId> lender = scene.peers().stream()
                .filter(peer -> !scene.plot().isLying(peer))
                .limit(1)
                .toList();
        scene.sendAfter(BORROW_AFTER_MILLIS, lender, new PieceRequest(header.id(), header.expiryMillis()));
    }

    private List<Piece> insteadOf(Hash batch, Piece own) {
        Piece anothers = borrowed.get(batch);
        if (anothers != null) {
            return List.of(anothers, anothers);
        }
        Piece altered = new Piece(own.index(), Forgery.altered(own.data(), scene.random()), own.path());
        return List.of(
                switch (scene.random().nextInt(4)) {
                    case 0 ->
                        new Piece((own.index() + 1) % scene.genesis().storage().size(), own.data(), own.path());
                    case 1 -> previous == null || previous.equals(own) ? altered : previous;
                    default -> altered;
                });
    }
}
