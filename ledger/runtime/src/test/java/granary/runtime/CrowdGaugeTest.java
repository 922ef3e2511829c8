package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrowdGaugeTest {
    private double load;
    private long wallMillis = 1_000_000;
    private final CrowdGauge gauge = new CrowdGauge(() -> load, () -> wallMillis);

    @Test
    void staysCrowdedUntilTheFullPaceWouldFitAgain() {
        assertThat(readings(0.8, 0.9, 0.7, 0.5, 0.7, 0.5, 0.5, 0.5, 0.8))
                .containsExactly(false, true, true, true, true, true, true, false, false);
    }

    @Test
    void machineThatDoesNotReportItsLoadIsNotCrowded() {
        assertThat(readings(-1, Double.NaN)).containsOnly(false);
    }

    @Test
    void oneCalmReadingAfterALongSilenceOrAClockThatWentBackIsEnough() {
        for (long jumpMillis : new long[] {60_000, -60_000}) {
            assertThat(readings(1.0)).containsExactly(true);
            wallMillis += jumpMillis;
            assertThat(readings(0.1)).containsExactly(false);
        }
    }

    private List<Boolean> readings(double... loads) {
        return Arrays.stream(loads)
                .mapToObj(next -> {
                    load = next;
                    wallMillis += 400;
                    return gauge.isCrowded();
                })
                .toList();
    }
}
