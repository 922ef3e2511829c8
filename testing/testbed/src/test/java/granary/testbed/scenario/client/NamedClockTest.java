package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A client whose calls fail for its own wrong clock says so, and does not blame a right one for an outage. */
class NamedClockTest {
    private final Stage stage = new Stage(NetworkSize.SMALL);

    @Test
    void aFastClockIsNamedAfterAFailedRead() {
        stage.client.setClockSkew(45_000);

        assertThat(stage.read(1, 4000)).isEmpty();

        assertThat(doubt().orElseThrow()).containsPattern("clock is 4[56] s ahead");
    }

    @Test
    void aFastClockIsNamedAfterAPaymentWithoutAnOutcome() {
        Call call = payWithAClockOffBy(45_000);

        assertThat(call.answer).isInstanceOf(Answer.Unknown.class);
        assertThat(doubt().orElseThrow()).containsPattern("clock is 4[56] s ahead");
    }

    @Test
    void aSlowClockIsNamedAfterAPaymentThatExpiredAtOnce() {
        Call call = payWithAClockOffBy(-3_600_000);

        assertThat(call.answer).isInstanceOf(Answer.Expired.class);
        assertThat(doubt().orElseThrow()).containsPattern("clock is 359\\d s behind");
    }

    @Test
    void aStalledLedgerIsNotTakenForAFastClock() {
        stage.load(1500);
        stage.awaitAnswers();
        stage.ordering = false;
        stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);

        for (int second = 0; second < 45; second++) {
            stage.world.runFor(1000);
            assertThat(doubt()).isEmpty();
        }
        assertThat(stage.read(1, 4000)).isEmpty();
        assertThat(doubt()).isEmpty();
    }

    private Call payWithAClockOffBy(long skewMillis) {
        stage.client.setClockSkew(skewMillis);
        Transaction dated = stage.keys.transfer(
                TransactionId.at(stage.world.wallMillis() + skewMillis, stage.world.random()), 0, 1, 1);
        Call call = stage.submit(dated, 4000);
        stage.world.runFor(4100);
        return call;
    }

    private Optional<String> doubt() {
        return stage.client.machine().clockDoubt();
    }
}
