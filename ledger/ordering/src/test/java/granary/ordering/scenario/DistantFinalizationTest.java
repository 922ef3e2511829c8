package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.port.Writes;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The orderers hold a long chain in which only the last block has a finalization. */
class DistantFinalizationTest {
    private static final int BLOCKS = 32_000;

    enum Lie {
        NO_HEADERS,
        ONE_HEADER_JUST_IN_TIME,
        FALSE_HEADERS,
        ONE_BLOCK_AT_A_TIME,
        FALSE_BLOCKS,
        FALSE_FINALIZED_HEADER
    }

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final List<Block> chain = new ArrayList<>();
    private final List<SimNode> orderers = startOnTheChain();

    /** The honest answers are late, so the liar wins every race. Only the true chain leads up to the last block. */
    @ParameterizedTest
    @EnumSource
    void liarNeitherStallsNorMisleadsAFollower(Lie lie) {
        SimNode liar = orderers.getLast();
        liar.markFaulty();
        world.links().rewrite(envelope -> {
            if (!envelope.carries(Blocks.class) && !envelope.carries(Headers.class)) {
                return envelope.message();
            }
            return envelope.from() == liar ? told(lie, envelope) : later(350, envelope, envelope.message());
        });
        world.allowWaitsOf(15_000);

        ChainReader.awaitProofOf(chain.getLast().header(), world, orderers);
    }

    @Test
    void refillingOrdererTakesNoFalseBlocks() {
        SimNode liar = orderers.getLast();
        SimNode wiped = orderers.getFirst();
        liar.markFaulty();
        world.links().rewrite(envelope -> switch (envelope.message()) {
            case History(var segment)
            when segment.isDetached() ->
                envelope.from() == liar ? new History(forged(segment)) : later(2000, envelope, envelope.message());
            default -> envelope.message();
        });
        world.allowWaitsOf(30_000);

        wiped.wipe();
        world.pollUntil(() -> wiped + " to refill", wiped::isReady);

        assertThat(wiped.monitor().hasBlamed(liar.id(), Fault.BROKEN_CHAIN)).isTrue();
        ChainReader.awaitProofOf(chain.getLast().header(), world, List.of(wiped));
    }

    @Test
    void scrubberChecksTheBlocksFarBelowAFinalization() {
        SimNode node = orderers.getFirst();
        Block altered = altered(chain.get(100));
        node.markFaulty();
        node.disk().tamper(new Writes().put(OrderingTable.FINAL_BLOCKS.key(altered.height()), altered.encode()));

        world.runUntil(node::hasStoppedOnUnreadableData, 10_000);

        world.runFor(20_000);
        assertThat(orderers.subList(1, 4))
                .allMatch(peer -> peer.isReady() && peer.monitor().metric("scrub_passes") == 1);
    }

    private @Nullable Message told(Lie lie, SimMessage envelope) {
        return switch (envelope.message()) {
            case Headers _ when lie == Lie.NO_HEADERS -> null;
            case Headers(var page)
            when lie == Lie.ONE_HEADER_JUST_IN_TIME -> later(450, envelope, new Headers(List.of(page.getLast())));
            case Headers(var page)
            when lie == Lie.FALSE_HEADERS ->
                new Headers(List.of(altered(blockOf(page.getLast())).header()));
            case Blocks(var segment) when lie == Lie.ONE_BLOCK_AT_A_TIME -> new Blocks(segment.detachedThrough(0));
            case Blocks(var segment) when lie == Lie.FALSE_BLOCKS -> new Blocks(forged(segment));
            case Blocks(var segment)
            when lie == Lie.FALSE_FINALIZED_HEADER ->
                new Blocks(new ChainSegment(
                        segment.blocks().subList(0, 1),
                        List.of(altered(chain.get(BLOCKS / 2)).header()),
                        segment.finalization()));
            default -> envelope.message();
        };
    }

    /** Blocks that follow one another and the true chain below them, under the true finalization. */
    private ChainSegment forged(ChainSegment segment) {
        var blocks = new ArrayList<>(List.of(altered(segment.blocks().getFirst())));
        while (blocks.size() < segment.blocks().size()) {
            blocks.add(emptyAfter(blocks.getLast().header(), 2));
        }
        return new ChainSegment(blocks, segment.bridge(), segment.finalization());
    }

    private Block altered(Block real) {
        int index = (int) real.height() - 1;
        return emptyAfter(
                index == 0
                        ? BlockHeader.first(world.genesis())
                        : chain.get(index - 1).header(),
                1);
    }

    private Block blockOf(BlockHeader header) {
        return chain.get((int) header.height() - 1);
    }

    private @Nullable Message later(long millis, SimMessage envelope, Message message) {
        world.after(millis, () -> world.links().inject(new SimMessage(envelope.from(), envelope.to(), message)));
        return null;
    }

    private static Block emptyAfter(BlockHeader parent, long millis) {
        return Block.after(
                parent,
                parent.view() + 1,
                parent.timeMillis() + millis,
                AvailabilityCertificate.EMPTY,
                Reservations.FULL);
    }

    private List<SimNode> startOnTheChain() {
        var writes = new Writes();
        for (BlockHeader parent = BlockHeader.first(world.genesis());
                chain.size() < BLOCKS;
                parent = chain.getLast().header()) {
            chain.add(emptyAfter(parent, 100));
            writes.put(
                    OrderingTable.FINAL_BLOCKS.key(chain.size()),
                    chain.getLast().encode());
        }
        Vote vote = Stage.finalize(chain.getLast());
        var finalization = new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
        OrdererDisk.putFinal(writes, chain.getLast(), finalization);
        OrdererDisk.putTip(writes, finalization);
        world.runFor(100L * BLOCKS);
        List<SimNode> nodes = world.genesis().ordering().nodes().stream()
                .map(id -> world.create(id, OrderingNode::new))
                .toList();
        nodes.forEach(node -> node.disk().tamper(writes));
        nodes.forEach(SimNode::start);
        world.pollUntil(() -> "the orderers", () -> nodes.stream().allMatch(SimNode::isReady));
        return nodes;
    }
}
