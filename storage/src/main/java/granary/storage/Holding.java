package granary.storage;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Writes;
import java.util.List;

/** What this node keeps of one batch: its own piece or, in its place, the pieces that prove the batch wrongly coded. */
record Holding(BatchHeader header, List<Piece> pieces) implements Encodable {
    static Holding of(Store store) {
        return new Holding(store.signedHeader().header(), List.of(store.piece()));
    }

    static Holding read(Reader in) {
        return new Holding(BatchHeader.read(in), in.each(in.u8(), Piece::read));
    }

    BatchKey key() {
        return BatchKey.of(header);
    }

    int pieceBytes() {
        return pieces.stream().mapToInt(piece -> piece.data().length()).sum();
    }

    /** Adds this to the writes. */
    Writes putIn(Writes writes) {
        return writes.put(Table.PIECES.key(key()), encode());
    }

    @Override
    public void write(Writer out) {
        out.put(header).u8(pieces.size()).each(pieces);
    }
}
