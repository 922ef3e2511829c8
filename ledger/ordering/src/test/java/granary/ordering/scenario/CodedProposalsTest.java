package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.dispersal.ProposalCode;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Timing;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.testbed.byzantine.support.Forgery;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten orderers on long links, of which three may lie. Each batch has a quorum of signatures of its own, so eight make a large block. */
class CodedProposalsTest {
    private final Cluster cluster = new Cluster(
            new SimWorld(1, new TestGenesis(new NetworkSize(10, 60, 4), Timing.STANDARD, Capacity.standard(45, 60))));
    private final List<Proposal> proposals = new ArrayList<>();
    private final long view;
    private final SimNode leader;

    CodedProposalsTest() {
        SimNetwork.Rule longLinks = lengthenLinks();
        cluster.world.runUntil(() -> cluster.chain().size() == 1, 5000);
        cluster.world.runFor(200);
        longLinks.lift();
        view = cluster.view();
        leader = cluster.leaderOf(view);
    }

    @Test
    void largeBlockMeetsItsDeadlineWhileLiarsSpoilTheirPieces() {
        List<SimNode> liars = cluster.nextLeaders(4).subList(1, 4);
        liars.forEach(SimNode::markFaulty);
        cluster.world
                .links()
                .rewrite(envelope -> liars.contains(envelope.from()) && envelope.message() instanceof ProposalPiece sent
                        ? new ProposalPiece(sent.vote(), sent.root(), sent.length(), withOtherData(sent))
                        : envelope.message());

        assertLargeBlockIsOrderedInItsView();
    }

    /** The leader's accomplices and four honest voters notarize the block. The next view needs the other three. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderCannotKeepALargeNotarizedBlockFromTheOthers(boolean sendsThemAnother) {
        List<SimNode> leaders = cluster.nextLeaders(10);
        List<SimNode> untold = leaders.subList(1, 4);
        List<SimNode> liars = List.of(leader, leaders.get(8), leaders.get(9));
        liars.forEach(SimNode::markFaulty);
        if (sendsThemAnother) {
            untold.forEach(node -> send(leader, node, forgedProposal()));
        }
        cluster.world.links().drop(envelope -> {
            if (envelope.from() == leader && envelope.carries(ProposalPiece.class) && !untold.contains(envelope.to())) {
                cluster.world.after(1, () -> send(leader, (SimNode) envelope.to(), proposals.getFirst()));
            }
            return liars.contains(envelope.from()) && envelope.carries(ProposalPiece.class);
        });

        assertLargeBlockIsOrderedInItsView();
        cluster.world.runFor(50);

        assertThat(untold)
                .allMatch(node -> node.status().height() >= cluster.chain().size());
    }

    /** Three liars and one honest orderer that mistakes the leader can pass on enough pieces. */
    @Test
    void piecesOfAForgedProposalDoNotCountAgainstTheLeader() {
        List<SimNode> others = cluster.nextLeaders(10).subList(1, 10);
        others.subList(0, 4).forEach(SimNode::markFaulty);
        List<ProposalPiece> pieces = new ProposalCode(cluster.world.genesis()).cut(forgedProposal());
        for (SimNode from : others.subList(0, 4)) {
            others.subList(4, 9)
                    .forEach(to -> send(from, to, pieces.get(from.id().index())));
        }
        cluster.world.runFor(30);

        assertLargeBlockIsOrderedInItsView();
    }

    @Test
    void votersCutTheSamePiecesWhicheverSignatureTheLeaderGaveThem() {
        Proposal one = forgedProposal();
        var other =
                new Proposal(one.block(), leader.identity().signed(one.vote().statement()));
        var code = new ProposalCode(cluster.world.genesis());

        assertThat(code.cut(one).getFirst().root())
                .isEqualTo(code.cut(other).getFirst().root());
    }

    private void assertLargeBlockIsOrderedInItsView() {
        lengthenLinks();
        cluster.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (from == leader && message instanceof Proposal proposal) {
                    proposals.add(proposal);
                }
            }
        });
        var batches = IntStream.range(0, 8)
                .mapToObj(member -> cluster.offer(cluster.batches.next(new MemberId(member), 16)))
                .toList();

        cluster.awaitOrdered(batches.getLast());

        assertThat(cluster.chain().getLast().header().view()).isEqualTo(view);
        assertThat(cluster.chain().getLast().bytes()).isGreaterThan(20_000);
        assertThat(cluster.honest()).allMatch(node -> node.monitor().metric("views.timed_out") == 0);
    }

    /** A whole block takes longer than the deadline. This rule must come last, since no later one sees what it delays. */
    private SimNetwork.Rule lengthenLinks() {
        return cluster.world.links().delay(envelope -> {
            boolean isLarge = (envelope.message() instanceof Proposal proposal
                            && !proposal.block().isEmpty()
                            && envelope.from().isHonest())
                    || envelope.carries(BlockBody.class)
                    || envelope.carries(OrderingMessage.History.class);
            return envelope.from() == envelope.to() || !envelope.carries(OrderingMessage.class)
                    ? 0
                    : isLarge ? 400 : 20;
        });
    }

    /** Returns an empty block of the view, with another orderer's signature in its leader's name. */
    private Proposal forgedProposal() {
        Block parent = cluster.chain().getLast();
        Block block = Block.after(
                parent.header(), view, cluster.world.wallMillis(), parent.certificate(), parent.reservations());
        Signed<Vote> vote = cluster.leaderOf(view + 1).identity().signed(Vote.toNotarize(view, block.digest()));
        return new Proposal(block, new Signed<>(vote.statement(), leader.id().index(), vote.signature()));
    }

    private Piece withOtherData(ProposalPiece sent) {
        Piece piece = sent.piece();
        return new Piece(piece.index(), Forgery.altered(piece.data(), cluster.world.random()), piece.path());
    }

    private void send(SimNode from, SimNode to, OrderingMessage message) {
        cluster.world.links().inject(new SimMessage(from, to, message));
    }
}
