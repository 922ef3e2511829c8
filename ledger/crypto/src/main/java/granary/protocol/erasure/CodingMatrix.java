package granary.protocol.erasure;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.LongStream;

/**
 * A matrix over GF(2^8), prepared for multiplying whole pieces. It is thread-safe.
 *
 * <p>Read bit by bit, a row of coefficients is eight subsets of the inputs, and the output is {@code (sum7 * x +
 * sum6) * x + ... + sum0}, where each sum is the exclusive or of one subset. Every subset of every five inputs is
 * summed once and shared by all rows, so twenty inputs cost a row eight passes over four arrays. The passes are
 * plain loops over longs, which the JIT vectorises and which are tolerable even before it has run.
 */
final class CodingMatrix {
    private static final int INPUTS_PER_GROUP = 5;
    private static final int GROUPS_PER_PASS = 4;

    /** Pieces are worked through in slices, so that the sums (half a megabyte) stay in the processor's cache. */
    private static final int MAX_SLICE_WORDS = 512;

    private static final long[] BITS_AS_BYTES = LongStream.range(0, GaloisField.SIZE)
            .map(element -> Long.expand(element, 0x0101010101010101L))
            .toArray();

    private final int inputCount;
    private final int groupCount;

    /** By row and group, a byte for each bit: the group's inputs whose coefficient in that row has that bit. */
    private final long[][] subsets;

    /** Sums that calls have finished with, which the matrices of one code share. Fresh ones would have to be cleared, and are not in the cache. */
    private final Deque<long[][][]> spareSums;

    CodingMatrix(int[][] rows, int inputCount, Deque<long[][][]> spareSums) {
        this.spareSums = spareSums;
        this.inputCount = inputCount;
        this.groupCount = Math.max(GROUPS_PER_PASS, Math.ceilDiv(inputCount, INPUTS_PER_GROUP));
        this.subsets = new long[rows.length][groupCount];
        for (int row = 0; row < rows.length; row++) {
            for (int input = 0; input < inputCount; input++) {
                subsets[row][input / INPUTS_PER_GROUP] |= BITS_AS_BYTES[rows[row][input]] << (input % INPUTS_PER_GROUP);
            }
        }
    }

    /** Returns one new piece for each row. The inputs must be of equal length. */
    byte[][] times(byte[][] inputs) {
        int pieceBytes = inputs[0].length;
        byte[][] outputs = new byte[subsets.length][pieceBytes];
        if (pieceBytes == 0 || subsets.length == 0) {
            return outputs;
        }
        int pieceWords = Math.ceilDiv(pieceBytes, Long.BYTES);
        int words = Math.ceilDiv(pieceWords, Math.ceilDiv(pieceWords, MAX_SLICE_WORDS));
        long[][][] kept = spareSums.poll();
        long[][][] sums = kept == null || kept[0][0].length < words ? emptySums(words) : kept;
        long[] slice = new long[words];
        for (int offset = 0; offset < pieceBytes; offset += words * Long.BYTES) {
            sumAllSubsets(inputs, offset, sums, words);
            for (int row = 0; row < subsets.length; row++) {
                evaluate(subsets[row], sums, slice);
                store(slice, outputs[row], offset);
            }
        }
        spareSums.push(sums);
        return outputs;
    }

    private long[][][] emptySums(int words) {
        long[][][] sums = new long[groupCount][][];
        for (int group = 0; group < groupCount; group++) {
            int members = Math.clamp(inputCount - group * (long) INPUTS_PER_GROUP, 0, INPUTS_PER_GROUP);
            sums[group] = new long[1 << members][words];
        }
        return sums;
    }

    private void sumAllSubsets(byte[][] inputs, int offset, long[][][] sums, int words) {
        for (int input = 0; input < inputCount; input++) {
            long[][] group = sums[input / INPUTS_PER_GROUP];
            int alone = 1 << (input % INPUTS_PER_GROUP);
            load(inputs[input], offset, group[alone], words);
            for (int earlier = 1; earlier < alone; earlier++) {
                add(group[alone], group[earlier], group[alone | earlier], words);
            }
        }
    }

    private void evaluate(long[] row, long[][][] sums, long[] slice) {
        Arrays.fill(slice, 0);
        for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
            timesXAndAdd(
                    slice,
                    sum(sums, row, 0, bit),
                    sum(sums, row, 1, bit),
                    sum(sums, row, 2, bit),
                    sum(sums, row, 3, bit));
            for (int group = GROUPS_PER_PASS; group < groupCount; group++) {
                add(slice, sum(sums, row, group, bit), slice, slice.length);
            }
        }
    }

    private static long[] sum(long[][][] sums, long[] row, int group, int bit) {
        return sums[group][(int) (row[group] >>> (bit * Byte.SIZE)) & 0xff];
    }

    private static void timesXAndAdd(long[] slice, long[] first, long[] second, long[] third, long[] fourth) {
        for (int i = 0; i < slice.length; i++) {
            slice[i] = GaloisField.timesX(slice[i]) ^ first[i] ^ second[i] ^ third[i] ^ fourth[i];
        }
    }

    private static void add(long[] left, long[] right, long[] sum, int words) {
        for (int i = 0; i < words; i++) {
            sum[i] = left[i] ^ right[i];
        }
    }

    private static void store(long[] slice, byte[] piece, int offset) {
        int bytes = Math.min(piece.length - offset, slice.length * Long.BYTES);
        int words = bytes / Long.BYTES;
        wordsOf(piece, offset, bytes).put(slice, 0, words);
        for (int i = words * Long.BYTES; i < bytes; i++) {
            piece[offset + i] = (byte) (slice[words] >>> (i % Long.BYTES * Byte.SIZE));
        }
    }

    /** Past the piece's end the slice keeps old bytes. They never mix with their neighbours, and are never handed out. */
    private static void load(byte[] piece, int offset, long[] slice, int sliceWords) {
        int bytes = Math.min(piece.length - offset, sliceWords * Long.BYTES);
        int words = bytes / Long.BYTES;
        wordsOf(piece, offset, bytes).get(slice, 0, words);
        for (int i = bytes - 1; i >= words * Long.BYTES; i--) {
            slice[words] = (slice[words] << Byte.SIZE) | Byte.toUnsignedLong(piece[offset + i]);
        }
    }

    private static LongBuffer wordsOf(byte[] piece, int offset, int bytes) {
        return ByteBuffer.wrap(piece, offset, bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
    }
}
