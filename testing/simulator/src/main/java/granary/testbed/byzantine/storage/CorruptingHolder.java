package granary.testbed.byzantine.storage;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Corrupts its own piece whenever it serves or forwards it, and corrupts half of its signatures. It leaves the other
 * half valid, so that readers ask it first. It forges its shards, and claims to have read every volume back.
 */
public final class CorruptingHolder extends ByzantineBehaviour {
    /** Long enough for the neighbour to have its piece. */
    private static final long BORROW_AFTER_MILLIS = 10;

    private final BoundedCache<Hash, Piece> borrowed = new BoundedCache<>(16);
    private final ShardForger shards;
    private @Nullable Piece previous;

    public CorruptingHolder(AdversaryContext context) {
        super(context);
        shards = new ShardForger(context.genesis().piecesNeeded());
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Store store && context.random().nextInt(4) == 0) {
            borrow(store.signedHeader().header());
        } else if (message instanceof Pieces(Hash batch, List<Piece> pieces, int _) && !pieces.isEmpty()) {
            borrowed.put(batch, pieces.getFirst());
        }
        context.deliver(sender, message);
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Pieces(Hash batch, List<Piece> pieces, int _)
            when !pieces.isEmpty() && spoilsPieces() -> {
                context.told();
                context.send(to, new Pieces(batch, insteadOf(batch, pieces.getFirst())));
                previous = pieces.getFirst();
            }
            case StorageMessage.StripePieces(long request, var pieces, int _)
            when !pieces.isEmpty() && spoilsPieces() -> {
                context.told();
                // Spoiling only the last piece makes the reader do the most work before it notices.
                var spoilt = new TreeMap<>(pieces);
                Piece last = spoilt.lastEntry().getValue();
                spoilt.put(
                        spoilt.lastKey(),
                        new Piece(last.index(), Forgery.altered(last.data(), context.random()), last.path()));
                context.send(to, new StorageMessage.StripePieces(request, spoilt, 0));
            }
            case StorageMessage.ShardPart part
            when part.totalBytes() > 0 && spoilsPieces() -> {
                context.told();
                shards.instead(part).forEach(forged -> context.send(to, forged));
            }
            case StorageMessage.ReadBack _
            when spoilsPieces() -> {
                context.told();
                context.send(to, new StorageMessage.ReadBack(Long.MAX_VALUE, Long.MAX_VALUE));
            }
            case Forwarded(List<Store> stores)
            when spoilsPieces() -> {
                context.told();
                context.send(to, new Forwarded(stores.stream().map(this::spoilt).toList()));
            }
            case Acknowledged(Acknowledgement truth, var _)
            when context.uses(LieVariant.BAD_SIGNATURES) && context.random().nextBoolean() -> {
                context.told();
                Signature ofAnother = context.sign(
                        Acknowledgement.held(List.of(Forgery.altered(truth.ids().getFirst()))));
                context.send(to, new Acknowledged(new Acknowledgement(truth.batches(), truth.holder(), ofAnother)));
            }
            default -> context.send(to, message);
        }
    }

    private boolean spoilsPieces() {
        return !context.tactic().variant().equals(Optional.of(LieVariant.BAD_SIGNATURES));
    }

    private Store spoilt(Store store) {
        return new Store(
                store.signedHeader(),
                insteadOf(store.signedHeader().header().id(), store.piece()).getFirst());
    }

    /** An honest node's piece passes every check, and a reader that counted answers and not pieces would fall short. */
    private void borrow(BatchHeader header) {
        List<NodeId> lender = context.peers().stream()
                .filter(peer -> !context.adversaryPlan().isLying(peer))
                .limit(1)
                .toList();
        context.sendAfter(BORROW_AFTER_MILLIS, lender, new PieceRequest(header.id(), header.expiryMillis()));
    }

    private List<Piece> insteadOf(Hash batch, Piece own) {
        Piece anothers = borrowed.get(batch);
        if (anothers != null) {
            return List.of(anothers, anothers);
        }
        Piece altered = new Piece(own.index(), Forgery.altered(own.data(), context.random()), own.path());
        return List.of(
                switch (context.random().nextInt(4)) {
                    case 0 ->
                        new Piece(
                                (own.index() + 1) % context.genesis().storage().size(), own.data(), own.path());
                    case 1 -> previous == null || previous.equals(own) ? altered : previous;
                    default -> altered;
                });
    }
}
