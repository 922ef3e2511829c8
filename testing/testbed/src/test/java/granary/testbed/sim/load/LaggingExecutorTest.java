package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The load takes most of one executor's link, so it has no room to receive a batch twice (B2712). */
class LaggingExecutorTest {
    private static final int SECONDS = 20;

    @Test
    void aPausedExecutorCatchesUpOnABusyLinkAndNobodyIsLate() {
        var first = new FaultTarget.Range(TargetRole.EXECUTION, 0, 0);
        var run = new LoadRun(LoadPlan.of(Hardware.links(0, 10_000), 40_000, SECONDS)
                .withSize(NetworkSize.SMALL)
                .withWeight(16)
                .withFaults(List.of(
                        new PlannedFault(0, new LinkFault.RateLimit(240), first, 60_000),
                        new PlannedFault(0, NodeFault.PAUSE, first, 3000))));
        var lagBlocks = new AtomicLong(Long.MAX_VALUE);
        run.at(SECONDS * 1000 - 100, () -> lagBlocks.set(heightOf(run, 1) - heightOf(run, 0)));

        LoadReport report = run.run();

        assertThat(lagBlocks).hasValueLessThan(3);
        assertThat(report.late().perMillion()).isZero();
    }

    private static long heightOf(LoadRun run, int executor) {
        return run.world().node(NodeId.execution(executor)).height();
    }
}
