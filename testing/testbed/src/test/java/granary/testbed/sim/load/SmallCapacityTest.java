package granary.testbed.sim.load;

import static granary.testbed.sim.load.NoCliffTest.worstP99Millis;
import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** At a capacity of 1,000, each of 45 members sends 9 of its reserved 20 transfers a second (B2129). */
@Cores(2)
@Execution(ExecutionMode.CONCURRENT)
class SmallCapacityTest {
    private static final int CAPACITY = 1000;

    @Test
    @Slow
    void waitsKeepToTheBoundWhileADisperserIsDownAndAreShortAgainAfterwards() {
        var outage = new PlannedFault(0, NodeFault.KILL, new FaultTarget.Range(TargetRole.STORAGE, 1, 1), 80_000);

        LoadReport report = new LoadRun(plan(110).withFaults(List.of(outage)), CAPACITY).run();

        assertThat(worstP99Millis(report, 100, 110)).as("afterwards").isLessThan(400);
        assertThat(worstP99Millis(report, 0, 100)).as("meanwhile").isLessThan(1800);
    }

    @Test
    @Slow
    void nineDispersersDoNotUseUpTheSpare() {
        LoadReport report = new LoadRun(plan(60).withSize(new NetworkSize(4, 9, 4)), CAPACITY).run();

        assertThat(worstP99Millis(report, 0, 60)).isLessThan(400);
    }

    private static LoadPlan plan(int seconds) {
        return LoadPlan.of(Hardware.ONE_MACHINE, 400, seconds).withSize(NetworkSize.SMALL);
    }
}
