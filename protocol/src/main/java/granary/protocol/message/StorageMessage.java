package granary.protocol.message;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import java.util.List;

/** Dispersing a batch, and getting it back. */
public sealed interface StorageMessage extends Message {
    /** Disperser to storage node: keep this piece. */
    record Store(SignedHeader signedHeader, Piece piece) implements StorageMessage {}

    /** The piece is on disk. The signature is on {@link AvailabilityCertificate#held}. */
    record Stored(Hash batch, Signature signature) implements StorageMessage {}

    /** No signature yet: the disperser is over its quota, or execution or this node is too far behind. */
    record Deferred(Hash batch, int waitMillis) implements StorageMessage {}

    /** Disperser to orderers, who order it, and executors, who fetch it meanwhile. Also orderer to leader. */
    record Available(AvailabilityCertificate certificate) implements StorageMessage {}

    /** Anybody but an orderer, to a storage node. The expiry is the header's: nodes file pieces by time. */
    record PieceRequest(Hash batch, long expiryMillis) implements StorageMessage {}

    /**
     * The node's own piece; or none, if it lacks it or is too busy; or those that prove the batch wrongly coded. Executors
     * also get plain pieces that they have not asked for.
     */
    record Pieces(Hash batch, List<Piece> pieces) implements StorageMessage {}

    /** To the other storage nodes, each second while rebuilding many pieces, so that all who do can share one rate. */
    record Healing() implements StorageMessage {}
}
