package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage.MissedPieces;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A holder gets the pieces that it has missed from their dispersers, and rebuilds only the rest. */
class MissedPiecesTest {
    private enum Forgery {
        SPOILT,
        ANOTHER_HOLDERS
    }

    @Test
    void aHolderThatWasDownFetchesNothing() {
        var layer = new StorageLayer(StorageLayer.MEDIUM);
        SimNode node = layer.node(11);
        node.crash();
        layer.world.runFor(200);
        for (int round = 0; round < 10; round++) {
            IntStream.range(0, 5).forEach(layer::submitTransfer);
            layer.world.runFor(200);
        }

        layer.world.runFor(1000);
        node.restart();
        layer.world.allowWaitsOf(12_000);
        layer.settle(List.of(node));

        assertThat(node.monitor().metric("pieces_repaired")).isEqualTo(50);
        assertThat(requestsOf(node)).isZero();
        assertThat(layer.chain.certificates()).allMatch(batch -> layer.servesOwnPiece(node, batch.header()));
    }

    @Test
    void aPieceThatComesAfterItsBlockIsNotRebuilt() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0);
        SimNode node = layer.node(11);
        HandCut batch = orderedWithout(layer, node);

        batch.sendTo(List.of(node));
        layer.world.runUntil(() -> node.monitor().metric("pieces_repaired") == 1, 12_000);

        assertThat(requestsOf(node)).isZero();
        assertThat(layer.servesOwnPiece(node, batch.header())).isTrue();
    }

    @Test
    void aHolderThatIsTooFarBehindToTakePiecesKeepsThemForItsRepair() {
        var layer = new StorageLayer(StorageLayer.MEDIUM);
        SimNode node = layer.node(11);
        SimNetwork.Rule behind =
                layer.world.links().drop(sent -> sent.to().equals(node) && sent.carries(ChainMessage.class));
        for (int batch = 0; batch < 80; batch++) {
            layer.submitTransfer(0);
            layer.world.runFor(200);
        }
        layer.world.runFor(1000);

        behind.lift();
        layer.world.allowWaitsOf(15_000);
        layer.settle(List.of(node));

        assertThat(node.monitor().metric("pieces_repaired")).isPositive();
        assertThat(requestsOf(node)).isZero();
    }

    @ParameterizedTest
    @EnumSource(Forgery.class)
    void aFalsePieceIsRebuilt(Forgery forgery) {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0);
        SimNode node = layer.node(11);
        HandCut batch = orderedWithout(layer, node);
        Piece own = batch.pieceOf(node);
        byte[] spoilt = own.data().array().clone();
        spoilt[0] ^= 1;
        Piece sent = switch (forgery) {
            case SPOILT -> new Piece(own.index(), Bytes.wrap(spoilt), own.path());
            case ANOTHER_HOLDERS -> batch.pieceOf(layer.node(10));
        };

        layer.liar(0).send(node.id(), new MissedPieces(List.of(new Store(batch.signedHeader(), sent))));
        layer.world.runUntil(() -> node.monitor().metric("pieces_repaired") == 1, 12_000);

        assertThat(layer.servesOwnPiece(node, batch.header())).isTrue();
    }

    @Test
    void aFloodOfMissedPiecesPushesOutOnlyItsOwn() {
        var layer = new StorageLayer(StorageLayer.MEDIUM, 0, 1);
        SimNode node = layer.node(11);
        HandCut flooders = HandCut.of(layer, 1);
        flooders.order(othersThan(node, layer));
        HandCut honest = orderedWithout(layer, node);
        layer.liar(0).send(node.id(), new MissedPieces(List.of(honest.storeFor(node))));
        layer.liar(1).send(node.id(), new MissedPieces(List.of(flooders.storeFor(node))));

        var junk =
                new Piece(0, Bytes.wrap(new byte[1 << 20]), honest.pieceOf(node).path());
        for (int megabyte = 0; megabyte < 17; megabyte++) {
            layer.world.runFor(50);
            layer.liar(1)
                    .send(
                            node.id(),
                            new MissedPieces(
                                    List.of(new Store(HandCut.of(layer, 1).signedHeader(), junk))));
        }
        layer.world.runUntil(() -> node.monitor().metric("pieces_repaired") == 2, 12_000);

        assertThat(node.monitor().metric("pieces_from_dispersers")).isOne();
        assertThat(layer.servesOwnPiece(node, honest.header())).isTrue();
    }

    private static List<SimNode> othersThan(SimNode node, StorageLayer layer) {
        return layer.honest().stream().filter(each -> !each.equals(node)).toList();
    }

    private static HandCut orderedWithout(StorageLayer layer, SimNode node) {
        HandCut batch = HandCut.of(layer, 0);
        batch.order(othersThan(node, layer));
        layer.await(() -> node.height() >= layer.chain.tip().height());
        return batch;
    }

    private static long requestsOf(SimNode node) {
        return node.monitor().metric("pieces.single_requests") + node.monitor().metric("pieces.bulk_requests");
    }
}
