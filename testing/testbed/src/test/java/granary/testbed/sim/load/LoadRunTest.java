package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoadRunTest {
    private static final LoadPlan PLAN = LoadPlan.of(Hardware.links(40, 200), 400, 3)
            .withSize(NetworkSize.SMALL)
            .withWeight(4);

    @Test
    void onePlanGivesOneReportEvenInParallel() {
        List<LoadReport> reports = Stream.of(PLAN, PLAN, PLAN.withSeed(2))
                .parallel()
                .map(plan -> new LoadRun(plan).run())
                .toList();

        LoadReport report = reports.getFirst();
        assertThat(report).isEqualTo(reports.get(1)).isNotEqualTo(reports.get(2));
        assertThat(report.saved()).isEqualTo(report.offered()).isBetween(1000L, 1400L);
        assertThat(report.waits().p50Millis()).isGreaterThan(4 * 40);
        assertThat(report.dispersedOverTransactionBytes()).isBetween(1.0, 1.5);
    }

    @Test
    void waitsRunFromTheDueTimeThroughAnOutageAndTheNodesStart() {
        LoadReport report =
                new LoadRun(planWith(NodeFault.KILL, new FaultTarget.Range(TargetRole.ORDERING, 0, 3), 2000)).run();

        assertThat(report.saved()).isEqualTo(report.offered());
        assertThat(report.worst().p99Millis()).isGreaterThan(2000 + 4500);
        assertThat(report.timeline().get(4).savedPerSecond()).isZero();
    }

    @Test
    void whatIsNeverSavedIsInfinitelySlow() {
        LoadPlan plan = planWith(NodeFault.PAUSE, new FaultTarget.Range(TargetRole.EXECUTION, 0, 3), 60_000);

        assertThat(new LoadRun(plan.withDrainSeconds(1)).run().worst().p99Millis())
                .isInfinite();
    }

    @Test
    void aDelayCountsUnlessItsTargetIsTheMemberItself() {
        var delay = new LinkFault.Delay(3000);
        LoadReport ofMembers = new LoadRun(planWith(delay, new FaultTarget.MemberRange(31, 44), 3000)).run();
        LoadReport ofNodes =
                new LoadRun(planWith(delay, new FaultTarget.Range(TargetRole.EXECUTION, 0, 3), 3000)).run();

        assertThat(ofMembers.worst().p99Millis()).isLessThan(3000);
        assertThat(ofMembers.offered()).isLessThan(ofNodes.offered());
        assertThat(ofNodes.worst().p99Millis()).isGreaterThan(3000);
    }

    private static LoadPlan planWith(FaultAction action, FaultTarget target, long durationMillis) {
        return PLAN.withFaults(List.of(new PlannedFault(1000, action, target, durationMillis)));
    }
}
