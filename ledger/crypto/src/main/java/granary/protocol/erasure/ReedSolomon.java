package granary.protocol.erasure;

import java.util.Arrays;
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
    private final CodingMatrix parity;

    public ReedSolomon(int dataPieces, int totalPieces) {
        if (dataPieces < 1 || totalPieces < dataPieces || totalPieces > GaloisField.SIZE) {
            throw new IllegalArgumentException("no " + dataPieces + "-of-" + totalPieces + " code exists in GF(2^8)");
        }
        this.dataPieces = dataPieces;
        this.totalPieces = totalPieces;
        int[][] rows = new int[totalPieces - dataPieces][dataPieces];
        for (int row = 0; row < rows.length; row++) {
            for (int data = 0; data < dataPieces; data++) {
                rows[row][data] = coefficient(dataPieces + row, data);
            }
        }
        this.parity = new CodingMatrix(rows, dataPieces);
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
        int[] row = IntStream.range(0, dataPieces)
                .map(column -> coefficient(index, column))
                .toArray();
        return new CodingMatrix(new int[][] {row}, dataPieces).times(plain)[0];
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

    /** Returns the pieces that follow these data pieces. */
    public byte[][] parityOf(byte[][] plain) {
        return parity.times(plain);
    }

    /**
     * Rebuilds the data from exactly {@code dataPieces} distinct pieces in any order, where {@code pieces[i]} is piece
     * number {@code indexes[i]}. Padding is dropped unread: re-encoding is what shows whether it was zero.
     *
     * @throws IllegalArgumentException if the count, an index or a length is wrong; check a peer's pieces first
     */
    public byte[] decode(int[] indexes, byte[][] pieces, int dataLength) {
        return join(plainPieces(indexes, pieces, dataLength), dataLength);
    }

    /**
     * Decodes as {@link #decode} does, but returns the data pieces with their padding. Pieces that were given are
     * returned, not copied.
     */
    public byte[][] plainPieces(int[] indexes, byte[][] pieces, int dataLength) {
        byte[][] plain = Arrays.copyOf(arrange(indexes, pieces, pieceLength(dataLength)), dataPieces);
        int[] missing = IntStream.range(0, dataPieces)
                .filter(index -> plain[index] == null)
                .toArray();
        byte[][] rebuilt = solveFor(missing, indexes).times(pieces);
        for (int i = 0; i < missing.length; i++) {
            plain[missing[i]] = rebuilt[i];
        }
        return plain;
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

    /** Expresses the missing data pieces in terms of the held pieces. Each held parity piece gives one equation. */
    private CodingMatrix solveFor(int[] missing, int[] held) {
        int[][] equations = Arrays.stream(held)
                .filter(index -> index >= dataPieces)
                .mapToObj(parityIndex -> equation(parityIndex, missing, held))
                .toArray(int[][]::new);
        eliminate(equations);
        int[][] solutions = Arrays.stream(equations)
                .map(equation -> Arrays.copyOfRange(equation, missing.length, equation.length))
                .toArray(int[][]::new);
        return new CodingMatrix(solutions, dataPieces);
    }

    /** The coefficients, over the missing pieces and then the held ones, of a sum that is zero. */
    private int[] equation(int parityIndex, int[] missing, int[] held) {
        int[] equation = new int[missing.length + held.length];
        for (int i = 0; i < equation.length; i++) {
            int index = i < missing.length ? missing[i] : held[i - missing.length];
            if (index < dataPieces) {
                equation[i] = coefficient(parityIndex, index);
            } else if (index == parityIndex) {
                equation[i] = 1;
            }
        }
        return equation;
    }

    /**
     * Gauss-Jordan elimination needs no search for pivots here, because every square submatrix of a Cauchy matrix is
     * invertible.
     */
    private static void eliminate(int[][] equations) {
        for (int unknown = 0; unknown < equations.length; unknown++) {
            int[] pivot = equations[unknown];
            int scale = GaloisField.inverse(pivot[unknown]);
            for (int i = unknown; i < pivot.length; i++) {
                pivot[i] = GaloisField.multiply(pivot[i], scale);
            }
            for (int row = 0; row < equations.length; row++) {
                int[] other = equations[row];
                int factor = row == unknown ? 0 : other[unknown];
                for (int i = unknown; i < pivot.length; i++) {
                    other[i] ^= GaloisField.multiply(pivot[i], factor);
                }
            }
        }
    }

    private static int coefficient(int parityIndex, int dataIndex) {
        return GaloisField.inverse(parityIndex ^ dataIndex);
    }
}
