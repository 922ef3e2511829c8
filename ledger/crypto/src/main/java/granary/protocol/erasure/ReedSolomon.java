package granary.protocol.erasure;

import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;

/**
 * A systematic Reed-Solomon erasure code: the first pieces are the data itself, and any {@code dataPieces} pieces
 * rebuild it. It is thread-safe.
 *
 * <p>Parity piece {@code p} is the sum over data pieces {@code d} of {@code piece[d] / (p xor d)} in GF(2^8). This
 * Cauchy matrix is part of the protocol, because a batch's root covers the parity. Intel's ISA-L makes the same one
 * ({@code gf_gen_cauchy1_matrix}), so a batch can be checked without this code.
 */
public final class ReedSolomon {
    private final int dataPieces;
    private final int totalPieces;
    private final int[] dataIndexes;
    private final int[] dataProducts;
    private final Deque<long[][][]> spareSums = new ConcurrentLinkedDeque<>();
    private final CodingMatrix parity;

    public ReedSolomon(int dataPieces, int totalPieces) {
        if (dataPieces < 1 || totalPieces < dataPieces || totalPieces > GaloisField.SIZE) {
            throw new IllegalArgumentException("no " + dataPieces + "-of-" + totalPieces + " code exists in GF(2^8)");
        }
        this.dataPieces = dataPieces;
        this.totalPieces = totalPieces;
        dataIndexes = IntStream.range(0, dataPieces).toArray();
        dataProducts = IntStream.range(0, totalPieces)
                .map(index -> product(index, dataIndexes))
                .toArray();
        parity = matrixFor(IntStream.range(dataPieces, totalPieces).toArray(), dataIndexes);
    }

    public int pieceLength(int dataLength) {
        return Math.ceilDiv(dataLength, dataPieces);
    }

    /** All the pieces in order, each of {@link #pieceLength} bytes. The data is padded with zeros. */
    public byte[][] encode(byte[] data) {
        byte[][] plain = split(data);
        byte[][] pieces = Arrays.copyOf(plain, totalPieces);
        System.arraycopy(parity.times(plain), 0, pieces, dataPieces, totalPieces - dataPieces);
        return pieces;
    }

    /** Returns only the piece with this index, of those that {@link #encode} gives. */
    public byte[] piece(byte[] data, int index) {
        byte[][] plain = split(data);
        if (index < dataPieces) {
            return plain[index];
        }
        return matrixFor(new int[] {index}, dataIndexes).times(plain)[0];
    }

    private byte[][] split(byte[] data) {
        int pieceLength = pieceLength(data.length);
        byte[][] pieces = new byte[dataPieces][];
        for (int index = 0; index < dataPieces; index++) {
            int start = Math.min(index * pieceLength, data.length);
            pieces[index] = Arrays.copyOfRange(data, start, start + pieceLength);
        }

        return pieces;
    }

    /**
     * Rebuilds the data from exactly {@code dataPieces} distinct pieces in any order, where {@code pieces[i]} is piece
     * number {@code indexes[i]}. Padding is dropped unread: re-encoding is what shows whether it was zero.
     *
     * @throws IllegalArgumentException if the count, an index or a length is wrong; check a peer's pieces first
     */
    public byte[] decode(int[] indexes, byte[][] pieces, int dataLength) {
        return join(firstPieces(dataPieces, indexes, pieces, dataLength), dataLength);
    }

    /**
     * Returns all the pieces that follow from those that {@link #decode} would be given, the data pieces with their padding. Pieces
     * that were given are returned, not copied.
     */
    public byte[][] allPieces(int[] indexes, byte[][] pieces, int dataLength) {
        return firstPieces(totalPieces, indexes, pieces, dataLength);
    }

    private byte[][] firstPieces(int count, int[] indexes, byte[][] pieces, int dataLength) {
        byte[][] first = Arrays.copyOf(arrange(indexes, pieces, pieceLength(dataLength)), count);
        int[] missing =
                IntStream.range(0, count).filter(index -> first[index] == null).toArray();
        byte[][] rebuilt = matrixFor(missing, indexes).times(pieces);
        for (int i = 0; i < missing.length; i++) {
            first[missing[i]] = rebuilt[i];
        }
        return first;
    }

    public static byte[] join(byte[][] plain, int dataLength) {
        int pieceLength = plain[0].length;
        byte[] data = new byte[dataLength];
        for (int index = 0, start = 0; start < dataLength; index++, start += pieceLength) {
            System.arraycopy(plain[index], 0, data, start, Math.min(pieceLength, dataLength - start));
        }
        return data;
    }

    private byte[][] arrange(int[] indexes, byte[][] pieces, int pieceLength) {
        if (indexes.length != dataPieces || pieces.length != dataPieces) {
            throw new IllegalArgumentException("decoding takes exactly " + dataPieces + " pieces");
        }
        byte[][] byIndex = new byte[totalPieces][];
        for (int i = 0; i < dataPieces; i++) {
            int index = indexes[i];
            if (index < 0 || index >= totalPieces || byIndex[index] != null) {
                throw new IllegalArgumentException("piece " + index + " is repeated or out of range");
            }
            if (pieces[i].length != pieceLength) {
                throw new IllegalArgumentException("piece " + index + " is not " + pieceLength + " bytes long");
            }
            byIndex[index] = pieces[i];
        }
        return byIndex;
    }

    /**
     * Expresses the wanted pieces in terms of the held ones, by Lagrange's formula. Piece {@code x} is {@code f(x) / product(x, the data
     * pieces' indexes)} for one polynomial {@code f}, which any {@code dataPieces} pieces determine.
     */
    private CodingMatrix matrixFor(int[] wanted, int[] held) {
        // Everything is a product, so the work is done on logarithms.
        int[] columnScales = new int[held.length];
        for (int column = 0; column < held.length; column++) {
            columnScales[column] = GaloisField.GROUP_ORDER - scale(held[column], held);
        }
        int[][] rows = new int[wanted.length][held.length];
        for (int row = 0; row < wanted.length; row++) {
            int rowScale = GaloisField.GROUP_ORDER + scale(wanted[row], held);
            for (int column = 0; column < held.length; column++) {
                rows[row][column] = GaloisField.power(
                        rowScale + columnScales[column] - GaloisField.logarithm(wanted[row] ^ held[column]));
            }
        }
        return new CodingMatrix(rows, dataPieces, spareSums);
    }

    private int scale(int index, int[] held) {
        return Math.floorMod(product(index, held) - dataProducts[index], GaloisField.GROUP_ORDER);
    }

    /** Returns the logarithm of the product of the index's differences from all the others. */
    private static int product(int index, int[] others) {
        int sum = 0;
        for (int other : others) {
            sum += GaloisField.logarithm(index ^ other);
        }
        return sum;
    }
}
