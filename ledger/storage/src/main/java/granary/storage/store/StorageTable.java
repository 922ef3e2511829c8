package granary.storage.store;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.salvage.SalvageRule;
import java.util.Arrays;
import java.util.function.Function;

/**
 * The tables on a storage node's disk, each identified by the first byte of its keys. Pieces come first and in order of
 * time, so what is being written is always one narrow range of keys, and a log-structured store never has to rewrite
 * old pieces.
 */
public enum StorageTable {
    /** {@link BatchKey} to {@link StoredPiece}. */
    PIECES(SalvageRule.PIECES_TABLE),
    /** {@link BatchKey} to what the {@link PieceStore} knows of a batch that the chain has not yet passed. */
    CURRENT(2),
    /** A {@link RepairQueue} of pieces that this node signed for and lacks. */
    OWED(3),
    /** A {@link RepairQueue} of the other pieces that it lacks. */
    GAPS(4),
    /** One record: the header of the last block followed. */
    FOLLOWED(5),
    /** One record, which exists from when a loss is noticed until it is repaired. */
    LOSS(6),
    /** Where the {@link granary.storage.repair.PieceCheck} resumes. */
    SCRUBBED(7),
    /** The {@link PieceIndex}: a running number to the {@link BatchKey} of a piece that is kept for good. */
    INDEX(8),
    /** One record: the {@link CutHorizon} at the last block followed. It is absent until a block has been slow. */
    HORIZON(9),
    /** The {@link BatchKey} of each piece whose expiry the chain has passed without naming it, until it is deleted. */
    EXPIRED(10),
    /** One record: the closed volumes, and those of them that are not in sound files. */
    VOLUMES(11),
    /** One record: where the {@link PieceIndex} begins, and the expiry below which its pieces may have moved into packs. */
    PACKED(12),
    /** One record: the time of the block after the last one that this node has jumped to. */
    JUMPED(13),

    /** The volume below which proof files may be deleted. */
    FLOOR(14),
    /** One record: the {@link ResumePoint} of a sealed block, through which no piece is lacking. */
    SEALED(20);

    private final int prefix;

    StorageTable(int prefix) {
        this.prefix = prefix;
    }

    /** The lowest key of the table, and the key of a table with one record. */
    public byte[] first() {
        return new byte[] {(byte) prefix};
    }

    public byte[] end() {
        return new byte[] {(byte) (prefix + 1)};
    }

    public byte[] key(Encodable rest) {
        return new LayoutWriter(1 + Long.BYTES + Hash.BYTES)
                .u8(prefix)
                .put(rest)
                .toArray();
    }

    public static <T> T decodeKey(Bytes key, Function<LayoutReader, T> read) {
        return UnreadableDataException.decodeStored(Arrays.copyOfRange(key.array(), 1, key.length()), read);
    }
}
