package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.LaneSuspended;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A member that has left the shortcut, and whose own lane is suspended, has only its disperser to go back to. */
class SuspendedLaneTest {
    private static final long DEADLINE_MILLIS = Timing.STANDARD.receiptDeadlineMillis();

    @Test
    void realHoldersSayThatTheLaneIsSuspendedAndTheDisperserThenSavesItsTransfers() {
        Simulation ledger = new Simulation(
                        3,
                        new TestGenesis(new NetworkSize(4, 12, 4), Timing.STANDARD, TestGenesis.ACCOUNTS)
                                .withOneDisperser())
                .start()
                .awaitReady();
        SimWorld world = ledger.world();
        ledger.save(ledger.transfer(0, 1, 1));
        VoidBatches.suspendLaneOf(0, ledger);
        ledger.disperser(0).crash();
        world.runFor(1000);
        CompletableFuture<Answer> stranded = ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS);
        world.runFor(4 * DEADLINE_MILLIS);
        assertThat(stranded).isNotDone();

        ledger.disperser(0).start();

        assertThat(ledger.await(stranded)).isInstanceOf(Answer.Settled.class);
        assertThat(ledger.await(ledger.submit(ledger.transfer(0, 1, 1), DEADLINE_MILLIS)))
                .isInstanceOf(Answer.Settled.class);
    }

    @Test
    void twentyOneHoldersSendTheClientBackToItsDisperserAndTwentyDoNot() {
        var stage = new Stage(new NetworkSize(4, 60, 4));
        List<NodeId> holders = stage.genesis.storage().nodes();
        stage.world.links().drop(envelope -> envelope.carries(Store.class));
        holders.subList(0, 20).forEach(holder -> answerOffersWithSuspension(stage, holder));
        stage.storage.censor(stage.disperser(), _ -> true);
        Stage.Call first = stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
        stage.world.runFor(2 * DEADLINE_MILLIS);
        stage.storage.censor(stage.disperser(), _ -> false);
        Stage.Call second = stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);

        stage.world.runFor(10 * DEADLINE_MILLIS);
        assertThat(stage.scripted(holders.getFirst()).received(PiecesOffered.class))
                .hasSizeGreaterThan(2);
        assertThat(stage.storage.offered).containsEntry(stage.disperser(), 1);

        answerOffersWithSuspension(stage, holders.get(20));
        stage.world.runFor(3 * DEADLINE_MILLIS);
        assertThat(List.of(first, second)).allMatch(call -> call.answer instanceof Answer.Settled);

        Stage.Call later = stage.submit(stage.transfer(1), DEADLINE_MILLIS);
        stage.awaitAnswers();
        assertThat(later.answer).isInstanceOf(Answer.Settled.class);
    }

    private static void answerOffersWithSuspension(Stage stage, NodeId holder) {
        stage.scripted(holder)
                .on(PiecesOffered.class, (client, _) -> stage.scripted(holder).send(client, new LaneSuspended()));
    }
}
