package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.bench.load.LoadShape;
import granary.testbed.bench.load.ZipfSampler;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The hardest moment of the drill, on 4/4/4. */
class LostSiteTest {
    @Test
    void nobodyIsLateWhenASiteFallsSilentInABurst() {
        List<PlannedFault> site = Stream.of(TargetRole.ORDERING, TargetRole.STORAGE, TargetRole.EXECUTION)
                .map(role -> new PlannedFault(3000, NodeFault.PAUSE, new FaultTarget.Range(role, 0, 0), 60_000))
                .toList();

        LoadReport report = new LoadRun(
                        LoadPlan.of(new Hardware(40, 1000, 4, 0, new Hardware.Sharing.Nothing()), 15_000, 7)
                                .withSize(NetworkSize.SMALL)
                                .withWeight(8)
                                .withTraffic(ZipfSampler.Law.ZIPF, new LoadShape.Burst(1, 5, 40_000))
                                .withFaults(site))
                .run();

        assertThat(report.offered()).isBetween(225_000L, 235_000L).isEqualTo(report.saved());
        assertThat(report.late().perMillion()).isZero();
    }

    @Test
    void aMemberBeyondItsReservationStaysOnTheShortcutWhileItsDisperserIsDown() {
        var kill = new PlannedFault(0, NodeFault.KILL, new FaultTarget.Range(TargetRole.STORAGE, 0, 0), 60_000);
        var run = new LoadRun(LoadPlan.of(Hardware.links(40, 1000), 5000, 5)
                .withSize(NetworkSize.SMALL)
                .withWeight(LoadPlan.MAX_WEIGHT)
                .withFaults(List.of(kill)));
        run.at(1000, () -> run.setRate(0, 5000));

        LoadReport report = run.run();

        assertThat(report.saved()).isEqualTo(report.offered());
        assertThat(run.clientOf(0).monitor().metric("client.in_own_lane")).isZero();
    }
}
