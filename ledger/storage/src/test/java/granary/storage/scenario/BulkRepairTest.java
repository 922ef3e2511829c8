package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A holder gets the pieces that it has missed with few requests. */
class BulkRepairTest {
    private static final int MISSED = 60;

    private enum Peers {
        HONEST,
        SILENT,
        LEAVE_OUT_THE_LAST,
        SPOIL_THE_LAST
    }

    private final StorageLayer layer = new StorageLayer(StorageLayer.MEDIUM);
    private final SimNode node = layer.node(11);

    @ParameterizedTest
    @EnumSource(Peers.class)
    void gapsAreFilledInBulkWhateverAThirdOfThePeersDo(Peers conduct) {
        miss(MISSED);
        List<SimNode> faulty = layer.honest().subList(5, 9);
        faulty.forEach(SimNode::markFaulty);
        layer.world
                .links()
                .rewrite(sent -> faulty.contains(sent.from()) ? as(conduct, sent.message()) : sent.message());

        layer.world.runUntil(() -> repaired() == MISSED, 11_000);

        assertThat(node.monitor().metric("pieces.single_requests")).isZero();
        assertThat(node.monitor().metric("pieces.bulk_requests")).isBetween(4L, conduct == Peers.HONEST ? 5L : 12L);
        layer.settle(List.of(node));
        assertThat(layer.chain.certificates()).allMatch(batch -> layer.servesOwnPiece(node, batch.header()));
    }

    /** Only the answer for a single batch can carry the proof of a wrong coding, or come from a leaver. */
    @Test
    void whatNoAnswerInBulkBringsIsFetchedSingly() {
        miss(3);
        layer.world.links().drop(sent -> sent.carries(StripePieces.class));

        layer.world.runUntil(() -> repaired() == 3, 20_000);

        assertThat(node.monitor().metric("pieces.bulk_requests")).isPositive();
    }

    @Test
    void gapsWaitForACrowdedMachineButNotForEver() {
        node.setCrowded(true);
        miss(2);

        assertThat(layer.world.reaches(() -> repaired() > 0, 25_000)).isFalse();
        layer.world.runUntil(() -> repaired() == 2, 8000);
    }

    @Test
    void aTrickleOfGapsIsGatheredAndSlowAnswersAreNotHedged() {
        node.setCrowded(true);
        miss(2);
        layer.world.runUntil(() -> repaired() == 2, 40_000);
        miss(150);
        layer.world.runUntil(() -> repaired() == 152, 40_000);
        long bulkBefore = node.monitor().metric("pieces.bulk_requests");
        layer.world.links().delay(sent -> sent.carries(StripePieces.class) ? 500 : 0);
        layer.world.links().drop(sent -> sent.to().equals(node) && sent.carries(Store.class));

        for (int block = 0; block < MISSED; block++) {
            IntStream.range(0, 2).forEach(layer::submitTransfer);
            layer.world.runFor(200);
        }

        layer.world.runUntil(() -> repaired() == 152 + 2 * MISSED, 6000);
        // The twelve seconds have at most five waves, each of which asks four peers.
        assertThat(node.monitor().metric("pieces.bulk_requests") - bulkBefore).isLessThanOrEqualTo(20);
    }

    @Test
    void anOwedPieceDoesNotWaitForACrowdedMachine() {
        SimDisk.Copy backup = node.disk().copy();
        layer.honest().subList(5, 9).forEach(SimNode::pause);
        layer.order(0);
        node.setCrowded(true);

        node.rollBack(backup);

        layer.world.runUntil(() -> repaired() == 1, 2000);
    }

    private void miss(int batches) {
        SimNetwork.Rule passedOver =
                layer.world.links().drop(sent -> sent.to().equals(node) && sent.carries(Store.class));
        for (int cut = 0; cut < batches; cut += 5) {
            IntStream.range(0, Math.min(5, batches - cut)).forEach(layer::submitTransfer);
            layer.world.runFor(200);
        }
        layer.await(() -> node.monitor().metric("pieces_missing") == batches);
        passedOver.lift();
    }

    private long repaired() {
        return node.monitor().metric("pieces_repaired");
    }

    private static @Nullable Message as(Peers conduct, Message message) {
        if (conduct == Peers.SILENT && (message instanceof StripePieces || message instanceof Pieces)) {
            return null;
        }
        if (conduct == Peers.HONEST || !(message instanceof StripePieces answer)) {
            return message;
        }
        var pieces = new TreeMap<>(answer.pieces());
        var last = pieces.pollLastEntry();
        if (conduct == Peers.SPOIL_THE_LAST) {
            Piece piece = last.getValue();
            byte[] data = piece.data().array().clone();
            data[0] ^= 1;
            pieces.put(last.getKey(), new Piece(piece.index(), Bytes.wrap(data), piece.path()));
        }
        return new StripePieces(answer.request(), pieces, 0);
    }
}
