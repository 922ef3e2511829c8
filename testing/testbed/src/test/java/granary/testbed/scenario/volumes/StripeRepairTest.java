package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.ImmutableFiles;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder that has lost everything signs again at once, and repairs its volumes behind that. */
class StripeRepairTest {
    @Test
    void aWipedHolderSignsWithoutItsHistoryAndIsReadyOnlyWithIt() {
        var packing = new PackingLedger(1, NetworkSize.SMALL);
        SimNode node = packing.ledger.storage().getLast();
        packing.payFor(12_000);
        packing.awaitPacked(List.of(node));
        var before = node.disk().copy().files();
        SimNetwork.Rule noRepair = packing.world
                .links()
                .drop(sent -> sent.to().equals(node)
                        && (sent.carries(StorageMessage.Pieces.class)
                                || sent.carries(StorageMessage.StripePieces.class)));

        node.wipe();

        packing.world.runUntil(() -> node.status().state() == NodeStatus.State.REFILLING, 2000);
        SimNode other = packing.ledger.storage().getFirst();
        other.crash();
        packing.payFor(12_000);
        assertThat(node.isReady()).isFalse();
        other.start();
        noRepair.lift();
        packing.demandHistoryWith(node);
        assertThat(node.disk().files().durable()).containsAllEntriesOf(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itJumpsAndRepairsInBulkNewestFirstBesideAThirdThatIsSilentOrLies(boolean lying) {
        var packing = new PackingLedger(2, new NetworkSize(4, 15, 4));
        SimWorld world = packing.world;
        SimNode node = packing.ledger.storage().getLast();
        packing.payFor(8000);
        world.runFor(15_000);
        packing.awaitPacked(packing.ledger.storage());
        var before = node.disk().copy().files();
        List<SimNode> faulty = packing.ledger.storage().subList(0, 5);
        faulty.forEach(SimNode::markFaulty);
        world.links()
                .drop(sent -> sent.carries(StorageMessage.Pieces.class)
                        || (!lying && faulty.contains(sent.from()) && sent.carries(StorageMessage.StripePieces.class)));
        world.links()
                .rewrite(sent ->
                        faulty.contains(sent.from()) && sent.message() instanceof StorageMessage.StripePieces answer
                                ? falsified(answer)
                                : sent.message());
        withholdOldBlocks(world, node);
        var order = new ArrayList<Long>();
        world.observe(new Observer() {
            @Override
            public void fileChanged(SimNode writer, ImmutableFiles.Name name) {
                if (writer.equals(node) && name.number() < 5) {
                    order.add(name.number());
                }
            }
        });

        node.wipe();

        world.runUntil(() -> node.status().detail().matches("lacks \\d+ volumes, about \\d+ seconds to go.*"), 3000);
        world.runUntil(() -> node.monitor().metric("files_missing") == 0, 4000);
        packing.demandHistoryWith(node);
        assertThat(node.disk().files().durable()).containsAllEntriesOf(before);
        assertThat(order).hasSize(10).isSortedAccordingTo(Comparator.reverseOrder());
    }

    /** Every holder sleeps through the block that orders a batch which all have signed for. */
    @Test
    void aPieceThatWasOrderedInSkippedBlocksDoesNotExpire() {
        var packing = new PackingLedger(3, NetworkSize.SMALL);
        SimWorld world = packing.world;
        List<SimNode> holders = packing.ledger.storage();
        holders.forEach(holder -> holder.disk().files().setRoom(0));
        SimNetwork.Rule asleep =
                world.links().drop(sent -> sent.to().isIn(Layer.STORAGE) && sent.message() instanceof ChainMessage);
        packing.payFor(500);
        world.runFor(30_000);
        holders.forEach(holder -> withholdOldBlocks(world, holder));

        asleep.lift();
        world.runFor(15_000);

        assertThat(holders)
                .allMatch(holder -> holder.monitor().metric("chain_jumps") > 0
                        && PackingLedger.piecesInDatabase(holder) > 0
                        && !holder.isReady());
        holders.forEach(holder -> holder.disk().files().setRoom(Long.MAX_VALUE));
        packing.demandHistoryWith(holders.getFirst());
    }

    /** A short chain is otherwise followed before the node can jump. */
    private static void withholdOldBlocks(SimWorld world, SimNode node) {
        world.links()
                .drop(sent -> sent.from().equals(node)
                        && sent.message() instanceof ChainMessage.BlocksRequest(long fromHeight)
                        && fromHeight <= 2 * PackingLedger.VOLUME_BLOCKS);
    }

    private static Message falsified(StorageMessage.StripePieces answer) {
        var pieces = new TreeMap<>(answer.pieces());
        pieces.replaceAll((_, piece) ->
                new Piece(piece.index(), Bytes.wrap(new byte[piece.data().length()]), piece.path()));
        return new StorageMessage.StripePieces(answer.request(), pieces, 0);
    }
}
