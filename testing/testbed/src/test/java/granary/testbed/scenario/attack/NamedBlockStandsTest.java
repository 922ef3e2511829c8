package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionTuning;
import granary.ordering.OrderingNode;
import granary.ordering.chain.CertificateStore;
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
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The executors' logs end on a block that three of four orderers lost with their disks. Only those three run during the
 * recovery, and nothing that is left on any disk may let them pass over it.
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
        certify(notarizing(blockAfter(named.header(), 2)), survivor);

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
        Vote vote = notarizing(rival);
        for (SimNode node : restored) {
            byte[] signed = node.identity().signed(vote).encode();
            node.disk().tamper(new Writes().put(OrderingTable.VOTES.key(vote.view(), vote), signed));
        }

        assertStandsAfterARecovery();
    }

    private void assertStandsAfterARecovery() {
        startExecutorsWithTheNamedBlock();
        restored.forEach(
                node -> node.voteMark().replace(new Stamp(world.random().nextLong(), 1)));
        restored.forEach(SimNode::start);
        new SimRecovery(world, 1).carryOut(false);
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

    private void startExecutorsWithTheNamedBlock() {
        Vote vote = Vote.toFinalize(1, named.digest());
        var finalized = new Blocks(new ChainSegment(
                List.of(named),
                List.of(),
                new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote))));
        ScriptedMachine beforeTheLoss = world.scripted(restored.getFirst().id());
        beforeTheLoss.on(BlocksRequest.class, (executor, _) -> beforeTheLoss.send(executor, finalized));
        world.genesis()
                .execution()
                .nodes()
                .forEach(id -> world.start(
                        id, Simulation.honestProgram(world.keys(), Layer.EXECUTION, ExecutionTuning.SIMULATION)));
        world.runUntil(() -> world.nodes(Layer.EXECUTION).stream().allMatch(node -> node.height() == 1), 10_000);
        beforeTheLoss.process().crash();
    }

    private static Vote notarizing(Block block) {
        return Vote.toNotarize(block.header().view(), block.digest());
    }

    private static Block blockAfter(BlockHeader parent, long view) {
        return Block.after(parent, view, parent.timeMillis() + 100, AvailabilityCertificate.EMPTY, Reservations.FULL);
    }

    private void notarize(Block block, List<SimNode> holders) {
        hold(block, holders);
        certify(notarizing(block), holders);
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
