package granary.storage.repair;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.dispersal.Suspension;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Monitor;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.FetchedBatch;
import granary.protocol.verify.Verified;
import granary.storage.store.StoredPiece;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps of a batch that it has fetched. A wrongly coded batch has no piece to rebuild. The pieces that show this are
 * kept in its place, so that every later reader can reach the same verdict.
 */
record RebuiltPiece(StoredPiece holding, @Nullable Verified<Evidence> evidence) {
    static RebuiltPiece own(BatchHeader header, Piece piece) {
        return new RebuiltPiece(new StoredPiece(header, List.of(piece)), null);
    }

    /** Runs as a task. */
    static List<RebuiltPiece> fromAll(NodeIdentity identity, List<FetchedBatch> batches) {
        return batches.stream().map(batch -> from(identity, batch)).toList();
    }

    /** Runs as a task. */
    static RebuiltPiece from(NodeIdentity identity, FetchedBatch batch) {
        SignedHeader signed = batch.signed();
        List<Piece> pieces = batch.pieces().stream().map(Verified::value).toList();
        return ifWellCoded(identity, signed.header(), pieces)
                .orElseGet(() -> new RebuiltPiece(
                        new StoredPiece(signed.header(), pieces),
                        identity.verifier().evidence(new Evidence.VoidBatch(signed, pieces))
                                        instanceof Verified<Evidence> proven
                                ? proven
                                : null));
    }

    /** Runs as a task. The pieces need only be distinct and of the right length, since the result is checked against the batch's root. */
    static Optional<RebuiltPiece> ifWellCoded(NodeIdentity identity, BatchHeader header, List<Piece> pieces) {
        BatchCode code = identity.verifier().batches().code();
        return code.rebuild(header, pieces)
                .map(coded -> own(
                        header, coded.pieces().get(code.pieceOf(identity.self().index(), header.id()))));
    }

    /** Runs as a task. Every seat's piece together gives the paths without decoding, even of a wrongly coded batch. */
    static Optional<RebuiltPiece> ifAllAreThere(NodeIdentity identity, BatchHeader header, List<Piece> distinct) {
        if (distinct.size() < identity.epoch().storage().size()) {
            return Optional.empty();
        }
        var data = new byte[distinct.size()][];
        distinct.forEach(piece -> data[piece.index()] = piece.data().array());
        BatchCode code = identity.verifier().batches().code();
        Piece own = BatchCode.commit(new byte[0], data)
                .pieces()
                .get(code.pieceOf(identity.self().index(), header.id()));
        return code.belongs(header, own) ? Optional.of(own(header, own)) : Optional.empty();
    }

    /** Counts the repair, and keeps any evidence against the disperser. */
    void report(Epoch present, Monitor monitor, EvidenceStore evidenceStore) {
        if (evidence != null) {
            if (Suspension.isOfPresentKey(holding.header(), present)) {
                monitor.blame(holding.header().disperser().asPeer(), Fault.BAD_CODING);
            }
            evidenceStore.keep(evidence);
        }
        monitor.count("pieces_repaired", 1);
    }
}
