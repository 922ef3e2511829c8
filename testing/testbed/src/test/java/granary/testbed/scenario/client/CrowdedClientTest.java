package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import granary.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Blocks come late, and the member's disperser promises every parcel and drops it. */
class CrowdedClientTest {
    private final Stage stage = new Stage(NetworkSize.SMALL);

    @ParameterizedTest
    @CsvSource({"false, 2000", "true, 30000", "true, 2000"})
    @KnownBug(value = "B3161", failsWith = "saved within five seconds", controls = 1)
    void aMemberGetsPastALyingDisperser(boolean crowded, long timeoutMillis) {
        stage.othersPay = true;
        stage.client.setCrowded(crowded);
        payWhileBlocksAreLate(3, timeoutMillis);
        stage.storage.censor(stage.disperser(), _ -> true);

        List<Call> calls = payWhileBlocksAreLate(30, timeoutMillis);

        assertThat(calls.stream().filter(call -> call.answer instanceof Answer.Settled && call.tookMillis < 5000))
                .as("saved within five seconds")
                .hasSizeGreaterThan(calls.size() / 2);
    }

    private List<Call> payWhileBlocksAreLate(int seconds, long timeoutMillis) {
        var calls = new ArrayList<Call>();
        for (int step = 0; step < 5 * seconds; step++) {
            stage.ordering = step % 5 < 2;
            calls.add(stage.submit(stage.transfer(1), timeoutMillis));
            stage.world.runFor(200);
        }
        return calls;
    }
}
