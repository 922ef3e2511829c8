package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.port.Network;
import granary.protocol.port.Writes;
import granary.protocol.wire.Wire;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Wiping every orderer, one at a time, loses nothing, although one of the peers that serve them is Byzantine. */
class RefillFromALiarTest {
    /** A quiet night of ten hours, at one empty block a second. */
    private static final int BLOCKS = 36_000;

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final List<Block> night = new ArrayList<>();

    /**
     * All that the liar sends is true and final. It only puts as many blocks under one finalization as fit in a message.
     * The honest peers' answers come too late.
     */
    @Test
    void orderersThatSayReadyCanProveTheWholeChain() {
        List<SimNode> orderers = startAfterTheNight();
        SimNode liar = orderers.getLast();
        List<SimNode> honest = orderers.subList(0, 3);
        liar.markFaulty();
        world.links()
                .rewrite(envelope -> envelope.from() == liar && envelope.message() instanceof History old
                        ? reachingDownToTheFirstBlock(old.segment())
                        : envelope.message());

        world.allowWaitsOf(60_000);
        for (SimNode node : honest) {
            SimNetwork.Rule slow =
                    world.links().hold(envelope -> envelope.from().isHonest() && envelope.carries(History.class));
            node.wipe();
            world.pollUntil(() -> node + " to be ready", node::isReady);
            slow.lift();
        }

        assertThat(honest).allMatch(SimNode::isReady);
        honest.forEach(node -> ChainReader.awaitProofOf(night.getLast().header(), world, List.of(node)));
    }

    private History reachingDownToTheFirstBlock(ChainSegment segment) {
        var blocks = new ArrayList<>(
                night.subList(0, (int) segment.blocks().getFirst().height() - 1));
        blocks.addAll(segment.blocks());
        var history = new History(new ChainSegment(blocks, segment.bridge(), segment.finalization()));
        assertThat(Wire.encode(history).length).isLessThanOrEqualTo(Network.MAX_MESSAGE_BYTES);
        return history;
    }

    /** Every orderer holds every block, each with its own finalization. */
    private List<SimNode> startAfterTheNight() {
        var writes = new Writes();
        BlockHeader parent = BlockHeader.first(world.genesis());
        for (int view = 1; view <= BLOCKS; view++) {
            Block block = Block.after(
                    parent, view, parent.timeMillis() + 1000, AvailabilityCertificate.EMPTY, Reservations.FULL);
            var finalization = new VoteCertificate(
                    Stage.finalize(block), world.keys().quorum(Layer.ORDERING, Stage.finalize(block)));
            OrdererDisk.putFinal(writes, block, finalization);
            if (view == BLOCKS) {
                OrdererDisk.putTip(writes, finalization);
            }
            night.add(block);
            parent = block.header();
        }
        world.runFor(1000L * BLOCKS);
        List<SimNode> orderers = world.genesis().ordering().nodes().stream()
                .map(id -> world.create(id, OrderingNode::new))
                .toList();
        orderers.forEach(node -> node.disk().tamper(writes));
        orderers.forEach(SimNode::start);
        world.pollUntil(() -> "the orderers", () -> orderers.stream().allMatch(SimNode::isReady));
        return orderers;
    }
}
