package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.LeaderOrder;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.message.OrderingMessage.StartRequest;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.check.OrderingCheckers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One real orderer among three puppets, which lead views 1 to 3 and can show it any certificate. */
final class Stage {
    /** Long enough for a message to be checked, synced and answered, and well inside every timer. */
    private static final long SETTLE_MILLIS = 30;

    final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    final Batches batches = new Batches(world);
    final BlockHeader first = BlockHeader.first(world.genesis());
    final SimNode node;

    final OrderingCheckers checkers = OrderingCheckers.strict(world);

    private final List<NodeId> leaders = lap(world.genesis(), 0);
    private final List<ScriptedMachine> puppets = new ArrayList<>();
    private final Map<BlockHeader, Reservations> closingLevels = new HashMap<>();
    private boolean answeringStartChecks = true;

    Stage() {
        for (NodeId id : leaders.subList(1, 4)) {
            ScriptedMachine puppet = world.scripted(id);
            puppets.add(puppet.on(StartRequest.class, (sender, request) -> {
                if (answeringStartChecks) {
                    puppet.send(sender, new StartAnswer(request.nonce(), true, List.of(), List.of()));
                }
            }));
        }
        node = world.start(leaders.getFirst(), OrderingNode::new);
        settle();
    }

    /** Peers are numbered by the view that they lead. */
    ScriptedMachine peer(int number) {
        return puppets.get(number - 1);
    }

    NodeId id(int peer) {
        return leaders.get(peer);
    }

    Block block(BlockHeader parent, long view, SignedHeader... named) {
        return blockAt(parent, view, timeAfter(parent), named);
    }

    Block blockAt(BlockHeader parent, long view, long timeMillis, SignedHeader... named) {
        return block(parent, view, timeMillis, batches.certify(List.of(named)));
    }

    Block blockWith(BlockHeader parent, long view, AvailabilityCertificate certificate) {
        return block(parent, view, timeAfter(parent), certificate);
    }

    /** It states the levels that its batches leave, even if they overdraw the spare. */
    private Block block(BlockHeader parent, long view, long timeMillis, AvailabilityCertificate certificate) {
        var budget = new BlockBudget(
                world.genesis().capacity(),
                closingLevels.getOrDefault(parent, Reservations.FULL),
                timeMillis - parent.timeMillis());
        certificate.batches().forEach(signed -> budget.charge(signed.header()));
        Block block = Block.after(parent, view, timeMillis, certificate, budget.closing());
        checkers.chain().addProposed(block);
        closingLevels.put(block.header(), block.reservations());
        return block;
    }

    private long timeAfter(BlockHeader parent) {
        return Math.max(world.wallMillis(), parent.timeMillis() + 1);
    }

    Signed<Vote> signed(int peer, Vote vote) {
        return world.keys().identity(id(peer)).signed(vote);
    }

    /** Signed by the three puppets. */
    VoteCertificate certificate(Vote vote) {
        var signatures = new TreeMap<Integer, Signature>();
        IntStream.rangeClosed(1, 3)
                .forEach(peer ->
                        signatures.put(id(peer).index(), signed(peer, vote).signature()));
        return new VoteCertificate(vote, CommitteeSignatures.of(signatures));
    }

    /** Signatures of the right nodes, on something else. */
    VoteCertificate forged(Vote vote) {
        return new VoteCertificate(
                vote, certificate(Vote.toNullify(vote.view() + 1)).voters());
    }

    static Vote notarize(Block block) {
        return Vote.toNotarize(block.header().view(), block.digest());
    }

    static Vote finalize(Block block) {
        return Vote.toFinalize(block.header().view(), block.digest());
    }

    void send(int peer, Message message) {
        peer(peer).send(node.id(), message);
        settle();
    }

    void propose(Block block) {
        int leader = (int) block.header().view();
        send(leader, new Proposal(block, signed(leader, notarize(block))));
    }

    /** Proposes it, and asserts that the node gives up the view at once and blames its leader. */
    void assertRefused(Block block, Fault fault) {
        long view = block.header().view();
        propose(block);
        assertThat(votesIn(view)).containsExactly(Vote.toNullify(view));
        assertThat(hasBlamed((int) view, fault)).isTrue();
    }

    void show(Vote certified) {
        send(1, new Certified(certificate(certified)));
    }

    void cutPowerAndRestart() {
        node.cutPower();
        node.start();
        settle();
    }

    void leaveStartChecksToTheTest() {
        answeringStartChecks = false;
    }

    void answerStartCheck(int peer, boolean intact, List<VoteCertificate> certificates, List<Signed<Vote>> votes) {
        send(peer, new StartAnswer(lastNonce(), intact, certificates, votes));
    }

    long lastNonce() {
        return peer(1).received(StartRequest.class).getLast().nonce();
    }

    Set<Vote> votesIn(long view) {
        return checkers.votesOf(node.id(), view);
    }

    long metric(String name) {
        return node.monitor().metric(name);
    }

    boolean hasBlamed(int peer, Fault fault) {
        return node.monitor().hasBlamed(id(peer), fault);
    }

    void settle() {
        world.runFor(SETTLE_MILLIS);
    }

    static List<NodeId> lap(Genesis genesis, int lap) {
        int size = genesis.ordering().size();
        return LongStream.range(lap * size, (lap + 1) * size)
                .mapToObj(new LeaderOrder(genesis)::leaderOf)
                .toList();
    }
}
