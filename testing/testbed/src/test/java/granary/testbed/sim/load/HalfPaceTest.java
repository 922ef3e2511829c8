package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.sim.cost.Hardware;
import granary.testkit.Slow;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** On a crowded machine, batches and blocks come in every second tick. */
class HalfPaceTest {
    private static final LoadPlan BURST =
            LoadPlan.of(Hardware.ONE_MACHINE, 30_000, 3).withWeight(LoadPlan.MAX_WEIGHT);

    @Test
    @Slow(seconds = 20)
    void thirtyTicksMakeFifteenBlocks() {
        var crowded = new LoadRun(BURST);
        crowded.world().nodes().forEach(node -> node.setCrowded(true));
        // This member's disperser fills a batch between two cuts.
        crowded.setRate(0, 4000);

        LoadReport atHalfPace = crowded.run();

        long sealsOfEachMember = atHalfPace.counters().get("client.seals_verified") / LoadRun.MEMBERS;
        assertThat(sealsOfEachMember).isBetween(15L, 17L);
        assertThat(atHalfPace.waits().p90Millis()).isLessThan(350);
        assertThat(atHalfPace.waits().maxMillis()).isLessThan(500);
        assertSmooth(atHalfPace);
    }

    @Test
    @Slow(seconds = 20)
    void nodesNeedNotAgreeOnThePace() {
        var run = new LoadRun(BURST);
        var random = new Random(1);
        for (int millis = 0; millis < 3000; millis += 330) {
            run.at(millis, () -> run.world().nodes().forEach(node -> node.setCrowded(random.nextBoolean())));
        }

        assertSmooth(run.run());
    }

    private static void assertSmooth(LoadReport report) {
        assertThat(report.saved()).isEqualTo(report.offered());
        assertThat(report.counters().getOrDefault("views.timed_out", 0L)).isZero();
        assertThat(report.counters().getOrDefault("batches_ordered.fallback", 0L))
                .isZero();
    }
}
