package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.Answer;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.testbed.sim.Size;
import granary.testbed.sim.TestGenesis;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Genesis may give a batch less time to live than the client has learned to wait. */
class ShortLifetimeTest {
    private final Stage stage = new Stage(Size.FULL, TestGenesis.SHORT_TIMING);

    @ParameterizedTest(name = "they say dispersed: {0}")
    @ValueSource(booleans = {false, true})
    void clientThatHasGrownPatientStillLeavesDispersersThatDropItsTransfers(boolean sayDispersed) {
        stretchPatience();
        stage.offered.clear();
        stage.beforeFirstOffer = disperser -> {
            if (stage.offered.size() >= 2) {
                return;
            }
            if (sayDispersed) {
                stage.disperserOnlySays(disperser, submit -> new Dispersed(submit.request()));
            } else {
                stage.puppet(disperser).process().pause();
            }
        };

        // Each of the two may cost a whole lifetime, and the short window has room for only two tries.
        stage.answerTo(stage.transfer(1));
        stage.answerTo(stage.transfer(1));

        assertThat(stage.answerTo(stage.transfer(1))).isInstanceOf(Answer.Settled.class);
    }

    private void stretchPatience() {
        long usualMillis = stage.dispersalMillis;
        stage.dispersalMillis = stage.genesis.timing().batchLifetimeMillis() * 3 / 4;
        stage.load(10_000);
        stage.awaitAnswers();
        stage.dispersalMillis = usualMillis;
    }
}
