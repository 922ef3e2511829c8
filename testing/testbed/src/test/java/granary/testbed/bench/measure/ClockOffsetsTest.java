package granary.testbed.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockOffsetsTest {
    private static final NodeId NODE = new NodeId(Layer.STORAGE, 0);
    private static final long NODE_AHEAD_MICROS = 123_456_789;

    @ParameterizedTest
    @CsvSource({"0, 100, 100", "30000, 100, 39900", "-30000, 39900, 100"})
    void theBoundCoversTheTrueSkewHoweverUnevenThePaths(long skewMicros, long thereMicros, long backMicros) {
        var one = new ClockOffsets();
        var other = new ClockOffsets();
        ask(one, 1_000_000, 0, thereMicros, backMicros);
        ask(one, 2_000_000, 0, 900_000, 900_000);
        ask(other, 3_000_000, skewMicros, backMicros, thereMicros);

        long bound = ClockOffsets.skewMicros(one.all(), other.all()).orElseThrow();

        assertThat(bound).isBetween(Math.abs(skewMicros), Math.abs(skewMicros) + 2 * (thereMicros + backMicros) + 2000);
    }

    @Test
    void twoLivesOfANodeShareNoClock() {
        var one = new ClockOffsets();
        var other = new ClockOffsets();
        one.observe(NODE, 1, 0, 5, 10);
        other.observe(NODE, 2, 0, 5, 10);
        assertThat(ClockOffsets.skewMicros(one.all(), other.all())).isEmpty();
    }

    private static void ask(
            ClockOffsets machine, long trueMicros, long aheadMicros, long thereMicros, long backMicros) {
        long askedMicros = trueMicros + aheadMicros;
        machine.observe(
                NODE,
                1,
                askedMicros,
                trueMicros + thereMicros + NODE_AHEAD_MICROS,
                askedMicros + thereMicros + backMicros);
    }
}
