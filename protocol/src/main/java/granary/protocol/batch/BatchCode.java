package granary.protocol.batch;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.erasure.ReedSolomon;
import granary.protocol.genesis.Genesis;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Turns a batch into one piece for each storage node, and back. Safe to share between threads. */
public final class BatchCode {
    private final int needed;
    private final int total;
    private final ReedSolomon code;

    /** All the pieces of a batch, by index, under their root. */
    public record Coded(Bytes batch, Hash root, List<Piece> pieces) {}

    public BatchCode(Genesis genesis) {
        needed = genesis.piecesNeeded();
        total = genesis.storage().size();
        code = new ReedSolomon(needed, total);
    }

    /** Puts pieces under a root, whether or not they are the coding of anything. */
    public static Coded commit(byte[] batch, byte[][] pieces) {
        return commit(
                batch, pieces, Arrays.stream(pieces).map(Domain.LEAF::hash).toList());
    }

    private static Coded commit(byte[] batch, byte[][] pieces, List<Hash> leaves) {
        var tree = new MerkleTree(leaves);
        List<Piece> withPaths = IntStream.range(0, pieces.length)
                .mapToObj(index -> new Piece(index, Bytes.wrap(pieces[index]), tree.path(index)))
                .toList();
        return new Coded(Bytes.wrap(batch), tree.root(), withPaths);
    }

    public Coded encode(byte[] batch) {
        return commit(batch, code.encode(batch));
    }

    /**
     * Decodes, then codes again and compares the root, even from the plain pieces. So any pieces give the same answer:
     * the one batch whose coding this is, or nothing, because the disperser coded or padded it wrongly.
     *
     * @param pieces just enough distinct pieces, each of which {@link #belongs} to the header
     */
    public Optional<Coded> rebuild(BatchHeader header, List<Piece> pieces) {
        int[] indexes = pieces.stream().mapToInt(Piece::index).toArray();
        byte[][] data = pieces.stream().map(piece -> piece.data().array()).toArray(byte[][]::new);
        byte[] batch = code.decode(indexes, data, header.length());
        byte[][] recoded = code.encode(batch);
        Coded again = commit(batch, recoded, leavesOf(recoded, pieces));
        return again.root().equals(header.root()) ? Optional.of(again) : Optional.empty();
    }

    /** A piece that belongs has been hashed once already, and if its neighbour belongs too, that one's path begins with the hash. */
    private List<Hash> leavesOf(byte[][] recoded, List<Piece> belonging) {
        var held = new Piece[total + 1];
        belonging.forEach(piece -> held[piece.index()] = piece);
        return IntStream.range(0, total)
                .mapToObj(index -> held[index] != null
                                && held[index ^ 1] != null
                                && Arrays.equals(held[index].data().array(), recoded[index])
                        ? held[index ^ 1].path().siblings().getFirst()
                        : Domain.LEAF.hash(recoded[index]))
                .toList();
    }

    public boolean belongs(BatchHeader header, Piece piece) {
        return piece.data().length() == pieceLength(header)
                && piece.path().proves(Domain.LEAF.hash(piece.data().array()), piece.index(), total, header.root());
    }

    public int pieceLength(BatchHeader header) {
        return code.pieceLength(header.length());
    }

    /** Which piece a storage node keeps. It rotates with the batch, so the plain pieces fall to all nodes alike. */
    public int pieceOf(int storageNode, Hash batch) {
        return (storageNode + Math.floorMod(batch.word0(), total)) % total;
    }

    public int piecesNeeded() {
        return needed;
    }
}
