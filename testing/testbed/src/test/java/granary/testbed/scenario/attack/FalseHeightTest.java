package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.ordering.OrderingNode;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.verify.Fault;
import granary.storage.StorageNode;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator who sees lag may wipe the node, so a liar must not be able to show any. */
class FalseHeightTest {
    private static final long FAR = 1_000_000;

    @Test
    void aHeightThatNoQuorumSignedMovesNobodysLag() {
        var world = new SimWorld(1, NetworkSize.SMALL);
        TestGenesis keys = world.keys();
        var boast = new BlockHeader(FAR, FAR, FAR - 1, Hash.ZERO, world.wallMillis(), Hash.ZERO);
        Vote vote = Vote.toFinalize(FAR, boast.digest());
        var forged = new VoteCertificate(vote, keys.signedBy(Layer.ORDERING, 1, vote));
        ScriptedMachine orderer = world.scripted(NodeId.ordering(0));
        ScriptedMachine executor = world.scripted(NodeId.execution(0));
        orderer.on(
                TipRequest.class,
                (asker, request) -> orderer.send(asker, new Tip(request.nonce(), boast, forged, null)));
        List<SimNode> honest = new ArrayList<>();
        for (int index = 1; index < 4; index++) {
            honest.add(world.start(NodeId.ordering(index), OrderingNode::new));
            honest.add(world.start(NodeId.storage(index), StorageNode::new));
            honest.add(world.start(
                    NodeId.execution(index),
                    (identity, host, disk) ->
                            new ExecutionNode(identity, host, disk, keys.accounts(), ExecutionTuning.SIMULATION)));
        }
        world.pollUntil(() -> "nodes to be ready", () -> honest.stream().allMatch(SimNode::isReady));

        for (int second = 0; second < 30; second++) {
            orderer.sendToAll(world.genesis().ordering().nodesExcept(NodeId.ordering(0)), new Certified(forged));
            executor.sendToAll(honest.stream().map(SimNode::id).toList(), new Progress(FAR));
            world.runFor(1_000);
            for (SimNode node : honest) {
                assertThat(node.height()).isLessThan(FAR);
                assertThat(node.monitor().metrics().get("lag_blocks"))
                        .as("the lag of " + node)
                        .isBetween(0L, 10L);
            }
        }
        assertThat(honest)
                .as("each has heard the lie")
                .allMatch(node -> node.monitor().hasBlamed(NodeId.ordering(0), Fault.TOO_FEW_SIGNATURES));
    }
}
