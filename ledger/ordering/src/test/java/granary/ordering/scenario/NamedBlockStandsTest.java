package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.OrderingTable;
import granary.ordering.vote.FinalitySurvey;
import granary.ordering.vote.JointRecovery;
import granary.ordering.vote.JointRecovery.Plan;
import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The executors' logs end on a block that three of four orderers lost with their disks. After the recovery those three start
 * first, and nothing that is left on any disk may let them pass over it.
 */
class NamedBlockStandsTest {
    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final List<SimNode> orderers = world.genesis().ordering().nodes().stream()
            .map(id -> world.create(id, OrderingNode::new))
            .toList();
    private final List<SimNode> restored = orderers.subList(0, 3);
    private final List<SimNode> survivor = orderers.subList(3, 4);
    private final BlockHeader first = BlockHeader.first(world.genesis());
    private final Block named = blockAfter(first, 1);

    @Test
    void thoughItsViewWasNullified() {
        notarize(named, survivor);
        certify(Vote.toNullify(1), orderers);

        assertStandsAfterARecovery();
    }

    @Test
    void thoughTheOrderersGoBackToItFromALostBlock() {
        notarize(named, survivor);
        certify(Vote.toNullify(1), orderers);
        certify(Stage.notarize(blockAfter(named.header(), 2)), survivor);

        assertStandsAfterARecovery();
    }

    /** No disk has a nullification of the named block's view any more, but a rival was notarized while there was one. */
    @Test
    void thoughARivalWasNotarizedBelowItsChild() {
        notarize(named, survivor);
        notarize(blockAfter(first, 2), orderers);
        certify(Vote.toNullify(2), orderers);
        notarize(blockAfter(named.header(), 3), survivor);
        certify(Vote.toNullify(3), orderers);

        assertStandsAfterARecovery();
    }

    /** The votes are in no certificate yet, and would be sent again. */
    @Test
    void thoughAQuorumHasStoredVotesForARival() {
        notarize(named, survivor);
        certify(Vote.toNullify(1), orderers);
        Block rival = blockAfter(first, 2);
        hold(rival, restored);
        Vote vote = Stage.notarize(rival);
        for (SimNode node : restored) {
            byte[] signed = node.identity().signed(vote).encode();
            node.disk().tamper(new Writes().put(OrderingTable.VOTES.key(vote.view(), vote), signed));
        }

        assertStandsAfterARecovery();
    }

    private void assertStandsAfterARecovery() {
        world.runFor(1000);
        restored.forEach(node -> node.voteMark().replace(JointRecovery.freshStamp(world.random())));
        recover();
        restored.forEach(SimNode::start);
        world.runFor(10_000);
        survivor.forEach(SimNode::start);
        // An idle chain gains a block a second.
        world.allowWaitsOf(10_000);
        world.pollUntil(
                () -> "ordering to go on",
                () -> orderers.stream().allMatch(node -> node.isReady() && node.height() > 3));

        var served = new ArrayList<Block>();
        ScriptedMachine reader = world.scriptedClient(1)
                .on(
                        Blocks.class,
                        (_, answer) -> served.add(answer.segment().blocks().getFirst()));
        world.runFor(1000);
        reader.sendToAll(world.genesis().ordering().nodes(), new BlocksRequest(1));
        world.runFor(1000);
        assertThat(served).hasSameSizeAs(orderers).containsOnly(named);
    }

    private void recover() {
        List<Report> reports = orderers.stream()
                .map(node -> Report.of(
                        world.genesis(),
                        node.id(),
                        node.disk().inspect(),
                        Objects.requireNonNull(node.voteMark().stamp())))
                .toList();
        var answers = new TreeMap<NodeId, LastFinal>();
        world.genesis()
                .execution()
                .nodes()
                .forEach(node -> answers.put(node, new LastFinal(0, named.height(), named.digest(), true)));
        Vote vote = Vote.toFinalize(1, named.digest());
        var base = new ChainSegment(
                List.of(named),
                List.of(),
                new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote)));
        var plan = (Plan.FenceThrough)
                JointRecovery.plan(world.keys().verifier(), reports, new FinalitySurvey(answers, base));
        for (Report report : reports.stream().filter(plan::changes).toList()) {
            Stamp fresh = JointRecovery.freshStamp(world.random());
            SimNode node = world.node(report.node());
            node.disk()
                    .tamper(JointRecovery.writes(
                            world.genesis(), node.id(), node.disk().inspect(), plan, fresh));
            node.voteMark().replace(fresh);
        }
    }

    private static Block blockAfter(BlockHeader parent, long view) {
        return Block.after(parent, view, parent.timeMillis() + 100, AvailabilityCertificate.EMPTY, Reservations.FULL);
    }

    private void notarize(Block block, List<SimNode> holders) {
        hold(block, holders);
        certify(Stage.notarize(block), holders);
    }

    private static void hold(Block block, List<SimNode> holders) {
        byte[] key = OrderingTable.PENDING_BLOCKS.key(block.header().view(), block.digest());
        holders.forEach(node -> node.disk().tamper(new Writes().put(key, block.encode())));
    }

    private void certify(Vote vote, List<SimNode> holders) {
        var certificate = new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
        holders.forEach(
                node -> node.disk().tamper(new Writes().put(CertificateStore.key(certificate), certificate.encode())));
    }
}
