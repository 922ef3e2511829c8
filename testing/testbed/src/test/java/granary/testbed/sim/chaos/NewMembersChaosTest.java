package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

/** Members are admitted, rekeyed and removed, and observers named, during storms of faults. */
@Slow(seconds = 80)
class NewMembersChaosTest {
    @Test
    void noCheckerObjects() {
        long first = ChaosRun.FIRST_SEED_WITH_NEW_MEMBERS;
        SeedSweep.Summary summary =
                SeedSweep.of(0, 12, 2, run -> new ChaosRun(first + 2 * run, SizeDistribution.SMALL).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
        assertThat(summary.fired())
                .containsKeys(
                        "member-key-named", "observer-named", "later-member:settled", "later-member:refused:wrong-key");
    }
}
