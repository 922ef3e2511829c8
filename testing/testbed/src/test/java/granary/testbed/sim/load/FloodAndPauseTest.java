package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultFile;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Replays an attack that the search found, in which a flood's backlog meets ten slow leaders and paused holders. */
class FloodAndPauseTest {
    private static final Path ATTACK = Path.of("../..", "scripts", "faults", "searched-flood-and-pause.csv");

    /** The bound with ten faulty leaders in a row, and the time that is allowed for execution. */
    private static final double BOUND_MILLIS = 3700 + 520;

    @Test
    @Slow(seconds = 110)
    void honestMembersWaitNoLongerThanTheBound() {
        var run = new LoadRun(LoadPlan.of(new Hardware(40, 500, 3, 1000, new Hardware.Sharing.Nothing()), 15_000, 6)
                .withSeed(41_410)
                .withWeight(8)
                .withDrainSeconds(8)
                .withFaults(FaultFile.read(ATTACK, NetworkSize.FULL::of)));

        assertThat(run.run().waits().maxMillis())
                .as("the longest wait of an honest member, in ms")
                .isLessThanOrEqualTo(BOUND_MILLIS);
    }
}
