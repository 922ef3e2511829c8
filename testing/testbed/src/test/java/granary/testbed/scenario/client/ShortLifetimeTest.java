package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Genesis may give a batch little time to live, and an id little more. */
class ShortLifetimeTest {
    private final Stage stage = new Stage(NetworkSize.FULL, TestGenesis.SHORT_TIMING);

    @ParameterizedTest(name = "it is paused: {0}")
    @ValueSource(booleans = {false, true})
    void clientThatHasKnownASlowLedgerStillLeavesADisperserThatDropsItsTransfers(boolean paused) {
        long usualMillis = stage.storage.dispersalMillis;
        stage.storage.dispersalMillis = stage.genesis.timing().batchLifetimeMillis() * 3 / 4;
        stage.load(10_000);
        stage.world.allowWaitsOf(10_000);
        stage.awaitAnswers();
        stage.storage.dispersalMillis = usualMillis;
        stage.world.runFor(31_000);
        if (paused) {
            stage.scripted(stage.disperser()).process().pause();
        } else {
            stage.storage.censor(stage.disperser(), _ -> true);
        }

        Call call = stage.submit(stage.transfer(1), 1200);
        stage.awaitAnswers();

        assertThat(call.answer).isInstanceOf(Answer.Settled.class);
    }
}
