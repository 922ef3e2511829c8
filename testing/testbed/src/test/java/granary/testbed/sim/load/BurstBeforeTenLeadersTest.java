package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultFile;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays the attack of {@link HeavyMemberTest}, except that each of the ten leaders in a row lets its whole deadline pass. */
@Cores(4)
class BurstBeforeTenLeadersTest {
    private static final Path ATTACK = Path.of("../..", "scripts", "faults", "one-machine-ten-in-a-row.csv");
    private static final int HEAVY_MEMBER = 7;
    private static final int NINE_TENTHS_PER_SECOND = 1260;

    /** The bound with ten faulty leaders in a row, and the time that is allowed for execution. */
    private static final double BOUND_MILLIS = 3700 + 520;

    /** The wait depends much on timing, so several seeds are tried. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4})
    @Execution(ExecutionMode.CONCURRENT)
    @Slow(seconds = 150)
    void honestMembersWaitNoLongerThanTheBound(long seed) {
        var run = new LoadRun(LoadPlan.of(new Hardware(40, 500, 3, 1000, new Hardware.Sharing.Nothing()), 15_000, 6)
                .withSeed(seed)
                .withWeight(8)
                .withDrainSeconds(10)
                .withFaults(FaultFile.read(ATTACK, NetworkSize.FULL::of)));
        run.setRate(HEAVY_MEMBER, NINE_TENTHS_PER_SECOND);

        assertThat(run.run().waits().maxMillis())
                .as("the longest wait of an honest member, in ms, with seed %d", seed)
                .isLessThanOrEqualTo(BOUND_MILLIS);
    }
}
