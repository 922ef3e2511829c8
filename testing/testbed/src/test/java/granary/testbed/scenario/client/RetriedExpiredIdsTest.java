package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Absent;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.state.Absence;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An executor's word about a retried id can come while the retry still waits in a parcel that is being filled. */
class RetriedExpiredIdsTest {
    private final Stage stage = new Stage(NetworkSize.FULL);
    private final List<NodeId> order = ExecutorSelector.order(stage.genesis, 0);

    @Test
    void transfersThatJoinTheParcelAfterALateAbsenceAreAskedOfOtherExecutorsToo() {
        fillAParcelUntilALateAbsence();
        stage.executorLags(order.getFirst(), 3_600_000);

        List<Call> calls = submit(Stream.generate(() -> stage.transfer(1)));
        stage.awaitAnswers();

        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
    }

    @Test
    void expiredIdsThatJoinTheParcelAfterALateAbsenceAreProvenExpiredWithoutWaitingForADeadline() {
        fillAParcelUntilALateAbsence();

        List<Call> calls = submit(Stream.generate(this::expired));
        stage.awaitAnswers();

        assertThat(calls)
                .allMatch(call -> call.answer instanceof Answer.Expired)
                .allMatch(call -> call.tookMillis < stage.genesis.timing().receiptDeadlineMillis());
    }

    @Test
    void thousandsOfExpiredIdsAreNotSentHoldUpNoTransferAndAreAskedOfLittleMoreThanAQuorum() {
        stage.answerTo(stage.transfer(1));
        List<Call> expired = submitExpired(5000);
        Call live = stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
        stage.awaitAnswers();

        assertThat(expired).allMatch(call -> call.answer instanceof Answer.Expired);
        assertThat(live.answer).isInstanceOf(Answer.Settled.class);
        assertThat(live.tookMillis).isLessThan(300);
        assertThat(stage.offeredInAll()).isEqualTo(2);
        assertThat(stage.watchedInAll()).isLessThan(6 * 5000);
    }

    @Test
    void fourSilentExecutorsCostABacklogOfExpiredIdsOnlyAFewDeadlines() {
        stage.answerTo(stage.transfer(1));
        order.subList(0, 4).forEach(executor -> stage.executorLags(executor, 3_600_000));
        List<Call> expired = submitExpired(2000);
        stage.world.allowWaitsOf(6 * stage.genesis.timing().receiptDeadlineMillis());
        stage.awaitAnswers();

        assertThat(expired).allMatch(call -> call.answer instanceof Answer.Expired);
    }

    /** After an outage, the executors that stayed up are ready long before the others. */
    @Test
    void executorsThatHaveSignedAreNotAskedAgainWhileTheyAreTooFew() {
        stage.answerTo(stage.transfer(1));
        order.subList(4, order.size()).forEach(executor -> stage.executorLags(executor, 3_600_000));
        submitExpired(2000);
        stage.world.runFor(20_000);

        assertThat(stage.scripted(order.get(1)).received(Watch.class))
                .flatExtracting(Watch::keys)
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void aCallerOfAnExpiredIdIsAnsweredByItsDeadlineThoughNoExecutorIs() {
        stage.answerTo(stage.transfer(1));
        order.forEach(executor -> stage.executorLags(executor, 3_600_000));
        Call call = stage.submit(expired(), 300);
        stage.awaitAnswers();

        assertThat(call.answer).isInstanceOf(Answer.Unknown.class);
        assertThat(call.tookMillis).isBetween(300L, 350L);
    }

    private List<Call> submitExpired(int count) {
        return Stream.generate(this::expired)
                .limit(count)
                .map(transaction -> stage.submit(transaction, Stage.TIMEOUT_MILLIS))
                .toList();
    }

    /** A parcel lingers only if another has just left. */
    private void fillAParcelUntilALateAbsence() {
        stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
        stage.world.runFor(1);
        Transaction retried = expired();
        stage.submit(retried, Stage.TIMEOUT_MILLIS);
        NodeId slow = order.getLast();
        var absence = new Absent(stage.keys.identity(slow).signed(new Absence(retried.key())));
        stage.client.run(() -> stage.client.machine().receive(slow, absence));
        stage.world.runFor(10);
    }

    private List<Call> submit(Stream<Transaction> transactions) {
        return transactions
                .limit(100)
                .map(transaction -> stage.submit(transaction, Stage.TIMEOUT_MILLIS))
                .toList();
    }

    private Transaction expired() {
        long longAgoMillis =
                stage.world.wallMillis() - 2 * stage.genesis.timing().idWindowMillis();
        return stage.keys.transfer(TransactionId.at(longAgoMillis, stage.world.random()), 0, 1, 1);
    }
}
