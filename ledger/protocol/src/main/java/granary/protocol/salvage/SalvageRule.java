package granary.protocol.salvage;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Disk;
import granary.protocol.port.NodeIdentity;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Chooses the rows of one node's damaged database that its next database begins with. */
public final class SalvageRule {
    /** The first byte of the keys of a holder's pieces. */
    public static final int PIECES_TABLE = 1;

    /** The first byte of the keys of an orderer's final blocks. */
    public static final int CHAIN_BLOCKS_TABLE = 7;

    /** The first byte of the keys of an orderer's finalizations. */
    public static final int CHAIN_FINALIZATIONS_TABLE = 8;

    /** The first byte of the keys of the blocks in an executor's log. */
    public static final int LOG_BLOCKS_TABLE = 22;

    /** The first byte of the keys of the finalizations in an executor's log. */
    public static final int LOG_FINALIZATIONS_TABLE = 23;

    /** The rows whose keys begin alike. */
    public static final class Table {
        private final byte[] prefix;
        private final boolean isProvenByHash;
        private final UnaryOperator<Disk.Entry> kept;

        private Table(byte[] prefix, boolean isProvenByHash, UnaryOperator<Disk.Entry> kept) {
            this.isProvenByHash = isProvenByHash;
            this.prefix = prefix;
            this.kept = kept;
        }

        public byte[] from() {
            return prefix.clone();
        }

        public byte[] until() {
            byte[] until = from();
            until[until.length - 1]++;
            return until;
        }

        private boolean has(byte[] key) {
            return key.length > prefix.length && Arrays.mismatch(prefix, key) == prefix.length;
        }
    }

    private final NodeId self;
    private final BatchCode code;
    private final List<Table> tables;

    public SalvageRule(NodeIdentity identity) {
        self = identity.self();
        code = identity.verifier().batches().code();
        tables = switch (self.layer()) {
            case STORAGE -> List.of(new Table(new byte[] {PIECES_TABLE}, true, this::ownPiece));
            case ORDERING -> chainTables(CHAIN_BLOCKS_TABLE, CHAIN_FINALIZATIONS_TABLE);
            case EXECUTION -> chainTables(LOG_BLOCKS_TABLE, LOG_FINALIZATIONS_TABLE);
        };
    }

    /** No row outside these is kept. */
    public List<Table> tables() {
        return tables;
    }

    /** Takes a row whose checksum holds, even one that had been deleted, and returns what to write for it. */
    public Optional<Disk.Entry> keep(Disk.Entry row) {
        try {
            return tables.stream()
                    .filter(table -> table.has(row.key().array()))
                    .findFirst()
                    .map(table -> table.kept.apply(row));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** Takes a row that may be damaged, or made up by a member. */
    public Optional<Disk.Entry> keepUnchecked(Disk.Entry row) {
        return tables.stream()
                        .anyMatch(table ->
                                table.isProvenByHash && table.has(row.key().array()))
                ? keep(row)
                : Optional.empty();
    }

    private static List<Table> chainTables(int blocks, int finalizations) {
        return List.of(
                new Table(SalvagedBlocks.prefix(), false, UnaryOperator.identity()),
                new Table(new byte[] {(byte) blocks}, true, SalvagedBlocks::ofBlock),
                new Table(new byte[] {(byte) finalizations}, false, SalvagedBlocks::ofFinalization));
    }

    /** The damage may be that a file of another seat lies in the database. Several pieces prove a batch wrongly coded. */
    private Disk.Entry ownPiece(Disk.Entry row) {
        var in = new LayoutReader(row.value().array());
        BatchHeader header = BatchHeader.read(in);
        List<Piece> pieces = in.each(in.u8(), Piece::read);
        byte[] key = new LayoutWriter()
                .u8(PIECES_TABLE)
                .i64(header.expiryMillis())
                .put(header.id())
                .toArray();
        MalformedException.require(
                in.remaining() == 0 && Arrays.equals(key, row.key().array()), "the piece is of another batch");
        MalformedException.require(
                pieces.stream().map(Piece::index).distinct().count() >= Math.max(2, code.piecesNeeded())
                        || pieces.stream().anyMatch(piece -> piece.index() == code.pieceOf(self.index(), header.id())),
                "the piece is another seat's");
        MalformedException.require(
                pieces.stream().allMatch(piece -> code.belongs(header, piece)), "a piece does not match its root");
        return row;
    }
}
