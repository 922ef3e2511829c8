package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.Answer;
import granary.protocol.message.ClientMessage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.Links;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RivalBodiesTest {
    /** Every executor shows the payment's receipt, because that is watched too. It says nothing of the other body. */
    @Test
    void refusalKeepsItsPlaceWhenRetriedLateTogetherWithTheBodyThatRan() {
        Simulation ledger = Simulation.small(1);
        Transaction paid = ledger.transfer(0, 1, 5);
        Transaction rival = ledger.world().keys().transfer(paid.key().id(), 0, 1, 6);
        ledger.save(paid);
        Answer.Saved refusal = ledger.save(rival);
        ledger.world().runFor(2 * TestGenesis.SHORT_TIMING.idWindowMillis());
        Links.Rule unheard = ledger.world()
                .links()
                .drop(envelope -> envelope.message() instanceof ClientMessage.Watch watch
                        && watch.keys().contains(rival.key()));

        CompletableFuture<Answer> retry = ledger.submit(rival, Simulation.PATIENCE_MILLIS);
        var watchOfPayment = new ClientMessage.Watch(List.of(paid.key()));
        ledger.execution().forEach(executor -> ledger.clientOf(0).process().send(executor.id(), watchOfPayment));
        ledger.world().runFor(200);
        unheard.lift();

        assertThat(((Answer.Saved) ledger.await(retry)).receipt().proven())
                .isEqualTo(refusal.receipt().proven());
    }
}
