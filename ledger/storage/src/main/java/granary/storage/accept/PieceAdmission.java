package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Fault;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceStore;

/**
 * Decides whether to accept a piece from a disperser. The cheap checks come first, and the header's signature is left
 * for the tick, when all are checked together. A node that may not sign yet still accepts pieces, because each would
 * cost twenty times as much to repair.
 */
final class PieceAdmission {
    sealed interface Decision {}

    record Accept() implements Decision {}

    /** The piece is here already, or its batch is ordered or has expired. If it is missing, repair will rebuild it. */
    record Needless() implements Decision {}

    /** The lane is over its quota, the disk is behind, or this node is too far behind the chain. The disperser may offer the piece again. */
    record Defer() implements Decision {}

    record Reject(Fault fault) implements Decision {}

    private final NodeIdentity identity;
    private final PieceStore pieceStore;
    private final LaneQuotas quotas;
    private final UnsyncedPieces unsynced;

    PieceAdmission(NodeIdentity identity, PieceStore pieceStore, LaneQuotas quotas, UnsyncedPieces unsynced) {
        this.identity = identity;
        this.pieceStore = pieceStore;
        this.quotas = quotas;
        this.unsynced = unsynced;
    }

    /** Decides from the header alone. A header counts only if it comes over its own disperser's link. */
    Decision decide(Peer sender, BatchKey key, BatchHeader header) {
        if (!header.disperser().equals(sender.principal()) || !identity.epoch().hasLane(header.disperser())) {
            return new Reject(Fault.UNEXPECTED_MESSAGE);
        }
        if (header.epochNumber() != identity.epoch().number()) {
            return new Reject(Fault.WRONG_EPOCH);
        }
        if (header.expiryMillis() - header.cutMillis()
                > identity.epoch().timing().batchLifetimeMillis()) {
            return new Reject(Fault.BAD_LIFETIME);
        }
        if (!pieceStore.isNew(key) || quotas.counts(key, header)) {
            return new Needless();
        }
        boolean tooFarAhead = header.cutMillis() > pieceStore.horizonMillis();
        return tooFarAhead || !quotas.admits(header) || !unsynced.admits(header) ? new Defer() : new Accept();
    }

    Decision decide(Peer sender, BatchKey key, Store store) {
        BatchHeader header = store.signedHeader().header();
        Decision byHeader = decide(sender, key, header);
        if (!(byHeader instanceof Accept)) {
            return byHeader;
        }
        BatchVerifier verifier = identity.verifier().batches();
        boolean isOurs =
                store.piece().index() == verifier.code().pieceOf(identity.self().index(), key.batch());
        return isOurs && verifier.piece(header, store.piece()).holds() ? byHeader : new Reject(Fault.BAD_PIECE);
    }
}
