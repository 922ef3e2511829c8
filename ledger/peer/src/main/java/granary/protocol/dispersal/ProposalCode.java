package granary.protocol.dispersal;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.erasure.ReedSolomon;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Erasure-codes a proposal into one piece for each orderer, and rebuilds it from any f + 1. It checks no signature. */
public final class ProposalCode {
    /** An honest orderer passes on the piece that the leader sent it, and that of the block for which it votes. */
    private static final int MAX_PIECES_OF_ONE_INDEX = 2;

    /** A block's header and reservations take less than this beside the certificate. */
    private static final int MAX_BYTES_BESIDE_CERTIFICATE = 2048;

    /** With fewer faults to tolerate, a piece would be over a quarter of the block. */
    private static final int LEAST_FAULTS = 3;

    private final int needed;
    private final int total;
    private final int maxLength;
    private final ReedSolomon code;
    private final NavigableMap<Long, List<ProposalPiece>> byView = new TreeMap<>();

    public ProposalCode(Epoch epoch) {
        needed = epoch.ordering().faults() + 1;
        total = epoch.ordering().size();
        maxLength = AvailabilityCertificate.maxBytes(epoch.storage()) + MAX_BYTES_BESIDE_CERTIFICATE;
        code = new ReedSolomon(needed, total);
    }

    public static boolean isUsedIn(Epoch epoch) {
        return epoch.version() >= ProtocolVersions.THIRD && epoch.ordering().faults() >= LEAST_FAULTS;
    }

    /** Returns the pieces by orderer. All who hold the block get the same ones. */
    public List<ProposalPiece> cut(Proposal proposal) {
        byte[] bytes = proposal.block().encode();
        BatchCode.Coded coded = BatchCode.commit(bytes, code.encode(bytes));
        return coded.pieces().stream()
                .map(piece -> new ProposalPiece(proposal.vote(), coded.root(), bytes.length, piece))
                .toList();
    }

    public boolean isWellFormed(ProposalPiece sent) {
        Piece piece = sent.piece();
        if (sent.length() > maxLength || piece.data().length() != code.pieceLength(sent.length())) {
            return false;
        }
        Hash leaf = HashDomain.LEAF.hash(piece.data().array());
        return piece.index() < total && piece.path().proves(leaf, piece.index(), total, sent.root());
    }

    /**
     * Keeps a well-formed piece. If it was the last that was needed, returns the block with each vote that came with a piece.
     * Any of those may be false. The caller bounds the views.
     */
    public List<Proposal> add(ProposalPiece sent) {
        List<ProposalPiece> kept = byView.computeIfAbsent(sent.view(), _ -> new ArrayList<>());
        var matching = new ArrayList<ProposalPiece>();
        int ofOrderer = 0;
        for (ProposalPiece other : kept) {
            if (other.orderer() == sent.orderer()
                    && (other.isCutLike(sent) || ++ofOrderer == MAX_PIECES_OF_ONE_INDEX)) {
                return List.of();
            }
            if (other.isCutLike(sent)) {
                matching.add(other);
            }
        }
        kept.add(sent);
        matching.add(sent);
        return matching.size() == needed ? rebuild(matching) : List.of();
    }

    public void forgetBelow(long view) {
        byView.headMap(view).clear();
    }

    private List<Proposal> rebuild(List<ProposalPiece> pieces) {
        byte[] bytes = code.decode(
                pieces.stream().mapToInt(ProposalPiece::orderer).toArray(),
                pieces.stream().map(sent -> sent.piece().data().array()).toArray(byte[][]::new),
                pieces.getFirst().length());
        try {
            Block block = LayoutReader.decode(bytes, Block::read);
            return pieces.stream()
                    .filter(sent -> sent.view() == block.header().view())
                    .map(ProposalPiece::vote)
                    .distinct()
                    .map(vote -> new Proposal(block, vote))
                    .toList();
        } catch (MalformedException _) {
            return List.of();
        }
    }
}
