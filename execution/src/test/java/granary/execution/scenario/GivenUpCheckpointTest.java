package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.register.LeafRange;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/**
 * An executor gets back a disk with blocks that a recovery gave up. Two runs of one network stand for the two chains, and
 * the layer checks every attestation that is sent.
 */
class GivenUpCheckpointTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final SimNode node = layer.executor(0);

    @Test
    void itServesNothingUntilTheChainReachesItsHeightAndThenHalts() {
        SimDisk.Copy old = diskOfAnotherChainAfter(30_000);
        layer.setOrdering(false);
        world.runFor(30_000);

        node.rollBack(old);
        world.runFor(3000);
        long read = client.sendRead(node, LeafRange.of(1), 0);
        client.puppet.send(node.id(), new OperatorMessage.RootsRequest(99, 1));
        world.runFor(3000);

        assertThat(node.height()).isGreaterThan(layer.chain.tip().height());
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.CATCHING_UP);
        assertThat(client.answerTo(read)).isEmpty();

        layer.setOrdering(true);
        world.runFor(35_000);

        assertThat(node.status().state()).isEqualTo(NodeStatus.State.HALTED);
        assertThat(client.puppet.received()).noneMatch(got -> got.message() instanceof OperatorMessage.Roots);
        assertThat(client.evidenceOf(layer.executor(1))).isEmpty();
    }

    @Test
    void itTakesNoSnapshotOnTopOfThem() {
        SimDisk.Copy old = diskOfAnotherChainAfter(30_000);
        world.runFor(60_000);

        node.rollBack(old);
        world.runFor(10_000);

        assertThat(node.status().state()).isEqualTo(NodeStatus.State.HALTED);
    }

    @Test
    void aCheckpointAtTheTipOfAChainThatStandsStillIsServed() {
        layer.setOrdering(false);
        for (int i = 0; i < 15; i++) {
            layer.order(layer.transfer(1, 2, 1));
            world.runFor(1000);
            node.rollBack(node.disk().copy());
            layer.awaitReady();
        }

        assertThat(client.balanceFrom(node, 1, node.height())).isEqualTo(layer.balance(1));
    }

    @Test
    void aSnapshotDoesNotLeaveAttestationsOfGivenUpBlocksAboveTheCheckpoint() {
        SimDisk.Copy old = diskOfAnotherChainAfter(100);
        world.runFor(20_000);
        var noReplay = world.links().drop(message -> message.to().equals(node) && message.carries(Blocks.class));

        node.rollBack(old);
        world.runUntil(() -> node.height() > 20);
        noReplay.lift();
        layer.awaitReady();

        assertThat(client.rootsOf(node))
                .as("roots that it shows")
                .allMatch(root -> root.statement()
                        .equals(layer.blockAt(root.statement().height()).attestation()));
    }

    @Test
    void anIndexerHaltsBeforeItRunsABlockInPlaceOfOneThatItHasIndexed() {
        SimDisk.Copy old = diskOfAnotherChainAfter(100);
        layer.setLoad(20);
        world.runFor(1000);

        node.rollBack(old);
        world.runFor(3000);
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.HALTED);
        assertThat(client.rootsOf(node))
                .allMatch(root -> root.statement()
                        .equals(layer.blockAt(root.statement().height()).attestation()));

        node.restart();
        world.runFor(500);
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.HALTED);
    }

    @Test
    @KnownBug(value = "B676", failsWith = "the feed through the replaced blocks")
    void aSnapshotDoesNotLeaveEntriesOfGivenUpBlocksInTheIndex() {
        SimDisk.Copy old = diskOfAnotherChainAfter(100);
        layer.setLoad(20);
        world.runFor(1000);
        layer.setLoad(0);
        world.runFor(20_000);
        var noReplay = world.links().drop(message -> message.to().equals(node) && message.carries(Blocks.class));

        node.rollBack(old);
        world.runUntil(() -> node.height() > 20);
        noReplay.lift();
        world.runFor(20_000);

        assertThat(servesFeed(layer.executor(1))).isTrue();
        assertThat(node.status().state() == NodeStatus.State.HALTED || servesFeed(node))
                .as("it halts, or serves the feed through the replaced blocks")
                .isTrue();
    }

    private boolean servesFeed(SimNode executor) {
        client.puppet.forgetReceived();
        client.puppet.send(executor.id(), new ClientMessage.FeedRequest(1, 0, 0, 0, 0));
        world.runFor(2000);
        return !client.puppet.received(ClientMessage.Feed.class).isEmpty();
    }

    private static SimDisk.Copy diskOfAnotherChainAfter(long millis) {
        var other = ExecutionLayer.small();
        other.order(other.transfer(1, 2, 500));
        other.world.runFor(millis);
        other.executor(0).disk().writeBack();
        return other.executor(0).disk().copy();
    }
}
