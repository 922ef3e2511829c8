package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Cores;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

@Cores(2)
@Slow(seconds = 60)
class AmendedChaosTest {
    @Test
    void smallLedgersKeepEveryPromiseWhileTheirChartersChange() {
        long first = ChaosRun.FIRST_SEED_WITH_AMENDMENTS;
        SeedSweep.Summary summary =
                SeedSweep.of(0, 16, 2, run -> new ChaosRun(first + 2 * run, SizeDistribution.SMALL).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.fired()).containsKeys("amendment", "epoch", "leaver-deleted");
    }
}
