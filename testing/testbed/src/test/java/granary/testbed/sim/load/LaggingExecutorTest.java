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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The load takes most of one executor's link, so it has no room to receive a batch twice (B2712), or a block many times (B2750). */
class LaggingExecutorTest {
    /** On the first link the executor needs the pause. On the second its own requests take seconds to be answered. */
    @ParameterizedTest
    @CsvSource({"40000, 240, 0, 3, 20", "4500, 32, 40, 8, 30"})
    void aPausedExecutorCatchesUpOnABusyLinkAndNobodyIsLate(
            int rate, int megabits, int roundTripMillis, int pausedSeconds, int seconds) {
        assertCatchesUp(NetworkSize.SMALL, rate, megabits, roundTripMillis, pausedSeconds, seconds);
    }

    /** More holders make each certificate larger, so that copies of blocks can fill the link. */
    @Test
    void aPausedExecutorCatchesUpOnALinkThatCopiesOfBlocksWouldFill() {
        assertCatchesUp(new NetworkSize(4, 16, 4), 1500, 12, 40, 5, 24);
    }

    private static void assertCatchesUp(
            NetworkSize size, int rate, int megabits, int roundTripMillis, int pausedSeconds, int seconds) {
        var first = new FaultTarget.Range(TargetRole.EXECUTION, 0, 0);
        var run = new LoadRun(LoadPlan.of(Hardware.links(roundTripMillis, 10_000), rate, seconds)
                .withSize(size)
                .withWeight(16)
                .withFaults(List.of(
                        new PlannedFault(0, new LinkFault.RateLimit(megabits), first, 60_000),
                        new PlannedFault(0, NodeFault.PAUSE, first, pausedSeconds * 1000L))));
        var lagBlocks = new AtomicLong(Long.MAX_VALUE);
        run.at(seconds * 1000L - 100, () -> lagBlocks.set(heightOf(run, 1) - heightOf(run, 0)));

        LoadReport report = run.run();

        assertThat(lagBlocks).as("the lag in blocks").hasValueLessThan(3);
        assertThat(report.late().perMillion()).isZero();
    }

    private static long heightOf(LoadRun run, int executor) {
        return run.world().node(NodeId.execution(executor)).height();
    }
}
