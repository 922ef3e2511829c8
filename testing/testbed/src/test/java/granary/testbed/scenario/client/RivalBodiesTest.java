package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.message.ClientMessage;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.SimNetwork;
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
        SimNetwork.Rule unheard = ledger.world()
                .links()
                .drop(envelope -> envelope.message() instanceof ClientMessage.Watch watch
                        && watch.keys().contains(rival.key()));

        CompletableFuture<Answer> retry = ledger.submit(rival, Simulation.TIMEOUT_MILLIS);
        var watchOfPayment = new ClientMessage.Watch(List.of(paid.key()));
        ledger.execution().forEach(executor -> ledger.clientOf(0).process().send(executor.id(), watchOfPayment));
        ledger.world().runFor(200);
        unheard.lift();

        assertThat(((Answer.Saved) ledger.await(retry)).receipt().proven())
                .isEqualTo(refusal.receipt().proven());
    }

    @Test
    void refusalCannotBeShownAsAConflictByTheReceiptOfTheBodyThatRan() {
        Simulation ledger = Simulation.small(1);
        TestGenesis keys = ledger.world().keys();
        Transaction paid = ledger.transfer(0, 1, 5);
        Signer stranger = keys.accountSigner(2);
        TransactionBody body = TransactionBody.transfer(
                keys.genesis(), paid.key().id(), stranger.publicKey(), new Operation.Transfer(0, 1, 6), Bytes.EMPTY);
        Transaction wronglySigned = Transaction.signAlone(keys.genesis(), body, stranger);
        Answer.Saved refusal = ledger.save(wronglySigned);
        ledger.save(paid);
        ledger.world().runFor(2 * TestGenesis.SHORT_TIMING.idWindowMillis());
        Answer.Saved paidUnderALateSeal = ledger.save(paid);

        assertThat(refusal.outcome()).isEqualTo(Outcome.WRONG_KEY);
        assertThat(check(wronglySigned, refusal, keys)).isInstanceOf(FileVerdict.Genuine.class);
        assertThat(check(wronglySigned, paidUnderALateSeal, keys)).isInstanceOf(FileVerdict.NotGenuine.class);
    }

    @Test
    void conflictThatWasNeverOrderedIsProvenToAThirdParty() {
        Simulation ledger = Simulation.small(1);
        TestGenesis keys = ledger.world().keys();
        Transaction paid = ledger.transfer(0, 1, 5);
        Transaction rival = keys.transfer(paid.key().id(), 0, 1, 6);
        ledger.save(paid);
        ledger.world().runFor(2 * TestGenesis.SHORT_TIMING.idWindowMillis());
        Answer.Saved conflict = ledger.save(rival);

        assertThat(conflict.outcome()).isEqualTo(Outcome.CONFLICT);
        assertThat(check(rival, conflict, keys)).isInstanceOf(FileVerdict.Genuine.class);
    }

    private static FileVerdict<ReceiptFile> check(Transaction shown, Answer.Saved answer, TestGenesis keys) {
        return ReceiptFile.check(new ReceiptFile(shown, answer.proof()).toJson(keys.genesis()), keys.verifier());
    }
}
