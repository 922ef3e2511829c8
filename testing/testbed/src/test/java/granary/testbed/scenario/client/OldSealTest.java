package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new client, as every command is, whose disperser censors it and whose own executor shows it a true seal of some age. */
class OldSealTest {
    /** As in {@link FailOverTest}: the deadline, a review, two ticks until the next cut, and 200 ms to a seal. */
    private static final long BOUND_MILLIS = Timing.STANDARD.receiptDeadlineMillis() + 25 + 200 + 200;

    private final Stage stage = new Stage(NetworkSize.FULL);

    @ParameterizedTest
    @ValueSource(longs = {0, 10_000})
    void theFirstTransferPaysOneDeadlineHoweverOldTheFirstSealIs(long ageMillis) {
        Seal old = stage.chain.seal();
        stage.world.runFor(ageMillis);
        stage.storage.censor(stage.disperser(), _ -> true);
        stage.executorSays(NodeId.execution(0), _ -> new Outcomes(old, List.of()));

        Stage.Call call = stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
        stage.awaitAnswers();

        assertThat(call.answer).isInstanceOf(Answer.Settled.class);
        assertThat(call.tookMillis).isLessThanOrEqualTo(BOUND_MILLIS);
    }

    /** An id as old as the seal is not too early, so the seal dates a batch that has expired, or is about to. */
    @ParameterizedTest
    @ValueSource(longs = {14_000, 27_500, 28_000, 28_200, 28_500, 29_000, 60_000})
    void aRetryPaysOneDeadlineToo(long ageMillis) {
        Transaction retried = stage.transfer(1);
        showOldSeal(ageMillis);
        stage.storage.censor(stage.disperser(), _ -> true);

        assertSettledWithin(BOUND_MILLIS, retried);
    }

    /** The first copy is made before anything is late. Finding that it has expired, and the next cut, take two ticks each. */
    @ParameterizedTest
    @CsvSource({"10000, false", "60000, false", "60000, true"})
    void aClientWithoutADisperserPaysOneDeadlineToo(long ageMillis, boolean retry) {
        Transaction retried = stage.transfer(1);
        showOldSeal(ageMillis);
        stage.scripted(stage.disperser()).process().crash();
        stage.world.runFor(100);

        assertSettledWithin(BOUND_MILLIS + (retry ? 200 : 0), retry ? retried : stage.transfer(1));
    }

    private void showOldSeal(long ageMillis) {
        Seal old = stage.chain.seal();
        stage.world.runFor(old.timeMillis() + ageMillis - stage.world.wallMillis());
        stage.executorSays(NodeId.execution(0), _ -> new Outcomes(old, List.of()));
    }

    private void assertSettledWithin(long millis, Transaction transfer) {
        Stage.Call call = stage.submit(transfer, Stage.TIMEOUT_MILLIS);
        stage.awaitAnswers();

        assertThat(call.answer).isInstanceOf(Answer.Settled.class);
        assertThat(call.tookMillis).isLessThanOrEqualTo(millis);
    }
}
