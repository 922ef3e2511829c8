package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A node that comes back with an old disk catches up before it votes. No checker watches here, since the first of them
 * would end the run at the double vote, before the fork.
 */
class OldDiskTest {
    /**
     * The network is split. The f liars run on both sides of it, and one honest orderer moves from one side to the other
     * as it is restored from a backup. In the controls it keeps its disk, or its operator forces the fence.
     */
    @ParameterizedTest(name = "{0} orderers, {1}")
    @CsvSource({
        "4, RESTARTED",
        "4, RESTORED_AND_FENCED",
        "4, RESTORED",
        "4, REVERTED_AND_FENCED",
        "31, RESTARTED",
        "31, RESTORED"
    })
    void oneOrdererOnAnOldDiskBesideAThirdOfLiarsForksNothing(int size, Return comesBack) {
        assertNoFork(size, comesBack);
    }

    private static void assertNoFork(int size, Return comesBack) {
        var world = new SimWorld(1, new NetworkSize(size, 4, 4));
        List<SimNode> all = world.genesis().ordering().nodes().stream()
                .map(id -> world.start(id, OrderingNode::new))
                .toList();
        ScriptedMachine reader = world.scriptedClient(0);
        int faults = world.genesis().ordering().faults();
        List<SimNode> east = all.subList(0, faults);
        List<SimNode> west = all.subList(faults, 2 * faults);
        List<SimNode> liars = all.subList(2 * faults, 3 * faults);
        SimNode restored = all.getLast();
        world.runFor(3500);

        SimNode.Snapshot backup = restored.snapshot();
        var westSide = new ArrayList<>(west);
        liars.forEach(liar -> westSide.add(liar.startTwin()));
        world.links()
                .drop(envelope -> envelope.from().isIn(Layer.ORDERING)
                        && envelope.to().isIn(Layer.ORDERING)
                        && westSide.contains(envelope.from()) != westSide.contains(envelope.to()));
        long forkHeight = restored.height() + 1;
        world.runFor(20_000);

        restored.crash();
        if (comesBack != Return.RESTARTED) {
            restored.replaceDisk(backup.disk());
        }
        if (comesBack == Return.REVERTED_AND_FENCED) {
            restored.voteMark().replace(backup.voteMark());
        }
        if (comesBack == Return.RESTORED_AND_FENCED || comesBack == Return.REVERTED_AND_FENCED) {
            restored.disk().tamper(OrderingNode.forceFence(world.genesis(), restored.id()));
        }
        westSide.add(restored);
        restored.start();
        world.runFor(20_000);

        assertThat(finalBlock(world, reader, west.getFirst(), forkHeight + 1))
                .as("block %d in the west, where %s is %s", forkHeight + 1, restored, restored.status())
                .isIn(null, finalBlock(world, reader, east.getFirst(), forkHeight + 1));
    }

    enum Return {
        RESTARTED,
        RESTORED,
        RESTORED_AND_FENCED,
        /** The whole machine goes back to a snapshot. Without the fence ordering forks, as {@code ForkedOrderingTest} shows. */
        REVERTED_AND_FENCED
    }

    /** The digest of the block that an honest orderer serves at that height, under a finalization that verifies. */
    private static String finalBlock(SimWorld world, ScriptedMachine reader, SimNode orderer, long height) {
        reader.forgetReceived();
        reader.send(orderer.id(), new BlocksRequest(height));
        world.runFor(100);
        return reader.received(Blocks.class).stream()
                .map(Blocks::segment)
                .filter(segment ->
                        world.keys().verifier().ordering().segment(segment).holds())
                .map(segment -> segment.blocks().getFirst())
                .map(Block::digest)
                .map(String::valueOf)
                .findFirst()
                .orElse(null);
    }
}
