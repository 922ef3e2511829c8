package granary.testbed.sim.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.KnownBug;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

/** Seeds that show open bugs. A change to any machine changes what a seed does, so one that passes proves no fix. */
@Slow
class FailingSeedsTest {
    @Test
    @KnownBug(value = "B2443", failsWith = "it is repairing chain 2")
    void aNewExecutorFinishesRepairingItsChain() {
        demandThatItPasses(111_447);
    }

    @Test
    @KnownBug(value = "B2444", failsWith = "blames honest ordering:4 for broken-chain")
    void noHonestOrdererIsBlamedAsAnEpochBegins() {
        demandThatItPasses(111_461);
    }

    private static void demandThatItPasses(long first) {
        SeedSweep.Summary summary =
                SeedSweep.of(first, 1, 1, seed -> new ChaosRun(seed, SizeDistribution.MIXED).run(), _ -> {});

        assertThat(summary.failures()).map(RunReport::describe).isEmpty();
    }
}
