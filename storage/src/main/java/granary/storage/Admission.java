package granary.storage;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Identity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;

/**
 * Decides whether to keep a piece. The cheap checks come first, so that what is over a quota costs no signature check.
 * A node that may not sign yet keeps pieces all the same, since each would cost twenty times as much to heal.
 */
final class Admission {
    /**
     * How far a batch's cut time may be ahead of the last block followed. With the batch lifetime this bounds how long
     * an unordered piece stays, and how long a promise can come back to a node that lost its disk, and it needs no clock.
     */
    static final long MAX_LEAD_MILLIS = 5000;

    /** About how long it takes to hear more of the chain. */
    private static final int CATCH_UP_WAIT_MILLIS = 300;

    sealed interface Decision {}

    record Accept(Holding holding) implements Decision {}

    /** The piece is already here. */
    record Repeat() implements Decision {}

    record Defer(int waitMillis) implements Decision {}

    /** The batch is ordered or expired, so nobody needs a promise. If the piece is missing, healing will bring it. */
    record TooLate() implements Decision {}

    record Reject(Fault fault) implements Decision {}

    private final Identity identity;
    private final Shelf shelf;
    private final Quotas quotas;

    Admission(Identity identity, Shelf shelf, Quotas quotas) {
        this.identity = identity;
        this.shelf = shelf;
        this.quotas = quotas;
    }

    Decision judge(NodeId sender, BatchKey key, Store store) {
        BatchHeader header = store.signedHeader().header();
        long chainMillis = shelf.followed().timeMillis();
        Shelf.State state = shelf.stateOf(key);
        if (header.disperser() != sender.index()) {
            return new Reject(Fault.UNEXPECTED_MESSAGE);
        }
        if (state == Shelf.State.ORDERED || header.expiryMillis() < chainMillis) {
            return new TooLate();
        }
        if (header.cutMillis() > chainMillis + MAX_LEAD_MILLIS) {
            return new Defer(CATCH_UP_WAIT_MILLIS);
        }
        if (state != null) {
            return new Repeat();
        }
        int waitMillis = quotas.waitMillis(header.disperser(), header.length());
        if (waitMillis > 0) {
            return new Defer(waitMillis);
        }
        Decision checked = check(key, store);
        if (checked instanceof Accept) {
            // Until the piece is verified the length is only a claim, and what is charged comes out of a shared budget.
            quotas.charge(header.disperser(), header.length());
        }
        return checked;
    }

    private Decision check(BatchKey key, Store store) {
        Verifier verifier = identity.verifier();
        BatchHeader header = store.signedHeader().header();
        if (verifier.storage().header(store.signedHeader()) instanceof Rejected<SignedHeader>(Fault fault)) {
            return new Reject(fault);
        }
        if (store.piece().index()
                != verifier.batches().code().pieceOf(identity.self().index(), key.batch())) {
            return new Reject(Fault.BAD_PIECE);
        }
        return switch (verifier.batches().piece(header, store.piece())) {
            case Verified<Piece> piece -> new Accept(new Holding(header, List.of(piece.value())));
            case Rejected<Piece>(Fault fault) -> new Reject(fault);
        };
    }
}
