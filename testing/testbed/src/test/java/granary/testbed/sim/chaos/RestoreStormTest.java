package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Cores;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

@Cores(2)
@Slow(seconds = 30)
class RestoreStormTest {
    @Test
    void smallLedgersKeepEveryPromiseWhenBackupsFromARecoveryAreRestored() {
        long first = ChaosRun.FIRST_SEED_WITH_RESTORE_STORMS;
        SeedSweep.Summary summary = SeedSweep.of(
                0, 4, 2, run -> new ChaosRun(first + 7 * run + run % 2, SizeDistribution.SMALL).run(false), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.fired()).containsKeys("backup-from-a-recovery", "fork-below-the-base");
    }
}
