package granary.runtime.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallMeterTest {
    private final MetricsRegistry metrics = new MetricsRegistry();
    private final StallMeter meter = new StallMeter(metrics, 0);
    private long nowMillis;

    @Test
    void aStutteringLoopShowsUntilItHasRunSmoothlyForAWindow() {
        fire(25, 400);
        assertThat(metrics.gauges()).containsEntry(StallMeter.METRIC, 75L);

        fire(80, 125);
        assertThat(metrics.gauges()).containsEntry(StallMeter.METRIC, 0L);
    }

    private void fire(int times, long gapMillis) {
        for (int i = 0; i < times; i++) {
            nowMillis += gapMillis;
            meter.onTimer(nowMillis);
        }
    }
}
