package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class Sha256LanesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void agreesWithTheJdkAtEveryLengthThatFits() {
        int[] lengths = IntStream.range(0, 256).filter(Sha256Lanes::fits).toArray();

        assertThat(lengths).hasSize(128).contains(57, 64, 82, 168);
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

    /** The inputs end where their array does, so reading past them would throw. */
    private void assertAgrees(int count, int length) {
        Domain domain = Domain.values()[random.nextInt(Domain.values().length)];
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
