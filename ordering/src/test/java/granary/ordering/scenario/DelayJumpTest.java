package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.KnownBug;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chain that stands still for as long as a seal is fresh makes reads fail. */
class DelayJumpTest {
    private static final long FRESH_MILLIS = 30_000;

    @ParameterizedTest(name = "every message takes {0} ms")
    @ValueSource(ints = {200, 3500})
    @KnownBug(value = "B568", failsWith = "the longest time without a final block", controls = 1)
    void blocksGoOnSoonAfterEveryLinkHasBecomeSlow(int delayMillis) {
        var cluster = new Cluster(1, 13);
        cluster.world.runFor(4000);

        cluster.world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : delayMillis);

        assertThat(longestGapBeforeThreeBlocks(cluster))
                .as("the longest time without a final block")
                .isLessThan(FRESH_MILLIS);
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
