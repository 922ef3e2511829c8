package granary.protocol.dispersal;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.erasure.ReedSolomon;
import granary.protocol.genesis.Epoch;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Erasure-codes a proposal into one piece for each orderer, and rebuilds it from any f + 1. It checks no signature. */
public final class ProposalCode {
    /** An honest orderer passes on the piece that the leader sent it, and that of the block for which it votes. */
    private static final int MAX_PIECES_OF_ONE_INDEX = 2;

    /** A proposal's header, reservations and vote take less than this beside the certificate. */
    private static final int MAX_BYTES_BESIDE_CERTIFICATE = 2048;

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

    /** Returns the pieces by orderer. All who hold the proposal get the same ones. */
    public List<ProposalPiece> cut(Proposal proposal) {
        byte[] bytes =
                new LayoutWriter().put(proposal.block()).put(proposal.vote()).toArray();
        BatchCode.Coded coded = BatchCode.commit(bytes, code.encode(bytes));
        return coded.pieces().stream()
                .map(piece -> new ProposalPiece(proposal.view(), coded.root(), bytes.length, piece))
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

    /** Keeps a well-formed piece, and returns the proposal if it was the last that was needed. The caller bounds the views. */
    public Optional<Proposal> add(ProposalPiece sent) {
        List<ProposalPiece> kept = byView.computeIfAbsent(sent.view(), _ -> new ArrayList<>());
        var matching = new ArrayList<Piece>();
        int ofIndex = 0;
        for (ProposalPiece other : kept) {
            boolean matches = other.root().equals(sent.root()) && other.length() == sent.length();
            if (other.piece().index() == sent.piece().index() && (matches || ++ofIndex == MAX_PIECES_OF_ONE_INDEX)) {
                return Optional.empty();
            }
            if (matches) {
                matching.add(other.piece());
            }
        }
        kept.add(sent);
        matching.add(sent.piece());
        return matching.size() == needed ? rebuild(sent, matching) : Optional.empty();
    }

    public void forgetBelow(long view) {
        byView.headMap(view).clear();
    }

    /** The vote must name this block and view, so that its signature proves that the leader proposed what was rebuilt. */
    private Optional<Proposal> rebuild(ProposalPiece last, List<Piece> pieces) {
        byte[] bytes = code.decode(
                pieces.stream().mapToInt(Piece::index).toArray(),
                pieces.stream().map(piece -> piece.data().array()).toArray(byte[][]::new),
                last.length());
        try {
            return Optional.of(LayoutReader.decode(bytes, in -> new Proposal(Block.read(in), Vote.readSigned(in))))
                    .filter(proposal -> proposal.block().header().view() == last.view()
                            && proposal.vote()
                                    .statement()
                                    .equals(Vote.toNotarize(
                                            last.view(), proposal.block().digest())));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }
}
