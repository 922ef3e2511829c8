package granary.protocol.salvage;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Disk;
import granary.protocol.port.NodeIdentity;
import granary.protocol.state.Attestation;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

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

    /** The first byte of the keys of an executor's attestations. */
    public static final int ATTESTATIONS_TABLE = 7;

    /** The rows whose keys begin alike. */
    public static final class Table {
        private final byte[] prefix;
        private final boolean isProvenByHash;
        private final Function<Disk.Entry, List<Disk.Entry>> kept;

        private Table(byte[] prefix, boolean isProvenByHash, Function<Disk.Entry, List<Disk.Entry>> kept) {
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
        var evidence = new Table(
                EvidenceStore.prefixOfItems(), false, row -> EvidenceStore.rowsToSalvage(row, identity.verifier()));
        Stream<Table> ofLayer = switch (self.layer()) {
            case STORAGE -> Stream.of(new Table(new byte[] {PIECES_TABLE}, true, this::ownPiece));
            case ORDERING -> chainTables(CHAIN_BLOCKS_TABLE, CHAIN_FINALIZATIONS_TABLE);
            case EXECUTION ->
                Stream.concat(
                        chainTables(LOG_BLOCKS_TABLE, LOG_FINALIZATIONS_TABLE),
                        Stream.of(new Table(new byte[] {ATTESTATIONS_TABLE}, false, this::ownAttestation)));
        };
        tables = Stream.concat(Stream.of(evidence), ofLayer).toList();
    }

    /** No row outside these is kept. */
    public List<Table> tables() {
        return tables;
    }

    /** Takes a row whose checksum holds, even one that had been deleted, and returns what to write for it. */
    public List<Disk.Entry> keep(Disk.Entry row) {
        try {
            return tables.stream()
                    .filter(table -> table.has(row.key().array()))
                    .findFirst()
                    .map(table -> table.kept.apply(row))
                    .orElse(List.of());
        } catch (MalformedException _) {
            return List.of();
        }
    }

    /** Takes a row that may be damaged, or made up by a member. */
    public List<Disk.Entry> keepUnchecked(Disk.Entry row) {
        return tables.stream()
                        .anyMatch(table ->
                                table.isProvenByHash && table.has(row.key().array()))
                ? keep(row)
                : List.of();
    }

    private static Stream<Table> chainTables(int blocks, int finalizations) {
        return Stream.of(
                new Table(SalvagedBlocks.prefix(), false, List::of),
                new Table(new byte[] {(byte) blocks}, true, row -> List.of(SalvagedBlocks.ofBlock(row))),
                new Table(
                        new byte[] {(byte) finalizations}, false, row -> List.of(SalvagedBlocks.ofFinalization(row))));
    }

    private List<Disk.Entry> ownAttestation(Disk.Entry row) {
        Signed<Attestation> signed = LayoutReader.decode(row.value().array(), Attestation::readSigned);
        return signed.signer() == self.index() ? List.of(row) : List.of();
    }

    /** The damage may be that a file of another seat lies in the database. Several pieces prove a batch wrongly coded. */
    private List<Disk.Entry> ownPiece(Disk.Entry row) {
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
        return List.of(row);
    }
}
