package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.BlockBudget;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.DeferAcknowledgements;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DispersalTest {

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 95})
    void aLoneTransferIsAcknowledgedToEveryOrdererHalfATickAfterTheNextCut(int phaseMillis) {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.world.runFor(1000 + Math.floorMod(phaseMillis - layer.world.wallMillis(), 100));

        Bytes transfer = layer.submitTransfer(0);
        layer.world.runFor(160 - phaseMillis);

        assertThat(layer.chain.orderers())
                .allMatch(node -> node.received(Acknowledged.class).size() == 4);
        assertThat(layer.chain.executors())
                .allMatch(node -> node.received(Forwarded.class).size() == 2);
        assertThat(layer.read(layer.chain.certificates().getFirst()).orThrow().value())
                .containsExactly(Transaction.parse(transfer));
    }

    @Test
    void aDisperserServesAnotherOnesMemberOnlyWithinItsReservation() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        ScriptedMachine guest = layer.client(1);
        Bytes transfer = layer.transfer();
        guest.send(layer.ranked(0), new Submit(1, List.of(transfer)));
        layer.await(() -> layer.isCertified(transfer));
        layer.world.runFor(200);

        long depth = BlockBudget.depthOf(layer.world.genesis().capacity().reservationOf(1));
        long last = 4 + depth / ClientMessage.MAX_ITEMS;
        for (long parcel = 2; parcel <= last; parcel++) {
            guest.send(layer.ranked(0), new Submit(parcel, Collections.nCopies(ClientMessage.MAX_ITEMS, Bytes.EMPTY)));
        }
        layer.world.runFor(200);

        assertThat(guest.received(SubmitReply.class))
                .extracting(SubmitReply::intent)
                .startsWith(SubmitReply.Intent.PROMISED)
                .contains(SubmitReply.Intent.REFUSED);
    }

    @Test
    void aValidTransactionDoesNotKeepTheInvalidOnesBesideItInMemory() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        WeakReference<Bytes> malformed = submitBesideATransfer(layer, 3 << 20);

        layer.world.runFor(layer.world.genesis().timing().receiptDeadlineMillis() / 2);
        System.gc();

        assertThat(layer.certifiedTransactions()).hasSize(1);
        assertThat(malformed.refersTo(null)).isTrue();
    }

    private static WeakReference<Bytes> submitBesideATransfer(StorageLayer layer, int malformedBytes) {
        Bytes malformed = Bytes.wrap(new byte[malformedBytes]);
        layer.submit(0, List.of(layer.transfer(), malformed));
        return new WeakReference<>(malformed);
    }

    @Test
    void eachKindOfBadTransactionIsLeftOutAndSpoilsNoOther() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.world.runFor(10_000);
        long nowMillis = layer.world.wallMillis();
        Bytes good = layer.transfer();
        byte[] forged = layer.transfer().array().clone();
        forged[forged.length - 10] ^= 1;
        TransactionBody body = layer.body(nowMillis, 0);
        var foreign = new TransactionBody(
                body.networkTag() + 1, body.id(), 0, body.signers(), body.operations(), body.memo());

        layer.submit(
                0,
                List.of(
                        Bytes.wrap(forged),
                        Bytes.wrap(Arrays.copyOf(good.array(), good.length() - 1)),
                        Bytes.wrap(new byte[3 << 20]),
                        good,
                        Transaction.signAlone(
                                        layer.world.genesis(),
                                        foreign,
                                        layer.world.keys().accountSigner(0))
                                .bytes(),
                        layer.transferAt(nowMillis + 5000, 0),
                        layer.transferAt(nowMillis - 9500, 0),
                        Bytes.EMPTY));
        layer.world.runFor(500);

        assertThat(layer.node(0).monitor().metric("transactions_invalid")).isEqualTo(7);
        assertThat(layer.read(layer.chain.certificates().getFirst()).orThrow().value())
                .containsExactly(Transaction.parse(good));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7000})
    void underLoadItCutsTenBatchesASecondWhateverTheSizeOfTransactions(int memoBytes) {
        var layer = new StorageLayer(StorageLayer.SMALL);
        for (int i = 0; i < 1000; i++) {
            layer.submit(0, List.of(layer.transferAt(layer.world.wallMillis(), memoBytes)));
            layer.world.runFor(3);
        }
        layer.world.runFor(200);

        assertThat(layer.certifiedTransactions()).hasSize(1000);
        assertThat(layer.chain.certificates()).hasSizeBetween(29, 32);
    }

    @Test
    void aSubmissionLargerThanABatchIsCutAtOnceAndWhole() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        Bytes large = layer.transferAt(layer.world.wallMillis(), 7000);

        layer.submit(0, Collections.nCopies(500, large));
        layer.world.runFor(300);

        assertThat(layer.chain.certificates()).hasSizeBetween(7, 8);
        assertThat(layer.certifiedTransactions()).hasSize(500);
        assertThat(layer.node(0).monitor().metric("dispersed_bytes")).isEqualTo(500L * (large.length() + 2));
    }

    @Test
    void aMemberThatDumpsItsBooksDoesNotHoldUpAnother() {
        var layer = new StorageLayer(StorageLayer.withOneDisperser());
        List<Bytes> thousand = Collections.nCopies(1000, layer.transferAt(layer.world.wallMillis(), 350));
        IntStream.range(0, 200).forEach(_ -> layer.submit(1, thousand));
        layer.world.runFor(5);

        Bytes modest = layer.submitTransfer(0);
        layer.world.runFor(2000);

        assertThat(layer.node(0).monitor().metric("submits_dropped")).isGreaterThan(150);
        assertThat(layer.certifiedTransactions()).contains(modest);
        assertThat(layer.contentsOf(layer.chain.certificates().getLast()))
                .as("it went ahead of what the other member had queued")
                .containsOnly(thousand.getFirst());
    }

    @Test
    void aMembersBacklogWaitsOutsideALaneThatIsNotOrderedAndTheMemberIsToldSo() {
        var layer = new StorageLayer(StorageLayer.withOneDisperser());
        layer.chain.setTakingCertificates(false);
        List<Bytes> thousand = Collections.nCopies(1000, layer.transfer());
        NodeId disperser = layer.world.genesis().dispersers().getFirst();
        IntStream.rangeClosed(1, 30).forEach(parcel -> layer.client(1).send(disperser, new Submit(parcel, thousand)));
        layer.client(0).send(disperser, new Submit(1, List.of(layer.transfer())));

        layer.world.runFor(500);

        assertThat(layer.certifiedTransactions().size()).isBetween(3001, 5001);
        assertThat(layer.client(1).received(SubmitReply.class)).isNotEmpty().allMatch(SubmitReply::backlogged);
        assertThat(layer.client(0).received(SubmitReply.class)).isNotEmpty().noneMatch(SubmitReply::backlogged);
    }

    @Test
    void batchesAreCertifiedAndReadWithTwentyOfSixtySilent() {
        var layer = new StorageLayer(StorageLayer.FULL);
        Certified before = layer.order(0);
        layer.honest().stream()
                .skip(1)
                .filter(node -> before.holders().contains(node.id().index()))
                .limit(20)
                .forEach(SimNode::pause);

        Certified after = layer.order(0);

        assertThat(layer.read(before).holds()).isTrue();
        assertThat(layer.read(after).holds()).isTrue();
    }

    @Test
    void withoutAQuorumOfHoldersNothingIsCutAndWhatItsMemberHasGivenUpIsDropped() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.node(2).crash();
        layer.node(3).crash();
        layer.world.runFor(10);

        layer.submitTransfer(0);
        layer.world.runFor(1500);
        assertThat(layer.node(0).monitor().metric("batches_cut")).isZero();

        Bytes fresh = layer.submitTransfer(0);
        layer.node(3).start();
        layer.await(() -> layer.isCertified(fresh));
        assertThat(layer.certifiedTransactions()).containsExactly(fresh);
    }

    @Test
    void holdersThatKeepAskingForTheirPiecesNeitherSlowABatchNorGetThemAgain() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 8, 9, 10, 11);
        for (int rank = 8; rank < 12; rank++) {
            ScriptedMachine liar = layer.liar(rank);
            liar.on(
                    Store.class,
                    (sender, store) -> liar.send(
                            sender,
                            new PiecesWanted(
                                    List.of(store.signedHeader().header().id()))));
        }

        for (int i = 0; i < 20; i++) {
            Bytes transfer = layer.submitTransfer(0);
            layer.world.runUntil(() -> layer.isCertified(transfer), 160);
        }

        assertThat(layer.liar(8).received(Store.class)).hasSize(20);
    }

    @Test
    void lostAcknowledgementsAreSentAgainUntilTheBatchIsOrdered() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        SimNetwork.Rule lost = layer.world.links().drop(envelope -> envelope.carries(Acknowledged.class));
        Bytes transfer = layer.submitTransfer(0);
        layer.world.runFor(200);
        lost.lift();

        layer.world.runUntil(
                () -> layer.isCertified(transfer),
                2 * layer.world.genesis().timing().receiptDeadlineMillis() + 100);
        layer.world.runFor(10_000);

        assertThat(layer.chain.hasOrdered(layer.chain.certificates().getFirst().batch()))
                .isTrue();
        assertThat(layer.chain.orderers().getFirst().received(Acknowledged.class))
                .as("reminders end once it is ordered")
                .hasSize(4);
    }

    @Test
    void anOrdererGetsDeferredAcknowledgementsOnceAndOnlyIfTheyAreStillOfUse() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        ScriptedMachine orderer = layer.chain.orderers().getLast();
        List<NodeId> holders = layer.world.genesis().storage().nodes();
        orderer.sendToAll(holders, new DeferAcknowledgements(true));
        layer.order(0);
        layer.settle(layer.honest());
        layer.chain.setTakingCertificates(false);
        Certified waiting = layer.certify(1);
        layer.world.runFor(100);
        assertThat(orderer.received(Acknowledged.class)).isEmpty();

        for (boolean deferred : List.of(false, true, false)) {
            orderer.sendToAll(holders, new DeferAcknowledgements(deferred));
            layer.world.runFor(20);
        }

        assertThat(orderer.received(Acknowledged.class))
                .hasSize(4)
                .allMatch(message -> message.acknowledgement().ids().equals(List.of(waiting.batch())));
    }

    @Test
    void anOrdererGetsNoDeferredAcknowledgementOfBatchesThatItKnowsToBeOrdered() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        ScriptedMachine orderer = layer.chain.orderers().getLast();
        List<NodeId> holders = layer.world.genesis().storage().nodes();
        orderer.sendToAll(holders, new DeferAcknowledgements(true));
        layer.chain.setTakingCertificates(false);
        Certified known = layer.certify(0);
        Certified waiting = layer.certify(1);
        layer.world.runFor(100);

        orderer.sendToAll(
                holders, new DeferAcknowledgements(false, List.of(known.batch().word0())));
        layer.world.runFor(20);

        assertThat(orderer.received(Acknowledged.class))
                .hasSize(4)
                .allMatch(message -> message.acknowledgement().ids().contains(waiting.batch()));
    }

    @Test
    void anOrdererThatConnectsIsAtOnceSentEveryAcknowledgementThatIsStillOfUse() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.order(0);
        layer.settle(layer.honest());
        ScriptedMachine orderer = layer.chain.orderers().getLast();
        orderer.process().crash();
        layer.chain.setTakingCertificates(false);
        List<SignedHeader> waiting =
                List.of(layer.certify(0).signedHeader(), layer.certify(1).signedHeader());
        layer.world.runFor(20);
        orderer.forgetReceived();

        orderer.process().start();
        layer.world.runFor(10);

        assertThat(orderer.received(Acknowledged.class))
                .hasSize(8)
                .flatExtracting(message -> message.acknowledgement().batches())
                .hasSameElementsAs(waiting);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aDisperserWithAWrongClockStillGetsItsBatchesOrdered(long skewMillis) {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.node(0).setClockSkew(skewMillis);
        layer.node(1).setClockSkew(-skewMillis);

        layer.world.allowWaitsOf(6000);
        assertThat(layer.read(layer.order(0)).holds()).isTrue();
    }

    @Test
    void whileNothingIsOrderedItStopsCuttingAndRemindersStayAtOneATick() {
        var layer = new StorageLayer(new TestGenesis(StorageLayer.SMALL, Timing.STANDARD, 5));
        layer.chain.setTakingCertificates(false);
        for (int tick = 0; tick < 100; tick++) {
            layer.submitTransfer(0);
            layer.world.runFor(100);
        }
        assertThat(layer.node(0).monitor().metric("batches_cut")).isEqualTo(StorageMessage.MAX_OFFERED);
        assertThat(layer.node(1).monitor().metric("acknowledgements_resent")).isBetween(80L, 100L);

        layer.chain.setTakingCertificates(true);
        layer.world.runFor(1000);

        assertThat(layer.takesTransfer(0)).isTrue();
    }

    @Test
    void afterOrderingHasStoodStillForLongerThanALifetimeItGoesOn() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.chain.setRunning(false);
        Certified stranded = layer.certify(0);
        layer.world.runFor(6000);

        layer.chain.setRunning(true);

        assertThat(layer.read(layer.order(0)).holds()).isTrue();
        assertThat(layer.chain.hasOrdered(stranded.batch())).isFalse();
    }
}
