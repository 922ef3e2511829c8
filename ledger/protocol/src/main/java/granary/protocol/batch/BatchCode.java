package granary.protocol.batch;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.erasure.ReedSolomon;
import granary.protocol.genesis.Epoch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Erasure-codes a batch into one piece for each storage node, under a Merkle root, and decodes it again. It is safe to
 * share between threads. Only the simulator extends it, to make this work take time.
 */
public class BatchCode {
    private final int needed;
    private final int total;
    private final ReedSolomon code;

    /** All the pieces of a batch, by index, under their root. */
    public record Coded(Bytes batch, Hash root, List<Piece> pieces) {}

    public BatchCode(Epoch epoch) {
        needed = epoch.piecesNeeded();
        total = epoch.storage().size();
        code = new ReedSolomon(needed, total);
    }

    /** Commits to the pieces with a Merkle root, whether or not they are a valid encoding of the batch. */
    public static Coded commit(byte[] batch, byte[][] pieces) {
        var tree = new MerkleTree(HashDomain.LEAF.hashEach(Arrays.asList(pieces)));
        List<Piece> withPaths = IntStream.range(0, pieces.length)
                .mapToObj(index -> new Piece(index, Bytes.wrap(pieces[index]), tree.path(index)))
                .toList();
        return new Coded(Bytes.wrap(batch), tree.root(), withPaths);
    }

    public Coded encode(byte[] batch) {
        return commit(batch, code.encode(batch));
    }

    /** Returns the data of one piece of any bytes, for a fortieth of the work of coding them all. */
    public byte[] onePieceOf(byte[] bytes, int index) {
        return code.piece(bytes, index);
    }

    /** Decodes any bytes from just enough distinct pieces of the right length. Nothing is checked. */
    public byte[] bytesOf(List<Piece> pieces, int length) {
        return code.decode(indexesOf(pieces), dataOf(pieces), length);
    }

    /**
     * Decodes the batch, encodes it again and compares the root, even if all the given pieces are data pieces. Any set
     * of pieces therefore gives the same answer: the batch, or nothing if the disperser coded or padded it wrongly.
     *
     * @param pieces just enough distinct pieces, each of which {@link #belongs} to the header
     */
    public Optional<Bytes> decode(BatchHeader header, List<Piece> pieces) {
        byte[][] all = code.allPieces(indexesOf(pieces), dataOf(pieces), header.length());
        byte[][] plain = Arrays.copyOf(all, needed);
        Hash root = new MerkleTree(leavesOf(all, pieces)).root();
        return root.equals(header.root()) && isPaddedWithZeros(plain, header.length())
                ? Optional.of(Bytes.wrap(ReedSolomon.join(plain, header.length())))
                : Optional.empty();
    }

    /** Gives the same verdict as {@link #decode}, for a caller that wants the pieces. */
    public Optional<Coded> rebuild(BatchHeader header, List<Piece> pieces) {
        Coded again = encode(bytesOf(pieces, header.length()));
        return again.root().equals(header.root()) ? Optional.of(again) : Optional.empty();
    }

    public boolean belongs(BatchHeader header, Piece piece) {
        return piece.data().length() == pieceLength(header)
                && piece.path().proves(HashDomain.LEAF.hash(piece.data().array()), piece.index(), total, header.root());
    }

    public int pieceLength(BatchHeader header) {
        return code.pieceLength(header.length());
    }

    /**
     * Returns which piece a storage node keeps. The assignment rotates with the batch, so the data pieces are spread
     * evenly over the nodes.
     */
    public int pieceOf(int storageNode, Hash batch) {
        return (storageNode + Math.floorMod(batch.word0(), total)) % total;
    }

    /**
     * Whether the holder of this piece sends it to the executors that have not chosen their forwarders, even while blocks
     * are prompt.
     */
    public boolean isForwarded(int piece) {
        return piece < piecesForwarded();
    }

    /** An executor is sent a fifth more pieces than it needs, so that one slow holder does not cost it a round trip. */
    public int piecesForwarded() {
        return needed + needed / 5;
    }

    public int piecesNeeded() {
        return needed;
    }

    /** If a piece and its sibling were both verified, the sibling's Merkle path begins with the piece's hash, which is reused. */
    private List<Hash> leavesOf(byte[][] all, List<Piece> belonging) {
        var held = new Piece[total + 1];
        belonging.forEach(piece -> held[piece.index()] = piece);
        IntPredicate isKnown = index -> held[index] != null && held[index ^ 1] != null;
        Iterator<Hash> hashed = HashDomain.LEAF
                .hashEach(IntStream.range(0, total)
                        .filter(isKnown.negate())
                        .mapToObj(index -> all[index])
                        .toList())
                .iterator();
        var leaves = new ArrayList<Hash>(total);
        for (int index = 0; index < total; index++) {
            leaves.add(isKnown.test(index) ? held[index ^ 1].path().siblings().getFirst() : hashed.next());
        }
        return leaves;
    }

    private static boolean isPaddedWithZeros(byte[][] plain, int batchLength) {
        int pieceLength = plain[0].length;
        return IntStream.range(batchLength, plain.length * pieceLength)
                .allMatch(at -> plain[at / pieceLength][at % pieceLength] == 0);
    }

    private static int[] indexesOf(List<Piece> pieces) {
        return pieces.stream().mapToInt(Piece::index).toArray();
    }

    private static byte[][] dataOf(List<Piece> pieces) {
        return pieces.stream().map(piece -> piece.data().array()).toArray(byte[][]::new);
    }
}
