package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.message.StorageMessage.SignTogether;
import granary.protocol.message.StorageMessage.SignedTogether;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.verify.Fault;
import granary.storage.store.BatchKey;
import granary.storage.store.StorageTable;
import granary.testbed.sim.Observer;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimMonitor;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The disperser at rank 0 is a puppet, and tries what an honest one would not. */
class HoldingTest {
    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL, 0);
    private final SimNode holder = layer.node(1);
    private final HandCut batch = HandCut.of(layer, 0);

    @Test
    void aNewLifeSyncsThePiecesThatItFindsBeforeItSaysAnythingToAnOrderer() {
        var found = new ArrayList<HandCut>();
        var durableWhenSpeaking = new ArrayList<Boolean>();
        layer.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (from.equals(holder) && (message instanceof ChainMessage || message instanceof Acknowledged)) {
                    found.forEach(cut -> durableWhenSpeaking.add(layer.hasOnDisk(holder, cut.pieceOf(holder))));
                    found.clear();
                }
            }
        });
        for (int crash = 0; crash < 60; crash++) {
            HandCut cut = HandCut.of(layer, 0);
            byte[] key = StorageTable.PIECES.key(BatchKey.of(cut.header()));
            cut.sendTo(List.of(holder));
            layer.world.runUntil(() -> holder.disk().inspect().get(key) != null);
            holder.crash();
            if (holder.disk().inspect().get(key) != null && !holder.disk().hasDurableKey(key)) {
                found.add(cut);
            }
            holder.start();
            layer.world.runFor(1000);
        }

        assertThat(durableWhenSpeaking).isNotEmpty().containsOnly(true);
    }

    @Test
    void aPieceIsDurableBeforeItsSignatureLeavesHoweverOftenItIsSent() {
        List<Boolean> durableWhenSigned = watchSignatures(List.of(batch));

        for (int i = 0; i < 200; i++) {
            batch.sendTo(List.of(holder, holder));
            layer.world.runFor(1);
        }

        assertThat(durableWhenSigned).containsExactly(true);
        assertThat(holder.monitor().metric("pieces_kept")).isEqualTo(1);
    }

    @Test
    void aSlowSyncIsWaitedForThoughTicksPassAndAnEarlierPieceIsDurable() {
        HandCut later = HandCut.of(layer, 0);
        List<Boolean> durableWhenSigned = watchSignatures(List.of(batch, later));
        assertThat(batch.isSignedBy(holder)).isTrue();
        holder.setSlowdown(400);

        later.sendTo(List.of(holder));
        layer.await(() -> later.wasSignedBy(holder));

        assertThat(durableWhenSigned).containsOnly(true);
    }

    @Test
    void aPromiseIsRepeatedWithTheSameSignatureAfterAPowerCut() {
        assertThat(batch.isSignedBy(holder)).isTrue();
        Part first = batch.promises().remove(holder.id().index());
        holder.cutPower();
        holder.start();

        layer.world.runUntil(() -> batch.wasSignedBy(holder), 1000);
        assertThat(batch.promises().values()).containsExactly(first);
    }

    @Test
    void aPieceThatACrashLeftUnsyncedIsSyncedBeforeTheNextLifeSignsForIt() {
        var cuts = new ArrayList<HandCut>();
        List<Boolean> durableWhenSigned = watchSignatures(cuts);
        for (int crash = 0; crash < 30; crash++) {
            HandCut cut = HandCut.of(layer, 0);
            cuts.add(cut);
            cut.sendTo(List.of(holder));
            // The sync begins half way through a tick, and takes at least a millisecond.
            layer.world.runFor(3);
            layer.world.runFor(Math.floorMod(50 - layer.world.wallMillis(), 100) + 1);
            holder.restart();
            layer.world.runFor(1);
            for (int tries = 0; tries < 1000 && cut.promises().isEmpty(); tries++) {
                cut.sendTo(List.of(holder));
                layer.world.runFor(1);
            }

            assertThat(layer.hasOnDisk(holder, cut.pieceOf(holder))).isTrue();
            layer.world.runFor(200);
        }
        assertThat(durableWhenSigned).hasSizeGreaterThanOrEqualTo(30).containsOnly(true);
    }

    /** With a slow disk, a new life reaches the tip and its next tick long before its first sync ends. */
    @Test
    void aNewLifeOnASlowDiskSignsForNothingThatItHasNotSynced() {
        var cuts = new ArrayList<HandCut>();
        List<Boolean> durableWhenSigned = watchSignatures(cuts);
        for (int crash = 0; crash < 30; crash++) {
            cuts.add(HandCut.of(layer, 0));
            layer.world.runFor(Math.floorMod(40 - layer.world.wallMillis(), 100));
            cuts.getLast().sendTo(List.of(holder));
            holder.setSlowdown(100);
            layer.world.runFor(70);
            holder.restart();
            layer.awaitWorking(holder);
            holder.setSlowdown(1);
            layer.world.runFor(500);
        }

        assertThat(durableWhenSigned).isNotEmpty().containsOnly(true);
    }

    @Test
    void anotherNodesPieceIsRejected() {
        assertRejected(new Store(batch.signedHeader(), batch.pieceOf(layer.node(2))), Fault.BAD_PIECE);
    }

    @Test
    void aPieceThatIsNotUnderTheRootIsRejected() {
        Piece own = batch.pieceOf(holder);
        var altered = new Piece(own.index(), batch.pieceOf(layer.node(2)).data(), own.path());
        assertRejected(new Store(batch.signedHeader(), altered), Fault.BAD_PIECE);
    }

    @Test
    void aForgedHeaderIsRejected() {
        var forged = new SignedHeader(
                batch.header(), HandCut.of(layer, 0).signedHeader().signature());
        assertRejected(new Store(forged, batch.pieceOf(holder)), Fault.BAD_SIGNATURE);
    }

    @Test
    void nobodySpendsAnotherDispersersQuota() {
        assertRejected(HandCut.of(layer, 2).storeFor(holder), Fault.UNEXPECTED_MESSAGE);
    }

    @Test
    void aMembersTrueHeaderCountsOnlyOverThatMembersLink() {
        HandCut members = HandCut.in(layer, new MemberId(2));
        layer.client(3).send(holder.id(), members.storeFor(holder));
        layer.client(3).send(holder.id(), new PiecesOffered(List.of(members.header())));

        assertRejected(members.storeFor(holder), Fault.UNEXPECTED_MESSAGE);
        assertThat(layer.client(3).received()).isEmpty();
        assertThat(members.isSignedBy(holder)).isTrue();
    }

    @Test
    void aForgedHeaderInATicksJointCheckSpoilsNoOtherLanesBatch() {
        HandCut members = HandCut.in(layer, new MemberId(2));
        var forged = new SignedHeader(batch.header(), members.signedHeader().signature());
        layer.liar(0).send(holder.id(), new Store(forged, batch.pieceOf(holder)));

        assertThat(members.isSignedBy(holder)).isTrue();
        assertThat(batch.promises()).isEmpty();
        assertThat(holder.monitor().blames())
                .containsExactly(new SimMonitor.Blame(layer.ranked(0), Fault.BAD_SIGNATURE));
    }

    @Test
    void aStorageNodeThatGenesisGivesNoLaneCannotDisperse() {
        var larger = new StorageLayer(StorageLayer.MEDIUM, 11);

        assertThat(HandCut.of(larger, 11).isSignedBy(larger.node(1))).isFalse();
        assertThat(larger.node(1).monitor().hasBlamed(larger.ranked(11), Fault.UNEXPECTED_MESSAGE))
                .isTrue();
    }

    @Test
    void aBatchThatWouldLiveTooLongIsRejected() {
        long nowMillis = layer.world.wallMillis();
        HandCut immortal = HandCut.of(layer, 0, batch.coded(), nowMillis, nowMillis + layer.lifetimeMillis() + 1);
        assertRejected(new Store(immortal.signedHeader(), immortal.pieceOf(holder)), Fault.BAD_LIFETIME);
    }

    @Test
    void aBatchCutFarAheadOfTheChainIsNotKeptWhateverTheHoldersClockSays() {
        holder.setClockSkew(60_000);
        long laterMillis = layer.world.wallMillis() + 60_000;

        assertThat(HandCut.of(layer, 0, batch.coded(), laterMillis, laterMillis + 1000)
                        .isSignedBy(holder))
                .isFalse();
        assertThat(holder.monitor().metric("pieces_kept")).isZero();
    }

    @Test
    void anOrdererIsNeverSentAPiece() {
        batch.order(layer.honest());
        ScriptedMachine orderer = layer.chain.orderers().getFirst();

        orderer.send(
                holder.id(),
                new PieceRequest(batch.header().id(), batch.header().expiryMillis()));
        layer.await(() -> holder.monitor().hasBlamed(NodeId.ordering(0), Fault.UNEXPECTED_MESSAGE));
        layer.world.runFor(100);

        assertThat(orderer.received(Pieces.class)).isEmpty();
    }

    @Test
    void aGreedyReaderIsRefusedWhileAnExecutorIsServed() {
        HandCut large = HandCut.of(layer, 0, HandCut.code(layer).encode(new byte[BatchHeader.MAX_LENGTH]));
        large.order(layer.honest());
        holder.restart();
        layer.awaitWorking(holder);
        var request = new PieceRequest(large.header().id(), large.header().expiryMillis());
        ScriptedMachine executor = layer.chain.executors().getFirst();
        int unasked = executor.received(Pieces.class).size();

        IntStream.range(0, 4000).forEach(_ -> layer.client(1).send(holder.id(), request));
        layer.world.runFor(3);
        executor.send(holder.id(), request);
        layer.world.runFor(10);

        assertThat(executor.received(Pieces.class).stream().skip(unasked))
                .containsExactly(new Pieces(request.batch(), List.of(large.pieceOf(holder))));
        layer.world.runFor(1000);
        assertThat(layer.client(1).received(Pieces.class))
                .hasSize(4000)
                .filteredOn(answer -> !answer.pieces().isEmpty())
                .hasSizeBetween(200, 600);
    }

    @Test
    void executorsAreSentThePlainPiecesUnaskedAndNoOthers() {
        HandCut.of(layer, 0).order(layer.honest());

        for (ScriptedMachine executor : layer.chain.executors()) {
            assertThat(executor.received(Forwarded.class))
                    .flatExtracting(Forwarded::pieces)
                    .extracting(store -> store.piece().index())
                    .isNotEmpty()
                    .doesNotHaveDuplicates()
                    .isSubsetOf(0, 1);
        }
    }

    @Test
    void anOrdererThatAsksGetsNoSignatureForAPieceThatIsUnknownOrNotYetDurable() {
        List<Boolean> durableWhenSigned = watchSignatures(List.of(batch));
        ScriptedMachine orderer = layer.chain.orderers().getLast();
        var request = new SignAlone(List.of(batch.header()));
        orderer.send(holder.id(), request);
        layer.world.runFor(100);
        holder.setSlowdown(100);

        batch.sendTo(List.of(holder));
        for (int tries = 0; tries < 200; tries++) {
            orderer.send(holder.id(), request);
            layer.world.runFor(10);
        }

        assertThat(durableWhenSigned).hasSizeGreaterThan(2).containsOnly(true);
    }

    @Test
    void aJointSignatureLeavesOutWhatIsUnknownOrNotYetDurableAndHasARate() {
        HandCut unknown = HandCut.in(layer, new MemberId(2));
        HandCut syncing = HandCut.in(layer, new MemberId(3));
        assertThat(batch.isSignedBy(holder)).isTrue();
        ScriptedMachine orderer = layer.chain.orderers().getLast();
        var request = new SignTogether(
                7,
                List.of(
                        unknown.header().id(),
                        batch.header().id(),
                        syncing.header().id()));

        syncing.sendTo(List.of(holder));
        IntStream.range(0, 1000).forEach(_ -> orderer.send(holder.id(), request));
        layer.world.runUntil(() -> !orderer.received(SignedTogether.class).isEmpty());
        assertThat(syncing.wasSignedBy(holder)).isFalse();
        layer.world.runFor(50);

        var signature = layer.world
                .keys()
                .identity(holder.id())
                .sign(Acknowledgement.held(List.of(batch.header().id())));
        assertThat(orderer.received(SignedTogether.class))
                .startsWith(new SignedTogether(7, List.of(0, 2), signature))
                .hasSizeLessThan(SignAlone.BURST);
    }

    @Test
    void anOrdererThatAsksGetsNoSignatureForAPieceThatHasExpired() {
        assertThat(batch.isSignedBy(holder)).isTrue();
        layer.world.runFor(layer.lifetimeMillis());
        layer.outlive(batch.header(), List.of(holder));

        layer.chain.orderers().getLast().send(holder.id(), new SignAlone(List.of(batch.header())));
        layer.world.runFor(100);

        assertThat(holder.monitor().metric("acknowledgements_signed_alone")).isZero();
    }

    @Test
    void anOrdererThatAsksEndlesslyCostsOneSignatureAndTakesNothingFromTheOthers() {
        HandCut other = HandCut.in(layer, new MemberId(3));
        other.sendTo(List.of(holder));
        assertThat(batch.isSignedBy(holder)).isTrue();
        layer.world.runFor(20);
        List<ScriptedMachine> orderers = layer.chain.orderers();
        orderers.forEach(ScriptedMachine::forgetReceived);
        var request = new SignAlone(List.of(batch.header()));

        IntStream.range(0, 1000).forEach(_ -> orderers.get(1).send(holder.id(), request));
        layer.world.runFor(10);
        orderers.get(2).send(holder.id(), request);
        layer.world.runFor(50);

        assertThat(holder.monitor().metric("acknowledgements_signed_alone")).isEqualTo(1);
        assertThat(orderers.get(0).received(Acknowledged.class)).isEmpty();
        assertThat(orderers.get(1).received(Acknowledged.class)).hasSizeBetween(1, 3 * SignAlone.BURST);
        assertThat(orderers.get(2).received(Acknowledged.class))
                .extracting(answer -> answer.acknowledgement().batches())
                .containsExactly(List.of(batch.signedHeader()));
    }

    @Test
    void anAnswerAlsoNamesTheLanesLastBatchesAndNoOtherLanes() {
        var ofLane = new ArrayList<SignedHeader>();
        for (int i = 0; i < SignAlone.MAX_OF_LANE + 2; i++) {
            HandCut cut = HandCut.in(layer, new MemberId(3));
            cut.sendTo(List.of(holder));
            HandCut.in(layer, new MemberId(2)).sendTo(List.of(holder));
            ofLane.add(cut.signedHeader());
            layer.world.runFor(200);
        }
        ScriptedMachine orderer = layer.chain.orderers().getLast();
        orderer.forgetReceived();

        orderer.send(
                holder.id(),
                new SignAlone(List.of(ofLane.get(SignAlone.MAX_OF_LANE).header())));
        layer.world.runFor(50);

        assertThat(orderer.received(Acknowledged.class))
                .extracting(answer -> answer.acknowledgement().batches())
                .containsOnlyOnce(ofLane.subList(1, SignAlone.MAX_OF_LANE + 1));
    }

    /** For each time that the holder sends its signature for one of these, whether the piece would outlast a power cut. */
    private List<Boolean> watchSignatures(List<HandCut> cuts) {
        var durableWhenSigned = new ArrayList<Boolean>();
        layer.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (message instanceof Acknowledged(Acknowledgement acknowledgement, var _)) {
                    cuts.stream()
                            .filter(cut -> acknowledgement.batches().contains(cut.signedHeader()))
                            .forEach(cut -> durableWhenSigned.add(layer.hasOnDisk(holder, cut.pieceOf(holder))));
                }
            }
        });
        return durableWhenSigned;
    }

    private void assertRejected(Store store, Fault fault) {
        layer.liar(0).send(holder.id(), store);
        layer.world.runFor(500);

        assertThat(holder.monitor().hasBlamed(layer.ranked(0), fault)).isTrue();
        assertThat(layer.chain.orderers().getFirst().received(Acknowledged.class))
                .isEmpty();
        assertThat(layer.chain.executors().getFirst().received()).isEmpty();
        assertThat(holder.monitor().metric("pieces_kept")).isZero();
    }
}
