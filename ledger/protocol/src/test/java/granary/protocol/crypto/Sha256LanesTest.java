package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.state.Entry;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class Sha256LanesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void agreesWithTheJdkAtEveryLengthThatFits() {
        int[] lengths = IntStream.range(0, 400).filter(Sha256Lanes::fits).toArray();

        assertThat(lengths).hasSize(256).contains(57, 64, 82, Entry.MIN_BYTES, Entry.MAX_BYTES);
        for (int length : lengths) {
            assertAgrees(Sha256Lanes.LANES, length);
        }
    }

    /** So many that the later ones meet the compiled kernel. */
    @Test
    void agreesWithTheJdkAtEveryCount() {
        for (int round = 0; round < 5000; round++) {
            assertAgrees(round % 70, 55 + random.nextInt(128));
        }
    }

    /** A few inputs are too long or too short for the lanes, and inputs of one length come between the rounds. */
    @Test
    void agreesWithTheJdkWhenLengthsDiffer() {
        for (int round = 0; round < 3000; round++) {
            var starts = new int[1 + round % 70];
            for (int index = 1; index < starts.length; index++) {
                starts[index] =
                        starts[index - 1] + (random.nextInt(100) == 0 ? random.nextInt(400) : random.nextInt(55, 311));
            }
            int end = starts.length - 1;
            int first = Math.min(end, random.nextInt(3));
            var source = new byte[starts[end]];
            random.nextBytes(source);
            var expected = new byte[end * Hash.BYTES];
            var actual = new byte[expected.length];

            HashDomain.ENTRY.hashOneByOne(source, starts, first, end, expected);
            HashDomain.ENTRY.hashInLanes(source, starts, first, end, actual);

            assertThat(actual).isEqualTo(expected);
            assertAgrees(Sha256Lanes.LANES, 64);
        }
    }

    /** The inputs end where their array does, so reading past them would throw. */
    private void assertAgrees(int count, int length) {
        HashDomain domain = HashDomain.values()[random.nextInt(HashDomain.values().length)];
        int offset = random.nextInt(3);
        var source = new byte[offset + count * length];
        random.nextBytes(source);
        var expected = new byte[count * Hash.BYTES + 2];
        var actual = new byte[expected.length];

        domain.hashOneByOne(count, source, offset, length, expected, 1);
        domain.hashInLanes(count, source, offset, length, actual, 1);

        assertThat(actual).isEqualTo(expected);
    }
}
