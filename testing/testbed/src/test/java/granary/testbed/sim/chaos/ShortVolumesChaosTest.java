package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Cores;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

@Cores(2)
@Slow(seconds = 30)
class ShortVolumesChaosTest {
    @Test
    void smallLedgersKeepEveryPromiseWhileTheirFilesFail() {
        long first = ChaosRun.FIRST_SEED_WITH_SHORT_VOLUMES;
        SeedSweep.Summary summary =
                SeedSweep.of(0, 10, 2, run -> new ChaosRun(first + 5 * run, SizeDistribution.SMALL).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.fired()).containsKeys("rotten-file", "deleted-files", "power-cut-while-writing-a-file");
    }
}
