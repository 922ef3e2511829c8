package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.cost.Hardware;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many shared dispersers the members use, and that a late ledger does not drive them away. */
class SharedLanesTest {
    private static final NetworkSize SIZE = new NetworkSize(4, 18, 4);

    @Test
    void aLightLoadGoesInOneLaneAndAHeavierOneSpreads() {
        assertThat(lanesInUseAt(1000)).isEqualTo(1);
        assertThat(lanesInUseAt(14_000)).isEqualTo(6);
    }

    @Test
    void aStallOfOrderingMakesNobodyCopy() {
        var pause = new PlannedFault(1000, NodeFault.PAUSE, new FaultTarget.Range(TargetRole.ORDERING, 0, 1), 1500);

        LoadReport report = new LoadRun(plan(2000, 5).withFaults(List.of(pause))).run();

        assertThat(report.saved()).isEqualTo(report.offered());
        assertThat(report.waits().maxMillis()).isGreaterThan(1500);
        assertThat(report.counters()).doesNotContainKey("client.in_own_lane");
    }

    private static long lanesInUseAt(int rate) {
        var run = new LoadRun(plan(rate, 6));
        List<NodeId> dispersers = run.world().genesis().dispersers();
        var cut = new long[dispersers.size()];
        for (int index = 0; index < cut.length; index++) {
            int lane = index;
            SimNode node = run.world().node(dispersers.get(lane));
            run.at(5000, () -> cut[lane] -= node.monitor().metric("batches_cut"));
            run.at(5900, () -> cut[lane] += node.monitor().metric("batches_cut"));
        }
        LoadReport report = run.run();
        assertThat(report.saved()).isEqualTo(report.offered());
        return IntStream.range(0, cut.length).filter(lane -> cut[lane] > 0).count();
    }

    private static LoadPlan plan(int rate, int seconds) {
        return LoadPlan.of(Hardware.ONE_MACHINE, rate, seconds).withSize(SIZE).withWeight(LoadPlan.MAX_WEIGHT);
    }
}
