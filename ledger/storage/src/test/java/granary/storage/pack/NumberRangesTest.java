package granary.storage.pack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutReader;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumberRangesTest {
    @Test
    void itAgreesWithABitSet() {
        var random = new Random(1);
        var bits = new BitSet();
        NumberRanges ranges = NumberRanges.EMPTY;
        for (int step = 0; step < 2000; step++) {
            int from = random.nextInt(40);
            int until = from + random.nextInt(8);
            boolean adds = random.nextBoolean();
            bits.set(from, until, adds);
            ranges = adds ? ranges.plus(NumberRanges.of(from, until)) : ranges.minus(NumberRanges.of(from, until));
            ranges = LayoutReader.decode(ranges.encode(), NumberRanges::read);

            int next = bits.nextSetBit(from);
            assertThat(ranges.size()).isEqualTo(bits.cardinality());
            assertThat(ranges.last()).isEqualTo(bits.length() - 1);
            assertThat(ranges.ceiling(from)).isEqualTo(next < 0 ? Long.MAX_VALUE : next);
            if (next >= 0) {
                assertThat(ranges.firstOfRun(next)).isEqualTo(bits.previousClearBit(next) + 1);
                assertThat(ranges.lastOfRun(next)).isEqualTo(bits.nextClearBit(next) - 1);
            }
        }
    }
}
