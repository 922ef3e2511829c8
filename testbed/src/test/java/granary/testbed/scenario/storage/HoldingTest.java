package granary.testbed.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import granary.protocol.verify.Fault;
import granary.testbed.sim.Observer;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The disperser at rank 0 is a puppet, and tries what an honest one would not. */
class HoldingTest {
    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL, 0);
    private final SimNode holder = layer.node(1);
    private final HandCut batch = HandCut.of(layer, 0);

    @Test
    void aPieceIsDurableBeforeItsSignatureLeavesHoweverOftenItIsSent() {
        var durableWhenSigned = new ArrayList<Boolean>();
        layer.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (message instanceof Stored) {
                    durableWhenSigned.add(layer.hasOnDisk(holder, batch.pieceOf(holder)));
                }
            }
        });

        for (int i = 0; i < 20; i++) {
            batch.sendTo(List.of(holder, holder));
            layer.world.runFor(1);
        }

        assertThat(durableWhenSigned).isNotEmpty().containsOnly(true);
        assertThat(holder.monitor().figure("pieces_kept")).isEqualTo(1);
    }

    @Test
    void aRepeatGetsTheSameSignatureEvenAfterAPowerCut() {
        assertThat(batch.isSignedBy(holder)).isTrue();
        SortedMap<Integer, Signature> first = batch.promises();
        holder.cutPower();
        holder.start();
        layer.await(holder::isReady);

        assertThat(batch.isSignedBy(holder)).isTrue();
        assertThat(batch.promises()).isEqualTo(first);
    }

    @Test
    void aPieceThatACrashLeftUnsyncedIsSyncedBeforeTheNextLifeSignsForIt() {
        for (int crash = 0; crash < 30; crash++) {
            HandCut cut = HandCut.of(layer, 0);
            cut.sendTo(List.of(holder));
            layer.world.runFor(2);
            holder.restart();
            layer.world.runFor(1);
            for (int tries = 0; tries < 1000 && cut.promises().isEmpty(); tries++) {
                cut.sendTo(List.of(holder));
                layer.world.runFor(1);
            }

            assertThat(layer.hasOnDisk(holder, cut.pieceOf(holder))).isTrue();
            layer.world.runFor(200);
        }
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
        HandCut others = HandCut.of(layer, 2);
        assertRejected(new Store(others.signedHeader(), others.pieceOf(holder)), Fault.UNEXPECTED_MESSAGE);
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
        assertThat(holder.monitor().figure("pieces_kept")).isZero();
    }

    @Test
    void anOrdererIsNeverSentAPiece() {
        batch.order(layer.honest());
        Puppet orderer = layer.chain.orderers().getFirst();

        orderer.send(
                holder.id(),
                new PieceRequest(batch.header().id(), batch.header().expiryMillis()));
        layer.await(() -> holder.monitor().hasBlamed(NodeId.ordering(0), Fault.UNEXPECTED_MESSAGE));
        layer.world.runFor(100);

        assertThat(orderer.received(Pieces.class)).isEmpty();
    }

    @Test
    void aGreedyReaderIsRefusedWhileAnExecutorIsServed() {
        HandCut large = HandCut.of(layer, 0, HandCut.code(layer).encode(new byte[1 << 20]));
        large.order(layer.honest());
        holder.restart();
        layer.await(holder::isReady);
        var request = new PieceRequest(large.header().id(), large.header().expiryMillis());
        Puppet executor = layer.chain.executors().getFirst();
        int unasked = executor.received(Pieces.class).size();

        IntStream.range(0, 2000).forEach(_ -> layer.client(1).send(holder.id(), request));
        layer.world.runFor(3);
        executor.send(holder.id(), request);
        layer.world.runFor(10);

        assertThat(executor.received(Pieces.class).stream().skip(unasked))
                .containsExactly(new Pieces(request.batch(), List.of(large.pieceOf(holder))));
        layer.world.runFor(1000);
        assertThat(layer.client(1).received(Pieces.class))
                .hasSize(2000)
                .filteredOn(answer -> !answer.pieces().isEmpty())
                .hasSizeBetween(100, 300);
    }

    @Test
    void executorsAreSentThePlainPiecesUnaskedAndNoOthers() {
        HandCut.of(layer, 0).order(layer.honest());

        for (Puppet executor : layer.chain.executors()) {
            assertThat(executor.received(Pieces.class))
                    .extracting(sent -> sent.pieces().getFirst().index())
                    .isNotEmpty()
                    .doesNotHaveDuplicates()
                    .isSubsetOf(0, 1);
        }
    }

    private void assertRejected(Store store, Fault fault) {
        layer.liar(0).send(holder.id(), store);
        layer.world.runFor(500);

        assertThat(holder.monitor().hasBlamed(layer.ranked(0), fault)).isTrue();
        assertThat(layer.liar(0).received(Stored.class)).isEmpty();
        assertThat(holder.monitor().figure("pieces_kept")).isZero();
    }
}
