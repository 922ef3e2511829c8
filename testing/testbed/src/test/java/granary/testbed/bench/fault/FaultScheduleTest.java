package granary.testbed.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.link.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FaultScheduleTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final BlockingQueue<String> done = new LinkedBlockingQueue<>();
    private final FaultedNode node = new FaultedNode(new Recorder());

    @Test
    void aNodeStaysDownUntilTheLastFaultLetsGo() {
        node.begin(NodeFault.KILL);
        node.begin(NodeFault.WIPE);
        node.end(NodeFault.KILL);
        assertThat(steps()).containsExactly("kill", "empty");

        node.end(NodeFault.WIPE);
        assertThat(steps()).containsExactly("start", "switches []");
    }

    @Test
    void aNodeThatIsDownCanBeReplacedAndThatSetsNoSwitch() {
        node.begin(NodeFault.KILL);
        node.begin(NodeFault.REPLACE);
        node.end(NodeFault.KILL);
        node.end(NodeFault.REPLACE);

        assertThat(steps()).containsExactly("kill", "replace", "start", "switches []");
    }

    @Test
    void aRestartedLiarLiesOn() {
        node.begin(new LieFault(Lie.DISPERSER_WITHHOLD));
        node.begin(NodeFault.ROLLBACK);
        node.begin(NodeFault.ISOLATE);
        node.end(NodeFault.ROLLBACK);
        node.end(new LieFault(Lie.DISPERSER_WITHHOLD));

        assertThat(steps())
                .containsExactly(
                        "switches [lie:disperser-withhold]",
                        "kill",
                        "restore",
                        "start",
                        "switches [isolate, lie:disperser-withhold]",
                        "switches [isolate]");
    }

    @Test
    void aPauseOutlastsARestartAndAShorterPause() {
        node.begin(NodeFault.PAUSE);
        node.begin(NodeFault.PAUSE);
        node.begin(NodeFault.KILL);
        node.end(NodeFault.KILL);
        node.begin(new LieFault(Lie.CORRUPT));
        node.end(NodeFault.PAUSE);
        assertThat(steps()).containsExactly("pause", "kill", "start", "pause");

        node.end(NodeFault.PAUSE);
        assertThat(steps()).containsExactly("resume", "switches [lie:corrupt]");
    }

    @Test
    void finishingEndsOpenFaultsAndDropsThoseToCome() throws InterruptedException {
        var open = new PlannedFault(20, NodeFault.KILL, new FaultTarget.Leader(), HOUR_MILLIS);
        var toCome = new PlannedFault(HOUR_MILLIS, NodeFault.PAUSE, new FaultTarget.Leader(), 1);
        var schedule = new FaultSchedule(RunClock.startingNow(), _ -> List.of(NodeId.ordering(2)), _ -> node, _ -> {});

        schedule.start(List.of(open, toCome));
        assertThat(done.take()).isEqualTo("kill");

        assertThat(schedule.finish()).singleElement().satisfies(fault -> {
            assertThat(fault.nodes()).containsExactly(NodeId.ordering(2));
            assertThat(fault.startMicros()).isBetween(20_000L, fault.endMicros());
        });
        assertThat(steps()).containsExactly("start", "switches []");
    }

    @Test
    void aLinkIsSlowedEvenWhileItsNodeIsDownAndIsNoSwitch() {
        node.begin(NodeFault.KILL);
        node.begin(new LinkFault.Delay(30));
        node.begin(new LinkFault.Delay(10));
        node.begin(new LinkFault.RateLimit(50));
        node.end(new LinkFault.Delay(30));
        node.end(NodeFault.KILL);

        assertThat(steps())
                .containsExactly(
                        "kill",
                        "50 ms, 200 Mbit/s",
                        "50 ms, 200 Mbit/s",
                        "50 ms, 50 Mbit/s",
                        "30 ms, 50 Mbit/s",
                        "start",
                        "switches []");
    }

    @Test
    void aLinkNeverRecoversBetweenTheStepsOfARamp() throws InterruptedException {
        var target = new FaultTarget.Range(TargetRole.STORAGE, 0, 0);
        var schedule = new FaultSchedule(RunClock.startingNow(), _ -> List.of(NodeId.storage(0)), _ -> node, _ -> {});

        schedule.start(IntStream.range(0, 20)
                .mapToObj(step -> new PlannedFault(
                        5L * step, new LinkFault.RateLimit(100 - step), target, step < 19 ? 5 : HOUR_MILLIS))
                .toList());

        for (int change = 0; change < 20 + 19; change++) {
            assertThat(done.take()).isNotEqualTo("20 ms, 200 Mbit/s");
        }
        schedule.finish();
        assertThat(steps()).containsExactly("20 ms, 200 Mbit/s");
    }

    private List<String> steps() {
        var steps = new ArrayList<String>();
        done.drainTo(steps);
        return steps;
    }

    private final class Recorder implements NodeControls {
        @Override
        public void kill() {
            done.add("kill");
        }

        @Override
        public void start() {
            done.add("start");
        }

        @Override
        public void pause() {
            done.add("pause");
        }

        @Override
        public void resume() {
            done.add("resume");
        }

        @Override
        public void emptyDisk() {
            done.add("empty");
        }

        @Override
        public void restoreOlderDisk() {
            done.add("restore");
        }

        @Override
        public void replace() {
            done.add("replace");
        }

        @Override
        public void setLink(List<FaultAction> open) {
            LinkConditions link = LinkFault.applied(open, LinkConditions.parse("40:200"));
            done.add(link.delayMicros() / 1000 + " ms, " + link.megabits() + " Mbit/s");
        }

        @Override
        public void setSwitches(SortedSet<String> switches) {
            done.add("switches " + switches);
        }
    }
}
