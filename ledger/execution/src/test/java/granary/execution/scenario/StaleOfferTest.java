package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

/** A wiped executor asks for offers while the honest executors' answers are late, once, by two and a half seconds. */
@Slow(seconds = 70)
class StaleOfferTest {
    private static final long HISTORY_MILLIS = 15 * 60_000;

    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final SimNode liar = layer.executor(0);
    private final SimNode learner = layer.executor(3);

    @Test
    void learnerThatGetsNoOfferAtFirstIsSoonReady() {
        liar.crash();

        assertThat(millisUntilReady()).isLessThan(20_000);
    }

    @Test
    void learnerThatIsOfferedAnAncientSnapshotAtFirstIsSoonReady() {
        layer.setLoad(1);
        world.runFor(60_000);
        // It stays at this height, and serves it truthfully.
        liar.markFaulty();
        world.links()
                .drop(envelope -> envelope.to().equals(liar) && envelope.from().isIn(Layer.ORDERING));

        assertThat(millisUntilReady()).isLessThan(20_000);
    }

    private long millisUntilReady() {
        layer.setLoad(1);
        world.runFor(HISTORY_MILLIS);
        SimNetwork.Rule late = world.links()
                .hold(envelope ->
                        envelope.carries(Chunk.class) && !envelope.from().equals(liar));
        long wipedMillis = world.elapsedMillis();
        learner.wipe();
        world.runFor(2500);
        late.lift();

        world.allowWaitsOf(HISTORY_MILLIS);
        world.runUntil(learner::isReady);
        return world.elapsedMillis() - wipedMillis;
    }
}
