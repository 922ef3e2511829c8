package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On a crowded machine a late ledger moves nobody to an own lane, but a failed disperser still does. */
class CrowdedClientsTest {
    @Test
    void aStallOfOrderingMakesNobodyCopy() {
        LoadReport report = crowdedRunWithPaused(new FaultTarget.Range(TargetRole.ORDERING, 0, 1), 1500);

        assertThat(report.waits().maxMillis()).isGreaterThan(1500);
        assertThat(report.counters()).doesNotContainKey("client.in_own_lane");
    }

    @Test
    void aSilentDisperserCostsThreeDeadlines() {
        LoadReport report = crowdedRunWithPaused(new FaultTarget.Range(TargetRole.STORAGE, 0, 0), 60_000);

        assertThat(report.waits().maxMillis()).isBetween(2100.0, 3000.0);
    }

    private static LoadReport crowdedRunWithPaused(FaultTarget paused, long millis) {
        var run = new LoadRun(LoadPlan.of(Hardware.ONE_MACHINE, 2000, 5)
                .withSize(NetworkSize.SMALL)
                .withWeight(8)
                .withFaults(List.of(new PlannedFault(1000, NodeFault.PAUSE, paused, millis))));
        run.world().processes().forEach(process -> process.setCrowded(true));

        LoadReport report = run.run();

        assertThat(report.saved()).isEqualTo(report.offered());
        return report;
    }
}
