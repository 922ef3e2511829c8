package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.PiecesQuery;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More than a third of storage is faulty, and the other two layers are honest. SECURITY.md makes these claims. */
class StorageTakenOverTest {
    /** As 60 does, 6 survives exactly a third: 4 sign, and 2 pieces rebuild. */
    private static final NetworkSize SIZE = new NetworkSize(4, 6, 4);

    @Test
    void oneMoreThanAThirdCanStopAllTransfers() {
        var ledger = new Takeover(SIZE, Layer.STORAGE, 3);

        ledger.world.allowWaitsOf(25_000);
        assertThat(ledger.submit(ledger.client(0), ledger.transfer(0, 1, 5))).isInstanceOf(Answer.Expired.class);
        assertThat(ledger.figure(Layer.EXECUTION, "results")).isZero();
    }

    @Test
    void oneMoreThanAThirdCanHaveABatchOrderedAndWithholdItAndExecutorsThenWaitAndNeverGuess() {
        var ledger = new Takeover(SIZE, Layer.STORAGE, 3);
        ledger.world.runFor(3000);
        BatchCode.Coded batch = code(ledger, ledger.transfer(0, 1, 5));

        order(ledger, batch, ledger.honestNodes(Layer.STORAGE).subList(0, 1));
        ledger.world.runFor(60_000);

        long ordered = ledger.honestNodes(Layer.ORDERING).getFirst().height();
        assertThat(ledger.honestNodes(Layer.EXECUTION)).allMatch(executor -> executor.height() < ordered - 30);
        assertThat(ledger.figure(Layer.EXECUTION, "results")).isZero();

        serve(ledger, batch);
        ledger.world.allowWaitsOf(6000);
        ledger.world.runUntil(() -> ledger.figure(Layer.EXECUTION, "results") == 4);
    }

    @Test
    void notEvenAllOfItCanMoveMoneyWithoutTheOwnersKey() {
        var ledger = new Takeover(SIZE, Layer.STORAGE, 6);
        ledger.world.runFor(3000);
        TransactionBody theft = ledger.transfer(0, 1, 5).body();
        BatchCode.Coded batch =
                code(ledger, Transaction.signAlone(ledger.keys.genesis(), theft, ledger.keys.accountSigner(1)));

        serve(ledger, batch);
        order(ledger, batch, List.of());
        ledger.world.runFor(10_000);

        long ordered = ledger.honestNodes(Layer.ORDERING).getFirst().height();
        assertThat(ledger.honestNodes(Layer.EXECUTION)).allMatch(executor -> executor.height() >= ordered - 1);
        assertThat(ledger.figure(Layer.EXECUTION, "void_batches")).isEqualTo(4);
        assertThat(ledger.figure(Layer.EXECUTION, "results")).isZero();
    }

    private static BatchCode.Coded code(Takeover ledger, Transaction transaction) {
        return ledger.keys.verifier().batches().code().encode(BatchBytes.join(List.of(transaction.bytes())));
    }

    private static void serve(Takeover ledger, BatchCode.Coded batch) {
        for (ScriptedMachine holder : ledger.puppets) {
            holder.on(PiecesQuery.class, (reader, query) -> holder.sendPieces(reader, query, _ -> batch.pieces()));
        }
    }

    /** Every puppet signs, and these honest nodes are given their pieces and sign too. */
    private static void order(Takeover ledger, BatchCode.Coded batch, List<SimNode> honestHolders) {
        ScriptedMachine disperser = ledger.puppets.getFirst();
        long nowMillis = ledger.world.wallMillis();
        var header = new BatchHeader(
                NodeId.storage(0), batch.batch().length(), 1, batch.root(), nowMillis, nowMillis + 4000);
        var signed =
                new SignedHeader(header, ledger.keys.identity(NodeId.storage(0)).sign(SignedHeader.cut(header.id())));
        for (int index = 0; index < ledger.puppets.size(); index++) {
            Signature promise =
                    ledger.keys.identity(NodeId.storage(index)).sign(Acknowledgement.held(List.of(header.id())));
            ledger.puppets
                    .get(index)
                    .sendToAll(
                            ledger.keys.genesis().ordering().nodes(),
                            new Acknowledged(new Acknowledgement(List.of(signed), index, promise)));
        }
        for (SimNode holder : honestHolders) {
            int piece =
                    ledger.keys.verifier().batches().code().pieceOf(holder.id().index(), header.id());
            disperser.send(holder.id(), new Store(signed, batch.pieces().get(piece)));
        }
    }
}
