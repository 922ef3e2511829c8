package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** All 104 nodes and 45 members share the simulated processors of one machine, which carry about 50,000 transfers a second. */
@Cores(2)
@Execution(ExecutionMode.CONCURRENT)
class NoCliffTest {
    private static final int HIGHEST_RATE = 50_000;
    private static final int LIGHT_MEMBERS = 5;

    @Test
    @Slow(seconds = 70)
    void twiceTheHighestRateLeavesNineTenthsOfItSavedAndLightMembersUnderTwoSeconds() {
        var run = new LoadRun(plan(9000, 16));
        for (int member = LIGHT_MEMBERS; member < LoadRun.MEMBERS; member++) {
            int heavy = member;
            run.leaveOut(heavy);
            run.at(0, () -> run.setRate(heavy, 2 * HIGHEST_RATE / (LoadRun.MEMBERS - LIGHT_MEMBERS)));
        }
        var saved = new ArrayList<Long>();
        IntStream.of(6000, 16_000).forEach(millis -> run.at(millis, () -> saved.add(run.savedSoFar())));

        LoadReport ofLightMembers = run.run();

        assertThat((saved.getLast() - saved.getFirst()) / 10).isGreaterThan(HIGHEST_RATE * 9 / 10);
        assertThat(worstP99Millis(ofLightMembers, 0, 16)).isLessThan(2000);
    }

    @Test
    @Slow(seconds = 70)
    void membersStayOnTheShortcutThroughAPauseOfExecutionAndItsBacklog() {
        var pause = new PlannedFault(0, NodeFault.PAUSE, new FaultTarget.Range(TargetRole.EXECUTION, 0, 12), 1500);
        var run = new LoadRun(plan(30_000, 12).withFaults(List.of(pause)));

        LoadReport report = run.run();

        assertThat(inOwnLanes(run)).isZero();
        assertThat(worstP99Millis(report, 9, 12)).isLessThan(350);
        assertThat(report.dispersedOverTransactionBytes()).isLessThan(1.1);
    }

    /** B2411. */
    @Test
    @Slow
    void copiesDoNotWaitForALaneThatHasSlowedDown() {
        var run = new LoadRun(plan(9000, 4).withSeed(6));
        IntStream.range(LIGHT_MEMBERS, LoadRun.MEMBERS).forEach(heavy -> {
            run.leaveOut(heavy);
            run.at(0, () -> run.setRate(heavy, 2 * HIGHEST_RATE / (LoadRun.MEMBERS - LIGHT_MEMBERS)));
        });

        assertThat(worstP99Millis(run.run(), 0, 4)).isLessThan(2000);
    }

    private static LoadPlan plan(int rate, int seconds) {
        return LoadPlan.of(Hardware.ONE_MACHINE, rate, seconds)
                .withWeight(LoadPlan.MAX_WEIGHT)
                .withDrainSeconds(5);
    }

    static double worstP99Millis(LoadReport report, int fromSecond, int untilSecond) {
        return report.timeline().subList(fromSecond, untilSecond).stream()
                .mapToDouble(step -> step.latencies().p99Millis())
                .max()
                .orElseThrow();
    }

    private static long inOwnLanes(LoadRun run) {
        return IntStream.range(0, LoadRun.MEMBERS)
                .mapToLong(member -> run.clientOf(member).monitor().metric("client.in_own_lane"))
                .sum();
    }
}
