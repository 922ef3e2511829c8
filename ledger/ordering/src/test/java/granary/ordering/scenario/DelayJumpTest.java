package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.MemberId;
import granary.protocol.message.OrderingMessage.Echo;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A chain that stands still for as long as a seal is fresh makes reads fail. */
class DelayJumpTest {
    private static final long FRESH_MILLIS = 30_000;

    @ParameterizedTest(name = "{0} orderers, and every message takes {1} ms")
    @CsvSource({"13, 200", "13, 3500", "31, 1000", "31, 3900"})
    void blocksGoOnSoonAfterEveryLinkHasBecomeSlow(int orderers, int delayMillis) {
        var cluster = new Cluster(1, orderers);
        cluster.world.runFor(4000);

        cluster.world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : delayMillis);

        assertThat(longestGapBeforeThreeBlocks(cluster))
                .as("the longest time without a final block")
                .isLessThan(FRESH_MILLIS);
    }

    @Test
    void silentLiarsDoNotHideTheJumpNorKeepTheDeadlineLongAfterIt() {
        var cluster = new Cluster(1, 13);
        cluster.world.runFor(4000);
        cluster.orderers().subList(0, 4).forEach(SimNode::markFaulty);
        cluster.world
                .links()
                .drop(envelope ->
                        envelope.carries(Echo.class) && !envelope.from().isHonest());
        SimNetwork.Rule slow = cluster.world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : 1000);
        cluster.world.runFor(4000);
        assertThat(cluster.honest()).allMatch(node -> node.monitor().metric("view_deadline_millis") > 3000);

        slow.lift();
        cluster.world.runFor(3000);

        assertThat(cluster.honest()).allMatch(node -> node.monitor().metric("view_deadline_millis") == 150);
    }

    /** Four of seven are too few to end a view, but enough to end a round. */
    @Test
    void aViewThatCannotEndDrawsOneRoundOfEchoesInEachDeadline() {
        var cluster = new Cluster(1, 7);
        cluster.world.runFor(1000);
        List<SimNode> cutOff = cluster.orderers().subList(0, 3);
        cluster.world.links().drop(envelope -> cutOff.contains(envelope.from()) || cutOff.contains(envelope.to()));
        cluster.every(10, () -> cluster.offer(cluster.batches.next(new MemberId(0), 16)));

        cluster.world.runFor(1500);

        assertThat(cluster.orderers().getLast().monitor().metric("echo.requests"))
                .isBetween(6L, 6L * 1500 / 150);
    }

    private static long longestGapBeforeThreeBlocks(Cluster cluster) {
        long longestMillis = 0;
        for (int i = 0; i < 3; i++) {
            long fromMillis = cluster.world.elapsedMillis();
            int height = cluster.chain().size();
            cluster.world.runUntil(() -> cluster.chain().size() > height, 4 * FRESH_MILLIS);
            longestMillis = Math.max(longestMillis, cluster.world.elapsedMillis() - fromMillis);
        }
        return longestMillis;
    }
}
