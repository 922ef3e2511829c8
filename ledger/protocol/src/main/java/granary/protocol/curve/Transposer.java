package granary.protocol.curve;

import java.util.stream.LongStream;
import static granary.protocol.curve.Field.LANES;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Fetches one row of a table for each vector lane, and turns the rows into columns by interleaving whole vectors. Moving the
 * words one at a time took half as long as the addition that needs them.
 */
final class Transposer {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int HALF = Addends.ROW_WORDS * LANES / 2;

    /** Two vectors of selectors: lane 0 of the first source, lane 0 of the second, lane 1 of the first, and so on. */
    private static final long[] ALTERNATING = LongStream.range(0, 2L * LANES).map(i -> i / 2 + i % 2 * LANES).toArray();

    private final long[][] buffers = new long[2][2 * HALF];

    /** Returns word 0 of every chosen row, then word 1 of every row, and so on. The next call overwrites the array. */
    long[] gather(long[] table, int[] rows) {
        for (int lane = 0; lane < LANES / 2; lane++) {
            interleave(table, rows[lane] * Addends.ROW_WORDS, rows[lane + LANES / 2] * Addends.ROW_WORDS, buffers[0], 2 * lane * Addends.ROW_WORDS);
        }
        int latest = 0;
        for (int joined = 2; joined < LANES; joined *= 2, latest ^= 1) {
            for (int at = 0; at < HALF; at += Addends.ROW_WORDS) {
                interleave(buffers[latest], at, HALF + at, buffers[latest ^ 1], 2 * at);
            }
        }
        return buffers[latest];
    }

    /** Takes a row's length of words from each of two places in turn. */
    private static void interleave(long[] source, int first, int second, long[] target, int start) {
        LongVector low = LongVector.fromArray(SPECIES, ALTERNATING, 0);
        LongVector high = LongVector.fromArray(SPECIES, ALTERNATING, LANES);
        for (int at = 0; at < Addends.ROW_WORDS; at += LANES) {
            LongVector a = LongVector.fromArray(SPECIES, source, first + at);
            LongVector b = LongVector.fromArray(SPECIES, source, second + at);
            low.selectFrom(a, b).intoArray(target, start + 2 * at);
            high.selectFrom(a, b).intoArray(target, start + 2 * at + LANES);
        }
    }
}
