package granary.storage.store;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Writes;
import java.util.List;

/** The stored record of one batch: this node's own piece, or else the pieces that prove the batch wrongly coded. */
public record StoredPiece(BatchHeader header, List<Piece> pieces) implements Encodable {
    public static StoredPiece of(Store store) {
        return new StoredPiece(store.signedHeader().header(), List.of(store.piece()));
    }

    public static StoredPiece read(LayoutReader in) {
        return new StoredPiece(BatchHeader.read(in), in.each(in.u8(), Piece::read));
    }

    public BatchKey key() {
        return BatchKey.of(header);
    }

    public int pieceBytes() {
        return pieces.stream().mapToInt(piece -> piece.data().length()).sum();
    }

    public Writes putIn(Writes writes) {
        return writes.put(StorageTable.PIECES.key(key()), encode());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(header).u8(pieces.size()).each(pieces);
    }
}
