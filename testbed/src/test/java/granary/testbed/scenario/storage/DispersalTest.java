package granary.testbed.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.message.ClientMessage.Busy;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.protocol.message.ClientMessage.Invalid;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.message.StorageMessage.Deferred;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.testbed.sim.Links;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.SimNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DispersalTest {
    @Test
    void anIdleDisperserCutsAtOnceAndTellsEveryOrdererAndExecutor() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        Bytes transfer = layer.transfer();

        long request = layer.submit(0, 0, List.of(transfer));
        layer.world.runFor(30);

        assertThat(layer.isDispersed(0, request)).isTrue();
        assertThat(layer.chain.orderers())
                .allMatch(node -> node.received(Available.class).size() == 1);
        assertThat(layer.chain.executors())
                .allMatch(node -> node.received(Available.class).size() == 1);
        assertThat(layer.read(layer.chain.certificates().getFirst()).orThrow().value())
                .containsExactly(Transaction.parse(transfer));
    }

    @Test
    void eachKindOfBadTransactionIsNamedAndSpoilsNoOther() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.world.runFor(10_000);
        long nowMillis = layer.world.wallMillis();
        Bytes good = layer.transfer();
        byte[] forged = layer.transfer().array().clone();
        forged[forged.length - 10] ^= 1;
        Body body = layer.body(nowMillis, 0);
        var foreign = new Body(body.networkTag() + 1, body.id(), 0, body.signers(), body.operations(), body.memo());

        long request = layer.submit(
                0,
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

        assertThat(layer.client(0).received(Invalid.class))
                .containsExactlyInAnyOrder(
                        new Invalid(request, 0, Fault.BAD_SIGNATURE),
                        new Invalid(request, 1, Fault.MALFORMED),
                        new Invalid(request, 2, Fault.OVERSIZED),
                        new Invalid(request, 4, Fault.WRONG_NETWORK),
                        new Invalid(request, 5, Fault.TOO_EARLY),
                        new Invalid(request, 6, Fault.TOO_LATE),
                        new Invalid(request, 7, Fault.MALFORMED));
        assertThat(layer.isDispersed(0, request)).isTrue();
        assertThat(layer.read(layer.chain.certificates().getFirst()).orThrow().value())
                .containsExactly(Transaction.parse(good));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7000})
    void underLoadItCutsTenBatchesASecondWhateverTheSizeOfTransactions(int memoBytes) {
        var layer = new StorageLayer(StorageLayer.SMALL);
        for (int i = 0; i < 1000; i++) {
            layer.submit(0, 0, List.of(layer.transferAt(layer.world.wallMillis(), memoBytes)));
            layer.world.runFor(3);
        }
        layer.await(() -> layer.client(0).received(Dispersed.class).size() == 1000);

        assertThat(layer.chain.certificates()).hasSizeBetween(29, 32);
    }

    @Test
    void aRequestLargerThanABatchIsAnsweredOnceAllOfItIsCertified() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        Bytes large = layer.transferAt(layer.world.wallMillis(), 7000);

        long request = layer.submit(0, 0, Collections.nCopies(500, large));
        layer.await(() -> layer.isDispersed(0, request));

        assertThat(layer.node(0).monitor().figure("batches_certified"))
                .isGreaterThan(1)
                .isEqualTo(layer.node(0).monitor().figure("batches_cut"));
        assertThat(layer.node(0).monitor().figure("bytes_cut")).isEqualTo(500L * (large.length() + 2));
    }

    @Test
    void aMemberThatDumpsItsBooksDoesNotHoldUpAnother() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        List<Bytes> thousand = Collections.nCopies(1000, layer.transferAt(layer.world.wallMillis(), 350));
        IntStream.range(0, 200).forEach(_ -> layer.submit(1, 0, thousand));
        layer.world.runFor(5);

        long modest = layer.submit(0, 0, List.of(layer.transfer()));
        layer.await(() -> layer.isDispersed(0, modest));
        layer.world.runFor(2000);

        List<AvailabilityCertificate> batches = layer.chain.certificates();
        assertThat(layer.client(1).received(Busy.class)).hasSizeGreaterThan(150);
        assertThat(layer.client(1).received(Busy.class).size()
                        + layer.client(1).received(Dispersed.class).size())
                .isEqualTo(200);
        assertThat(layer.read(batches.getLast()).orThrow().value())
                .as("it went ahead of what the other member had queued")
                .allMatch(transaction -> transaction.bytes().equals(thousand.getFirst()));
    }

    @Test
    void batchesAreCertifiedAndReadWithTwentyOfSixtySilent() {
        var layer = new StorageLayer(StorageLayer.FULL);
        AvailabilityCertificate before = layer.order(0);
        layer.honest().stream()
                .skip(1)
                .filter(node -> before.holders().includes(node.id().index()))
                .limit(20)
                .forEach(SimNode::pause);

        AvailabilityCertificate after = layer.order(0);

        assertThat(layer.read(before).holds()).isTrue();
        assertThat(layer.read(after).holds()).isTrue();
    }

    @Test
    void withoutAQuorumOfHoldersNothingIsCertifiedUntilOneReturns() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.node(2).crash();
        layer.node(3).crash();

        long request = layer.submit(0, 0, List.of(layer.transfer()));
        layer.world.runFor(1500);
        assertThat(layer.chain.certificates()).isEmpty();

        layer.node(3).start();
        layer.await(() -> layer.isDispersed(0, request));
    }

    @Test
    void aBatchThatCannotBeCertifiedEndsInBusy() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.node(2).pause();
        layer.node(3).pause();

        assertThat(layer.takesTransfer(0)).isFalse();
    }

    @Test
    void liesFromAMinorityOfHoldersNeitherSlowABatchNorEnterItsCertificate() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 8, 9, 10, 11);
        for (int rank : new int[] {8, 9, 10}) {
            Puppet liar = layer.liar(rank);
            int waitMillis = rank == 8 ? 0 : Integer.MAX_VALUE;
            liar.on(
                    Store.class,
                    (sender, store) -> liar.send(
                            sender, new Deferred(store.signedHeader().header().id(), waitMillis)));
        }
        Puppet forger = layer.liar(11);
        forger.on(
                Store.class,
                (sender, store) -> forger.send(
                        sender,
                        new Stored(
                                store.signedHeader().header().id(),
                                store.signedHeader().signature())));

        for (int i = 0; i < 20; i++) {
            long request = layer.submit(0, 0, List.of(layer.transfer()));
            layer.world.runFor(100);
            assertThat(layer.isDispersed(0, request)).isTrue();
        }

        assertThat(layer.node(0).monitor().hasBlamed(layer.ranked(11), Fault.BAD_SIGNATURE))
                .isTrue();
        assertThat(layer.liar(8).received(Store.class))
                .as("pieces sent to one that always asks again")
                .hasSizeLessThan(20 * 8);
    }

    @Test
    void lostPiecesAndLostCertificatesAreSentAgain() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        Links.Rule pieces = layer.world.links().drop(envelope -> envelope.carries(Store.class));
        Links.Rule certificates = layer.world.links().drop(envelope -> envelope.carries(Available.class));
        long request = layer.submit(0, 0, List.of(layer.transfer()));
        layer.world.runFor(100);

        pieces.lift();
        layer.await(() -> layer.isDispersed(0, request));
        certificates.lift();
        layer.await(() -> !layer.chain.certificates().isEmpty());
        layer.world.runFor(10_000);

        assertThat(layer.chain.hasOrdered(layer.chain.certificates().getFirst().batch()))
                .isTrue();
        assertThat(layer.chain.orderers().getFirst().received(Available.class))
                .as("reminders end once it is ordered")
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aDisperserWithAWrongClockStillGetsItsBatchesOrdered(long skewMillis) {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.node(0).setClockSkew(skewMillis);
        layer.node(1).setClockSkew(-skewMillis);

        assertThat(layer.read(layer.order(0)).holds()).isTrue();
    }

    @Test
    void whileOrderingIsStoppedItSaysBusyAndAfterwardsGoesOn() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.chain.setRunning(false);
        long stranded = layer.submit(1, 0, List.of(layer.transfer()));
        layer.world.runFor(6000);
        assertThat(layer.isDispersed(1, stranded)).isTrue();
        assertThat(layer.takesTransfer(0)).isFalse();

        layer.chain.setRunning(true);

        layer.await(() -> layer.isBusy(1, stranded));
        assertThat(layer.read(layer.order(0)).holds()).isTrue();
    }

    @Test
    void itSaysBusyWhileTooFewExecutorsKeepUpToSealAnything() {
        var layer = new StorageLayer(StorageLayer.SMALL);
        layer.chain.stopExecutors(2);
        layer.world.runFor(15_000);
        assertThat(layer.takesTransfer(0)).as("with a seal's worth left").isTrue();

        layer.chain.stopExecutors(3);
        layer.world.runFor(15_000);
        assertThat(layer.takesTransfer(0)).isFalse();

        layer.chain.stopExecutors(0);
        layer.world.runFor(500);
        assertThat(layer.takesTransfer(0)).isTrue();
    }
}
