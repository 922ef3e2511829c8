package granary.testbed.scenario.execution;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.RanBlock;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.Size;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An executor believes neither the orderers nor storage about a batch. */
class BatchChecksTest {
    private final ExecutionLayer layer = new ExecutionLayer(1, new TestGenesis(new Size(4, 60, 4)));
    private final World world = layer.world;
    private final ScriptedChain chain = layer.chain;
    private final Transaction sound = layer.transfer(3, 4, 1);
    private final Transaction skipped = layer.transfer(1, 2, 500);

    @Test
    void batchWithThirtyNineSignaturesIsSkippedAndNotWaitedFor() {
        AvailabilityCertificate oneShort = withSigners(layer.certify(skipped), 39);

        expectOnlyTheSoundBatchToRun(oneShort);

        assertThat(requestedBatches()).doesNotContain(oneShort.batch());
        assertThat(layer.executors()).allMatch(node -> node.monitor().figure("alarm.uncertified_batch") == 1);
    }

    @Test
    void checkOfAnAnnouncedCertificateDoesNotCoverOtherBytesInTheBlock() {
        AvailabilityCertificate genuine = layer.certify(skipped);
        announce(genuine);
        assertThat(requestedBatches()).contains(genuine.batch());

        expectOnlyTheSoundBatchToRun(withSigners(genuine, 39));
    }

    @Test
    void invalidAnnouncementDoesNotSpoilTheGenuineCertificate() {
        AvailabilityCertificate genuine = layer.certify(sound);
        announce(withSigners(genuine, 39));

        layer.order(List.of(genuine), List.of(sound));
        layer.awaitReady();

        assertThat(layer.executors())
                .allMatch(node -> node.monitor().hasBlamed(NodeId.storage(0), Fault.TOO_FEW_SIGNATURES));
    }

    @Test
    void announcedBatchIsFetchedBeforeItIsOrdered() {
        AvailabilityCertificate certificate = layer.certify(sound);
        announce(certificate);
        world.links().drop(envelope -> envelope.carries(StorageMessage.Pieces.class));

        long height = layer.order(List.of(certificate), List.of(sound)).height();

        assertThat(layer.inquirer(0).receiptFrom(layer.executor(0), sound).height())
                .isEqualTo(height);
    }

    @Test
    void certificateCountsOnlyInABlockWithinItsLife() {
        BatchCode.Coded coded = chain.encode(List.of(skipped));
        long lifetimeMillis = world.genesis().timing().batchLifetimeMillis();

        expectOnlyTheSoundBatchToRun(chain.certify(coded, world.wallMillis() - lifetimeMillis - 1));
        expectOnlyTheSoundBatchToRun(chain.certify(coded, world.wallMillis() + 100));

        assertThat(layer.executors()).allMatch(node -> node.monitor().figure("alarm.uncertified_batch") == 2);
    }

    @Test
    void wronglyCodedBatchIsVoid() {
        BatchCode.Coded honest = chain.encode(List.of(skipped));
        byte[][] pieces = honest.pieces().stream()
                .map(piece -> piece.data().array().clone())
                .toArray(byte[][]::new);
        pieces[59][0] ^= 1;

        expectOnlyTheSoundBatchToRun(
                chain.certify(BatchCode.commit(honest.batch().array(), pieces), world.wallMillis()));

        expectTheDisperserToBeConvicted(Fault.BAD_CODING);
    }

    @Test
    void forgedSignatureVoidsItsBatchAlthoughATrueOneForTheSameRootCameFirst() {
        var forged = new Authorisation(Signature.of(new byte[Signature.BYTES]), 0, 1, MerklePath.EMPTY);

        expectOnlyTheSoundBatchToRun(layer.certify(skipped, Transaction.of(skipped.body(), List.of(forged))));

        expectTheDisperserToBeConvicted(Fault.BAD_SIGNATURE);
    }

    @Test
    void batchIsReadFromABareTwentyPieces() {
        world.links()
                .drop(envelope -> envelope.from() instanceof SimNode node
                        && node.isIn(Layer.STORAGE)
                        && (node.id().index() < 20 || node.id().index() >= 40));

        layer.order(sound);

        assertThat(layer.inquirer(0).receiptFrom(layer.executor(0), sound).outcome())
                .isEqualTo(Outcome.SETTLED);
    }

    @Test
    void sameBatchNamedTwiceRunsOnce() {
        AvailabilityCertificate certificate = layer.certify(sound);

        RanBlock block = layer.order(List.of(certificate, withSigners(certificate, 41), certificate), List.of(sound));

        assertThat(layer.inquirer(0).balanceFrom(layer.executor(0), 4, block.height()))
                .isEqualTo(TestGenesis.OPENING_BALANCE + 1);
    }

    private void expectOnlyTheSoundBatchToRun(AvailabilityCertificate bad) {
        long height =
                layer.order(List.of(bad, layer.certify(sound)), List.of(sound)).height();
        layer.awaitReady();
        Inquirer client = layer.inquirer(0);
        assertThat(client.balanceFrom(layer.executor(0), 2, height)).isEqualTo(TestGenesis.OPENING_BALANCE);
        assertThat(client.balanceFrom(layer.executor(0), 4, height)).isEqualTo(TestGenesis.OPENING_BALANCE + 1);
    }

    private void expectTheDisperserToBeConvicted(Fault fault) {
        assertThat(layer.executors()).allMatch(node -> node.monitor().hasBlamed(NodeId.storage(0), fault));
        assertThat(layer.inquirer(0).evidenceOf(layer.executor(1)))
                .singleElement()
                .isInstanceOf(Evidence.VoidBatch.class);
        assertThat(chain.storage().get(7).received(ExecutionMessage.Voided.class))
                .hasSize(4);
    }

    private void announce(AvailabilityCertificate certificate) {
        chain.storage()
                .getFirst()
                .sendToAll(world.genesis().execution().nodes(), new StorageMessage.Available(certificate));
        world.runFor(100);
    }

    private AvailabilityCertificate withSigners(AvailabilityCertificate certificate, int signers) {
        return new AvailabilityCertificate(
                certificate.signedHeader(),
                world.keys().signedBy(Layer.STORAGE, signers, AvailabilityCertificate.held(certificate.batch())));
    }

    private List<Hash> requestedBatches() {
        return chain.storage().stream()
                .flatMap(node -> node.received(StorageMessage.PieceRequest.class).stream())
                .map(StorageMessage.PieceRequest::batch)
                .toList();
    }
}
