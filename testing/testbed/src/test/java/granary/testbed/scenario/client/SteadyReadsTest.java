package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.peer.ExecutorSelector;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.register.LeafRange;
import granary.testbed.sim.NetworkSize;
import org.junit.jupiter.api.Test;

/** A gateway reads the payers of two bulks again and again, while it serves plain reads at a steady rate. */
class SteadyReadsTest {
    private static final int PAYERS = 77;
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final int STEP_MILLIS = 50;
    private static final int COUNTED_FROM_MILLIS = 20_000;

    private Stage stage = new Stage(NetworkSize.SMALL);
    private long linkFreeMillis;
    private int asked;
    private int answered;

    @Test
    void steadyRepliesDoNotMakeAFarLinkPassForAFullOne() {
        stage.world.links().delay(_ -> 3500);

        assertThat(percentAnswered()).as("percent of reads answered").isGreaterThanOrEqualTo(80);
    }

    /** The link carries 45 replies a second, and the reads need 35. */
    @Test
    void aNarrowLinkIsNotSwamped() {
        stage.world.links().delay(envelope -> envelope.carries(Found.class) ? queueForMillis(22) : 0);

        assertThat(percentAnswered()).as("percent of reads answered").isEqualTo(100);
    }

    @Test
    void norIsItSwampedByThirteenExecutors() {
        stage = new Stage(NetworkSize.FULL);
        stage.world.links().delay(envelope -> envelope.carries(Found.class) ? queueForMillis(22) : 0);

        assertThat(percentAnswered()).as("percent of reads answered").isGreaterThanOrEqualTo(80);
    }

    @Test
    void norWhileAThirdOfThemAreSilent() {
        stage = new Stage(NetworkSize.FULL);
        ExecutorSelector.order(stage.genesis, 0).subList(0, 4).forEach(silent -> stage.executorLags(silent, 3_600_000));
        stage.world.links().delay(envelope -> envelope.carries(Found.class) ? queueForMillis(22) : 0);

        assertThat(percentAnswered()).as("percent of reads answered").isGreaterThanOrEqualTo(80);
    }

    private long queueForMillis(long millis) {
        linkFreeMillis = Math.max(linkFreeMillis, stage.world.elapsedMillis()) + millis;
        return linkFreeMillis - stage.world.elapsedMillis();
    }

    private int percentAnswered() {
        for (int millis = 0; millis < 90_000; millis += STEP_MILLIS) {
            int phaseMillis = millis % (TIMEOUT_MILLIS + 300);
            int reads = phaseMillis == 0 || phaseMillis == 3000 ? PAYERS + 1 : 1;
            for (int i = 0; i < reads; i++) {
                read(millis >= COUNTED_FROM_MILLIS ? 1 : 0);
            }
            stage.world.runFor(STEP_MILLIS);
        }
        stage.world.runFor(TIMEOUT_MILLIS);
        return 100 * answered / asked;
    }

    private void read(int weight) {
        asked += weight;
        stage.client.run(() -> stage.client
                .machine()
                .read(LeafRange.of(1), TIMEOUT_MILLIS, answer -> answer.ifPresent(_ -> answered += weight)));
    }
}
