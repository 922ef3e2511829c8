package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.chain.BlockBudget;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client dates its own batches by the ledger's time, which it must know whatever anybody's clock says. */
class WrongClocksTest {
    private final Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL).withOneDisperser())
            .start()
            .awaitReady();

    @ParameterizedTest
    @CsvSource({"3000, false", "10000, false", "3000, true", "10000, true"})
    void clientUsesItsOwnLaneAfterTheOrderersClocksWereSetBack(int aheadMillis, boolean disperserIsDown) {
        ledger.ordering().forEach(orderer -> orderer.setClockSkew(aheadMillis));
        ledger.world().runFor(2000);
        ledger.world().allowWaitsOf(4000);
        ledger.save(transferAt(ledger.world().wallMillis() + aheadMillis / 2));
        ledger.ordering().forEach(orderer -> orderer.setClockSkew(0));
        if (disperserIsDown) {
            ledger.disperser(0).crash();
        }
        ledger.world().runFor(aheadMillis + 2000);

        assertSavedInOwnLane();
    }

    @ParameterizedTest
    @CsvSource({"-3600000, false", "-3600000, true", "3600000, false", "3600000, true", "-2950, true", "6030, true"})
    void clientWithAWrongClockUsesItsOwnLane(long skewMillis, boolean hasSeenASeal) {
        if (hasSeenASeal) {
            ledger.save(ledger.transfer(0, 1, 1));
        }
        ledger.clientOf(0).process().setClockSkew(skewMillis);

        assertSavedInOwnLane();
    }

    /** The first block after an outage is slow, which says nothing about how long seals take to come. */
    @ParameterizedTest
    @ValueSource(longs = {0, 10_000, 3_600_000})
    void clientWithAFastClockUsesItsOwnLaneRightAfterAnOutage(long skewMillis) {
        var stage = new Stage(NetworkSize.SMALL);
        stage.world.allowWaitsOf(30_000);
        stage.client.setClockSkew(skewMillis);
        stage.storage.censor(stage.disperser(), _ -> true);
        stage.load(1000);
        stage.awaitAnswers();
        stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
        stage.ordering = false;
        stage.world.runFor(4000);
        stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);

        stage.ordering = true;
        List<Stage.Call> calls = stage.load(1000);
        stage.awaitAnswers();

        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(calls.stream().mapToLong(call -> call.tookMillis).max().orElseThrow())
                .as("the longest wait after the outage")
                .isLessThan(1000);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "60000, true", "60000, false"})
    void earlyTransactionsKeepNoTimelyOneWaiting(long skewMillis, boolean hasSeenASeal) {
        var stage = new Stage(NetworkSize.SMALL);
        stage.client.setClockSkew(skewMillis);
        if (hasSeenASeal) {
            stage.answerTo(stage.transfer(1));
        }
        long window = BlockBudget.depthOf(stage.genesis.capacity().reservationOf(0));
        for (int count = 0; count < window + 10; count++) {
            var early = TransactionId.at(stage.world.wallMillis() + 60_000, stage.world.random());
            stage.submit(stage.keys.transfer(early, 0, 1, 1), Stage.TIMEOUT_MILLIS);
        }
        stage.world.runFor(100);

        Stage.Call timely = stage.submit(stage.transfer(1), 5000);
        stage.world.runFor(5100);

        assertThat(timely.answer).as("the timely transfer").isInstanceOf(Answer.Settled.class);
    }

    private Transaction transferAt(long idMillis) {
        return ledger.world()
                .keys()
                .transfer(TransactionId.at(idMillis, ledger.world().random()), 0, 1, 1);
    }

    /** A client that is behind and has seen no seal looks again at what seems early after a second. */
    private void assertSavedInOwnLane() {
        ledger.world().links().drop(envelope -> envelope.carries(Submit.class));

        ledger.world().allowWaitsOf(5000);
        assertThat(ledger.await(ledger.submit(ledger.transfer(0, 1, 1), 2200))).isInstanceOf(Answer.Settled.class);
        assertThat(ledger.clientOf(0).process().monitor().metric("batches_cut")).isEqualTo(1);
    }
}
