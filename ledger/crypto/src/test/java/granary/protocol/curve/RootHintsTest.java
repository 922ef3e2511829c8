package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.SignatureScheme;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RootHintsTest {
    private final Random random = new Random(3);
    private final RootHints table = new RootHints();
    private final PointDecoder decoder = new PointDecoder();

    @Test
    void noHintChangesWhatAnEncodingDecodesTo() {
        int onCurve = 0;
        for (int round = 0; round < 100; round++) {
            var encodings = new byte[LANES][];
            Arrays.fill(encodings, Curve.BASE);
            int lane = random.nextInt(LANES);
            encodings[lane] = new byte[32];
            random.nextBytes(encodings[lane]);
            var expected = new Points();
            boolean verdict = decoder.decode(expected, encodings);
            onCurve += verdict ? 1 : 0;
            for (double[] hint : hintsFor(expected.x)) {
                hintAtTheBase();
                table.save(encodings[lane], hint, lane);
                var found = new Points();

                assertThat(table.has(encodings[lane])).isTrue();
                assertThat(decoder.decodeFromHints(found, encodings, table)).isEqualTo(verdict);
                assertThat(!verdict || (areEqual(found.x, expected.x) && areEqual(found.t, expected.t)))
                        .isTrue();
            }
        }
        assertThat(onCurve).isBetween(30, 70);
    }

    @Test
    void aPointOffTheCurveIsNoticedWhereverItWaitsToBeDecoded() {
        var offCurve = new byte[32];
        offCurve[0] = 2;
        var terms = new SumTerms(4 * LANES);
        for (int count : List.of(LANES + 1, 2 * LANES + 1)) {
            for (int spoilt = -1; spoilt < count; spoilt++) {
                for (int kind = 0; kind < 5; kind++) {
                    terms.clear();
                    for (int term = 0; term < count; term++) {
                        byte[] encoding = term == spoilt ? offCurve : Curve.BASE;
                        if (kind == 0) {
                            terms.add(encoding, Weight.of(1, 0));
                        } else if (kind == 3) {
                            terms.addHinted(encoding, table, Weight.of(1, 0));
                        } else {
                            terms.addKey(
                                    encoding,
                                    kind == 1 ? RootHints.ofKeys() : kind == 2 ? null : table,
                                    Weight.of(1, 0));
                        }
                    }
                    assertThat(terms.finish()).isEqualTo(spoilt < 0);
                }
            }
        }
    }

    @Test
    void aHintThatWasWrittenGivesAnotherTableTheSameNumber() {
        var hints = new LayoutWriter();
        var numbers = new LinkedHashMap<Bytes, double[]>();
        for (int i = 0; i < 200; i++) {
            var encoding = new byte[64];
            random.nextBytes(encoding);
            double[] x = VectorLane.constant(i < 40 ? BigInteger.valueOf(i - 20) : new BigInteger(255, random));
            RootHints.write(hints, encoding, x, i % LANES);
            numbers.put(Bytes.wrap(encoding), x);
        }

        table.addAll(hints.toArray());

        assertThat(hints.length()).isEqualTo(200 * SignatureScheme.HINT_BYTES);
        numbers.forEach((encoding, x) -> {
            double[] loaded = Field.zero();
            IntStream.range(0, LANES).forEach(lane -> table.load(encoding.array(), loaded, lane));
            assertThat(table.has(encoding.array()) && areEqual(loaded, x)).isTrue();
        });
    }

    /** Returns the root times each fourth root of one, and two numbers that are no root. */
    private List<double[]> hintsFor(double[] root) {
        var hints = new ArrayList<>(List.of(Field.zero(), VectorLane.constant(new BigInteger(255, random)), root));
        while (hints.size() < 6) {
            double[] turned = Field.zero();
            Field.multiply(turned, hints.getLast(), Curve.ROOT_OF_MINUS_ONE);
            hints.add(turned);
        }
        return hints;
    }

    private void hintAtTheBase() {
        var encodings = new byte[LANES][];
        Arrays.fill(encodings, Curve.BASE);
        var base = new Points();
        assertThat(decoder.decode(base, encodings)).isTrue();
        table.save(Curve.BASE, base.x, 0);
    }

    private static boolean areEqual(double[] a, double[] b) {
        double[] difference = Field.zero();
        Field.addAndSubtract(Field.zero(), difference, a, b);
        return IntStream.range(0, LANES).allMatch(lane -> VectorLane.isZero(difference, lane));
    }
}
