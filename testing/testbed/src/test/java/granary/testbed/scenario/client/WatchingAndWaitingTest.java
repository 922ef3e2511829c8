package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transactions that the client does not send: those of others, and its own whose time has not come. */
class WatchingAndWaitingTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Stage stage = new Stage(NetworkSize.FULL, TestGenesis.SHORT_TIMING);
    private final SimWorld world = stage.world;

    @Test
    void payeeGetsTheReceiptWithoutSendingAnythingThoughAThirdOfTheExecutorsHideIt() {
        Transaction payment = stage.transfer(5);
        IntStream.of(0, 5, 10, 2).forEach(index -> stage.executorLags(NodeId.execution(index), HOUR_MILLIS));
        CompletableFuture<Answer> outcome = outcome(payment.key(), Stage.TIMEOUT_MILLIS);
        world.runFor(100);

        stage.chain.append(world.wallMillis(), List.of(payment.key()));

        assertThat(await(outcome)).isInstanceOf(Answer.Settled.class);
        assertThat(stage.client.machine().floor()).isPositive();
        assertThat(stage.offeredInAll()).isZero();
    }

    @Test
    void whatNobodySentIsUnknownAndThenExpired() {
        TransactionKey key = stage.transfer(5).key();
        CompletableFuture<Answer> hasty = outcome(key, 1000);
        CompletableFuture<Answer> patient = outcome(key, Stage.TIMEOUT_MILLIS);

        assertThat(await(hasty)).isInstanceOf(Answer.Unknown.class);
        assertThat(await(patient)).isInstanceOf(Answer.Expired.class);
        assertThat(stage.client.monitor().blames()).isEmpty();
    }

    @Test
    void senderAndWatcherOfOneTransactionAreBothAnswered() {
        Transaction payment = stage.transfer(5);
        CompletableFuture<Answer> outcome = outcome(payment.key(), Stage.TIMEOUT_MILLIS);

        assertThat(stage.answerTo(payment)).isInstanceOf(Answer.Settled.class);
        assertThat(await(outcome)).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void abandonedWatchesNeverTakeMoreThanAQuarterOfTheQuota() {
        for (int wave = 0; wave < 3; wave++) {
            for (int watch = 0; watch < 5000; watch++) {
                var _ = outcome(new TransactionKey(0, idIn(0), Hash.ZERO), 100);
            }
            world.runFor(300);
        }

        assertThat(stage.watchedInAll()).isEqualTo(8192);
    }

    @Test
    void transactionThatLiesAheadIsKeptUntilItMayRunAndHoldsUpNobody() {
        Stage.Call later = stage.submit(stage.keys.transfer(idIn(30_000), 0, 1, 5), Stage.TIMEOUT_MILLIS);
        Stage.Call now = stage.submit(stage.transfer(7), 20_000);
        world.allowWaitsOf(100_000);
        stage.awaitAnswers();

        assertThat(now.answer).isInstanceOf(Answer.Settled.class);
        assertThat(later.tookMillis).isGreaterThan(29_000);
        assertThat(later.answer).isInstanceOf(Answer.Settled.class);
        assertThat(stage.offeredInAll()).isEqualTo(2);
        assertThat(stage.watchedInAll()).isEqualTo(2);
        assertThat(stage.client.monitor().blames()).isEmpty();
    }

    @Test
    void deadlineBeforeTheWindowGivesUnknownAndNothingIsSent() {
        Transaction later = stage.keys.transfer(idIn(HOUR_MILLIS), 0, 1, 5);
        Stage.Call call = stage.submit(later, 3000);
        CompletableFuture<Answer> outcome = outcome(later.key(), 3000);
        world.allowWaitsOf(10_000);
        stage.awaitAnswers();

        assertThat(List.of(call.answer, await(outcome))).hasOnlyElementsOfType(Answer.Unknown.class);
        assertThat(stage.offeredInAll() + stage.watchedInAll()).isZero();
    }

    @Test
    void clientWhoseClockIsBehindDoesNotMissTheWindow() {
        stage.client.setClockSkew(-HOUR_MILLIS);

        world.allowWaitsOf(15_000);
        assertThat(stage.answerTo(stage.keys.transfer(idIn(5000), 0, 1, 5))).isInstanceOf(Answer.Settled.class);
    }

    private TransactionId idIn(long millis) {
        return TransactionId.at(world.wallMillis() + millis, world.random());
    }

    private CompletableFuture<Answer> outcome(TransactionKey key, long timeoutMillis) {
        var answer = new CompletableFuture<Answer>();
        stage.client.run(() -> stage.client.machine().outcome(key, timeoutMillis, answer::complete));
        return answer;
    }

    private Answer await(CompletableFuture<Answer> answer) {
        world.allowWaitsOf(25_000);
        world.runUntil(answer::isDone);
        return answer.resultNow();
    }
}
