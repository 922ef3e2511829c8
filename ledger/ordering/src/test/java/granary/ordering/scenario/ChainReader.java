package granary.ordering.scenario;

import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;

/** A client that follows the chain from its first block, and verifies it as every follower does. */
final class ChainReader implements Machine {
    private final ChainFollower follower;

    private ChainReader(SimWorld world, Host host) {
        follower = new ChainFollower(
                world.keys().verifier(), host, ChainFollower.Pace.LIVE, BlockHeader.first(world.genesis()), _ -> {});
    }

    /** Fails unless a new reader, which reaches only these orderers, gets as far as that block in the time allowed. */
    static void awaitProofOf(BlockHeader last, SimWorld world, List<SimNode> heard) {
        SimClient<ChainReader> reader = world.startClient(0, host -> new ChainReader(world, host));
        world.nodes().stream()
                .filter(node -> !heard.contains(node))
                .forEach(node -> world.links().partition(List.of(reader), List.of(node)));
        ChainFollower follower = reader.machine().follower;
        world.pollUntil(
                () -> heard + " to prove the chain above block "
                        + follower.head().height(),
                () -> follower.head().height() >= last.height());
        reader.crash();
    }

    @Override
    public void start() {
        follower.start();
    }

    @Override
    public void receive(Peer sender, Message message) {
        follower.receive((NodeId) sender, (ChainMessage) message);
    }
}
