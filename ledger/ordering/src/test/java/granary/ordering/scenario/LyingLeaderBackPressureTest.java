package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What {@code docs/bounded-wait.md} says of back-pressure, beside one leader that ignores it in favour of one member. That
 * member keeps within its reservation. In the controls the leader is honest.
 */
@Slow
class LyingLeaderBackPressureTest {
    private static final Principal HEAVY = new MemberId(0);
    private static final Principal LIGHT = new MemberId(1);

    private final Cluster cluster = new Cluster(1, 4);
    private long executedHeight;
    private long executableWeight;

    @ParameterizedTest(name = "a leader lies: {0}")
    @ValueSource(booleans = {false, true})
    void whatIsOrderedAheadOfExecutionStaysUnderTheWindow(boolean leaderLies) {
        begin(leaderLies);

        cluster.world.runFor(30_000);

        assertThat(cluster.chain().stream().mapToLong(Block::weight).sum()).isLessThanOrEqualTo(32_768);
    }

    @ParameterizedTest(name = "a leader lies: {0}")
    @ValueSource(booleans = {false, true})
    void lightMemberIsServedInTurnWhenTheExecutorsCannotCarryWhatIsReserved(boolean leaderLies) {
        begin(leaderLies);
        cluster.every(100, () -> execute(800));
        cluster.world.runFor(30_000);

        var light = new ArrayList<SignedHeader>();
        for (int second = 0; second < 10; second++) {
            light.add(cluster.offer(cluster.batches.next(LIGHT, 16)));
            cluster.world.runFor(1000);
        }
        cluster.world.runFor(31_000);

        assertThat(light.stream().filter(cluster::isOrdered).count())
                .as("the light member's batches that were ordered before they expired")
                .isEqualTo(light.size());
    }

    private void begin(boolean leaderLies) {
        assertThat(cluster.world.genesis().capacity().reservations().getFirst()).isGreaterThan(10_000);
        cluster.stallExecutionAt(0);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(HEAVY, 1000)));
        if (leaderLies) {
            SimNode liar = cluster.orderer(3);
            liar.markFaulty();
            cluster.world.links().rewrite(envelope -> switch (envelope.message()) {
                case Progress _ when envelope.to() == liar -> new Progress(Long.MAX_VALUE);
                case Acknowledged(var acknowledgement, var _)
                when envelope.to() == liar
                        && acknowledgement
                                .batches()
                                .getFirst()
                                .header()
                                .disperser()
                                .equals(LIGHT) -> null;
                default -> envelope.message();
            });
        }
    }

    /** Lets the executors run this much more weight. */
    private void execute(int weight) {
        executableWeight += weight;
        while (executedHeight < cluster.chain().size()
                && cluster.chain().get((int) executedHeight).weight() <= executableWeight) {
            executableWeight -= cluster.chain().get((int) executedHeight++).weight();
        }
        cluster.stallExecutionAt(executedHeight);
    }
}
