package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.bench.load.LoadShape;
import granary.testbed.bench.load.ZipfSampler;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On a crowded machine every step is slow, although the ledger could carry more. Slow links stand for that here. */
class LongRoundsTest {
    @Test
    @Slow(seconds = 40)
    void aBurstAddsNothingToAWaitOfOverOneAndAHalfSeconds() {
        var executors = new FaultTarget.Range(TargetRole.EXECUTION, 0, 3);
        var run = new LoadRun(LoadPlan.of(Hardware.links(120, 1000), 15_000, 9)
                .withSize(new NetworkSize(10, 18, 4))
                .withWeight(LoadPlan.MAX_WEIGHT)
                .withTraffic(ZipfSampler.Law.ZIPF, new LoadShape.Burst(2, 7, 40_000))
                .withFaults(List.of(new PlannedFault(0, new LinkFault.Delay(250), executors, 60_000))));
        run.world().processes().forEach(process -> process.setCrowded(true));

        LoadReport report = run.run();

        assertThat(report.saved()).isEqualTo(report.offered());
        assertThat(report.waits().maxMillis()).isLessThan(2000);
    }
}
