package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Decision;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Real orderers that go through changes of epoch. The holders are only ever ready, and the executors only echo an opening block. It
 * fails the test if an honest key casts conflicting votes, or if honest orderers serve two blocks of one height.
 */
final class Boundary {
    final SimWorld world;
    final List<Proposed> proposals = new ArrayList<>();
    private final Map<PublicKey, Map<Long, Set<Vote>>> votes = new HashMap<>();
    private final NavigableMap<Long, Block> chain = new TreeMap<>();

    Boundary(long seed) {
        this(seed, 4, _ -> {});
    }

    Boundary(long seed, int orderers, Consumer<SimWorld> beforeStart) {
        world = new SimWorld(seed, new NetworkSize(orderers, 4, 4));
        world.allowWaitsOf(15_000);
        world.observe(new Watcher());
        for (NodeId id : world.genesis().nodes()) {
            world.create(
                    id,
                    id.layer() == Layer.ORDERING ? OrderingNode::new : (_, host, _) -> new StandIn(id.layer(), host));
        }
        beforeStart.accept(world);
        world.nodes().forEach(SimNode::start);
        awaitEpoch(0);
    }

    List<SimNode> orderers() {
        return world.nodes(Layer.ORDERING);
    }

    SimNode orderer(int index) {
        return world.node(NodeId.ordering(index));
    }

    SimAmendment replacing(int... seats) {
        var amendment = new SimAmendment(world);
        IntStream.of(seats).forEach(seat -> amendment.replace(NodeId.ordering(seat), OrderingNode::new));
        return amendment;
    }

    Block block(long height) {
        return chain.get(height);
    }

    BlockHeader tip() {
        return chain.lastEntry().getValue().header();
    }

    Set<Vote> votesOf(SimNode node, long view) {
        return votes.getOrDefault(node.key(), Map.of()).getOrDefault(view, Set.of());
    }

    <P extends Proposed> List<P> proposals(Class<P> kind) {
        return proposals.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    OpeningProposal awaitOpeningProposal() {
        world.runUntil(() -> !proposals.isEmpty() && proposals.getLast() instanceof OpeningProposal);
        return (OpeningProposal) proposals.getLast();
    }

    /** Waits until every honest orderer is ready in that epoch, and has voted in a view that is later than this call. */
    void awaitEpoch(long number) {
        long fromView = Math.max(
                Epoch.openingViewOf(number),
                proposals.stream().mapToLong(Proposed::view).max().orElse(0));
        world.pollUntil(
                () -> "epoch " + number,
                () -> world.epoch().number() == number
                        && !chain.isEmpty()
                        && tip().view() > fromView
                        && orderers().stream()
                                .filter(SimNode::isHonest)
                                .allMatch(node -> node.isReady()
                                        && !votesOf(node, tip().view()).isEmpty()));
    }

    void assertHoldsWholeChain(SimNode node) {
        Disk disk = node.disk().inspect();
        for (long height = 1; height <= world.epoch().start().height(); height++) {
            assertThat(disk.get(OrderingTable.FINAL_BLOCKS.key(height)))
                    .as("block %d at %s", height, node)
                    .isEqualTo(block(height).encode());
        }
        world.verifier()
                .handovers()
                .forEach(handover -> assertThat(disk.get(OrderingTable.FINALIZATIONS.key(
                                handover.header().height())))
                        .isNotNull());
    }

    static boolean casts(SimMessage envelope, Vote.Choice choice) {
        return envelope.message() instanceof Cast(var vote) && vote.statement().choice() == choice;
    }

    private final class Watcher implements Observer {
        @Override
        public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
            if (message instanceof Proposed proposal) {
                proposals.add(proposal);
            }
            if (from instanceof SimNode node && !node.wasEverFaulty()) {
                switch (message) {
                    case Proposed proposal -> onVote(node, proposal.vote().statement());
                    case Cast(var vote) when vote.signer() == node.id().index() -> onVote(node, vote.statement());
                    case Blocks(var segment) ->
                        segment.blocks()
                                .forEach(block -> assertThat(chain.computeIfAbsent(block.height(), _ -> block))
                                        .isEqualTo(block));
                    default -> {}
                }
            }
        }

        private void onVote(SimNode voter, Vote vote) {
            Set<Vote> cast = votes.computeIfAbsent(voter.key(), _ -> new HashMap<>())
                    .computeIfAbsent(vote.view(), _ -> new HashSet<>());
            assertThat(cast).as("the votes of %s", voter).noneMatch(vote::conflictsWith);
            cast.add(vote);
        }
    }

    private final class StandIn implements Machine {
        private static final long ASK_MILLIS = 50;

        private final Layer layer;
        private final Host host;
        private long height;

        StandIn(Layer layer, Host host) {
            this.layer = layer;
            this.host = host;
        }

        @Override
        public void start() {
            if (layer == Layer.EXECUTION) {
                host.clock()
                        .every(
                                ASK_MILLIS,
                                () -> host.network()
                                        .sendToAll(
                                                host.membership()
                                                        .epoch()
                                                        .ordering()
                                                        .nodes(),
                                                new BlocksRequest(height + 1)));
            }
        }

        @Override
        public void receive(Peer sender, Message message) {
            if (message instanceof Blocks(var segment)
                    && world.verifier().ordering().segment(segment).holds()) {
                height = Math.max(height, segment.last().height());
                if (segment.last().epoch() > host.membership().epoch().number()) {
                    host.membership().echo(segment.blocks().getLast(), new Decision.Ordered(segment.finalization()));
                }
            }
        }
    }
}
