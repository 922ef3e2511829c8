package granary.protocol.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class ReedSolomonTest {
    private static final ReedSolomon FULL = new ReedSolomon(20, 60);

    @ParameterizedTest
    @CsvFileSource(resources = "isal-vectors.csv", numLinesToSkip = 1)
    void piecesAreTheOnesThatIsaLMakes(int dataPieces, int totalPieces, int length, String expected)
            throws NoSuchAlgorithmException {
        var digest = MessageDigest.getInstance("SHA-256");

        Arrays.stream(new ReedSolomon(dataPieces, totalPieces).encode(data(length)))
                .forEach(digest::update);

        assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(expected);
    }

    @Property(tries = 300)
    void anyEnoughPiecesInAnyOrderRebuildTheData(
            @ForAll @IntRange(min = 1, max = 40) int dataPieces,
            @ForAll @IntRange(max = 60) int parityPieces,
            @ForAll @IntRange(max = 200_000) int length,
            @ForAll long seed) {
        var code = new ReedSolomon(dataPieces, dataPieces + parityPieces);
        byte[] data = data(length);
        byte[][] pieces = code.encode(data);

        assertThat(pieces).hasDimensions(dataPieces + parityPieces, code.pieceLength(length));
        assertThat(decode(code, pieces, choose(dataPieces, pieces.length, seed), length))
                .isEqualTo(data);
        int[] held = choose(dataPieces, pieces.length, seed);
        byte[][] given = IntStream.of(held).mapToObj(index -> pieces[index]).toArray(byte[][]::new);
        assertThat(Arrays.deepEquals(code.allPieces(held, given, length), pieces))
                .isTrue();
    }

    @Test
    void everyChoiceOfThreePiecesOfSevenRebuildsTheData() {
        var code = new ReedSolomon(3, 7);
        byte[] data = data(100);
        byte[][] pieces = code.encode(data);

        IntStream.range(0, 1 << 7).filter(mask -> Integer.bitCount(mask) == 3).forEach(mask -> {
            int[] indexes =
                    IntStream.range(0, 7).filter(i -> (mask >> i & 1) == 1).toArray();
            assertThat(decode(code, pieces, indexes, data.length)).isEqualTo(data);
        });
    }

    @Property(tries = 100)
    void reEncodingExposesOneWrongByteFromAnyTwentyPieces(
            @ForAll @IntRange(max = 59) int wrongPiece, @ForAll @IntRange(max = 49) int wrongByte, @ForAll long seed) {
        int length = 990;
        byte[][] dispersed = FULL.encode(data(length));
        dispersed[wrongPiece][wrongByte] ^= 1;

        byte[][] reEncoded = FULL.encode(decode(FULL, dispersed, choose(20, 60, seed), length));

        assertThat(Arrays.deepEquals(reEncoded, dispersed)).isFalse();
    }

    @Test
    void oneCodeServesManyThreads() {
        IntStream.range(0, 64).parallel().forEach(seed -> {
            byte[] data = data(100_000 + seed);
            assertThat(decode(FULL, FULL.encode(data), choose(20, 60, seed), data.length))
                    .isEqualTo(data);
        });
    }

    @Test
    void refusesPiecesThatAreTooFewRepeatedOutOfRangeOrOfTheWrongLength() {
        var code = new ReedSolomon(2, 4);

        assertThatIllegalArgumentException().isThrownBy(() -> code.decode(new int[] {0}, new byte[1][5], 10));
        assertThatIllegalArgumentException().isThrownBy(() -> code.decode(new int[] {3, 3}, new byte[2][5], 10));
        assertThatIllegalArgumentException().isThrownBy(() -> code.decode(new int[] {0, 4}, new byte[2][5], 10));
        assertThatIllegalArgumentException().isThrownBy(() -> code.decode(new int[] {0, 1}, new byte[2][6], 10));
    }

    @Test
    void refusesShapesThatTheFieldCannotHold() {
        assertThatIllegalArgumentException().isThrownBy(() -> new ReedSolomon(0, 4));
        assertThatIllegalArgumentException().isThrownBy(() -> new ReedSolomon(5, 4));
        assertThatIllegalArgumentException().isThrownBy(() -> new ReedSolomon(20, 257));
    }

    private static byte[] decode(ReedSolomon code, byte[][] pieces, int[] indexes, int length) {
        return code.decode(
                indexes, Arrays.stream(indexes).mapToObj(i -> pieces[i]).toArray(byte[][]::new), length);
    }

    private static int[] choose(int count, int total, long seed) {
        var indexes = new ArrayList<>(IntStream.range(0, total).boxed().toList());
        Collections.shuffle(indexes, new Random(seed));
        return indexes.stream().limit(count).mapToInt(Integer::intValue).toArray();
    }

    /** The same bytes as isal-vectors.c makes. */
    private static byte[] data(int length) {
        byte[] data = new byte[length];
        int state = length;
        for (int i = 0; i < length; i++) {
            state = state * 1664525 + 1013904223;
            data[i] = (byte) (state >>> 24);
        }
        return data;
    }
}
