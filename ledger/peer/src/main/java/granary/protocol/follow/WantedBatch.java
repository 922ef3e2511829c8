package granary.protocol.follow;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.port.Monitor;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Fault;
import granary.protocol.verify.FetchedBatch;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** A batch that is being fetched, and those of its pieces that have come and been checked. */
final class WantedBatch {
    final CertifiedBatch certified;
    final Hash id;
    private final BatchVerifier verifier;
    private final BatchCode code;
    private final SortedMap<Integer, Verified<Piece>> pieces = new TreeMap<>();

    /** The holders that have sent a piece unasked. Each has one try. */
    final Set<NodeId> volunteers = new TreeSet<>();

    WantedBatch(CertifiedBatch certified, BatchVerifier verifier) {
        this.certified = certified;
        this.verifier = verifier;
        id = certified.id();
        code = verifier.code();
    }

    BatchHeader header() {
        return certified.header();
    }

    PieceRequest request() {
        return new PieceRequest(id, header().expiryMillis());
    }

    int lacking() {
        return code.piecesNeeded() - pieces.size();
    }

    int pieceOf(NodeId seat) {
        return code.pieceOf(seat.index(), id);
    }

    /** Whether this seat has nothing more to give. */
    boolean isDoneWith(NodeId seat) {
        return lacking() == 0 || pieces.containsKey(pieceOf(seat));
    }

    boolean isSignedBy(NodeId seat) {
        return certified.holders().contains(seat.index());
    }

    /** Keeps the pieces up to the first false one, and returns what is wrong with that. */
    Optional<Fault> take(List<Piece> offered) {
        for (Piece piece : offered.subList(0, Math.min(offered.size(), code.piecesNeeded()))) {
            switch (verifier.piece(header(), piece)) {
                case Rejected<Piece>(Fault fault) -> {
                    return Optional.of(fault);
                }
                case Verified<Piece> verified -> {
                    if (lacking() > 0) {
                        pieces.put(piece.index(), verified);
                    }
                }
            }
        }
        return Optional.empty();
    }

    void offer(NodeId holder, Piece piece, Monitor monitor) {
        if (volunteers.add(holder)) {
            take(List.of(piece)).ifPresent(fault -> monitor.blame(holder, fault));
        }
    }

    FetchedBatch fetched() {
        return new FetchedBatch(certified.signedHeader(), List.copyOf(pieces.values()));
    }
}
