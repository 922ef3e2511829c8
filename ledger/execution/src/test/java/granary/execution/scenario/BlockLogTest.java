package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.chain.LogState;
import granary.execution.chain.LogTable;
import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The block log through lost disks, old copies and the first upgrade, and what it serves. */
class BlockLogTest {
    private enum Loss {
        WIPE,
        RESTORE,
        UPGRADE
    }

    private final ExecutionLayer layer = ExecutionLayer.withThirteenExecutors();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final List<SimNode> executors = layer.executors();
    private final SimNode node = layer.executor(4);

    @Test
    void savingResumesUnaidedAfterAllAreWiped() {
        Transaction before = layer.transfer(1, 2, 500);
        long height = layer.order(before).height();
        world.runFor(20_000);

        executors.forEach(SimNode::crash);
        executors.subList(4, 13).forEach(SimNode::wipe);
        Transaction after = layer.transfer(1, 2, 500);
        layer.order(after);

        assertThat(client.receiptFrom(node, after).height()).isGreaterThan(height);
        assertThat(client.receiptFrom(node, before).height()).isEqualTo(height);
        layer.awaitReady();
    }

    @Test
    void aWipedExecutorEchoesAtOnceAndCountsAsFaultyUntilItHasBlockZero() {
        world.runFor(20_000);
        executors.subList(0, 4).forEach(SimNode::crash);
        SimNetwork.Rule noHistory = world.links().drop(envelope -> envelope.carries(Ancestors.class));

        node.wipe();
        long height = layer.order(layer.transfer(1, 2, 500)).height();

        assertThat(world.reaches(() -> layer.executor(12).height() >= height, 1000))
                .isTrue();
        world.runFor(20_000);
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);
        assertThat(node.status().detail()).contains("its block log lacks");
        assertThat(hasIntactLog(node)).isFalse();
        node.restart();
        world.runFor(1000);
        assertThat(hasIntactLog(node)).isFalse();

        noHistory.lift();
        layer.awaitReady();
        assertThat(hasIntactLog(node)).isTrue();
    }

    @Test
    void anOldCopyIsNotTrustedOnTheOrderersWordAlone() {
        layer.setOrdering(false);
        world.runFor(1000);
        SimDisk.Copy old = node.disk().copy();
        BlockHeader shown = layer.chain.tip();
        layer.order(layer.transfer(1, 2, 500));
        layer.awaitReady();
        IntStream.range(0, 4).forEach(index -> layer.chain.showTip(index, shown, () -> null));
        SimNetwork.Rule withheld =
                world.links().drop(envelope -> envelope.to().equals(node) && envelope.carries(Blocks.class));

        node.rollBack(old);
        world.runFor(10_000);

        assertThat(node.isReady()).isFalse();
        assertThat(hasIntactLog(node)).isFalse();
        withheld.lift();
        layer.awaitReady();
    }

    /** Readers take their floor from these tips (B840). */
    @ParameterizedTest
    @EnumSource
    void aLogThatMayLackASavedBlockNamesNoTipBelowIt(Loss loss) {
        world.runFor(3000);
        SimDisk.Copy old = node.disk().copy();
        world.runFor(20_000);
        long saved = layer.order(layer.transfer(1, 2, 500)).height();
        layer.awaitReady();
        SimNetwork.Rule withheld = world.links()
                .drop(envelope -> envelope.to().equals(node)
                        && !envelope.from().equals(client.puppet.process())
                        && !(loss == Loss.UPGRADE && envelope.carries(Ancestors.class)));

        node.crash();
        node.replaceDisk(loss == Loss.WIPE ? SimDisk.Copy.EMPTY : old);
        if (loss == Loss.UPGRADE) {
            removeLogAndMark(node);
        }
        node.start();
        world.runFor(5000);
        assertThat(tipsOf(node)).isEmpty();

        withheld.lift();
        world.links().drop(envelope -> envelope.carries(Ancestors.class));
        world.runFor(3000);
        assertThat(tipsOf(node)).singleElement().matches(tip -> tip.header().height() >= saved);
    }

    @Test
    void withoutOrderersAndThroughALossOfPowerTheLogsAgreeAndServeEverySavedBlock() {
        layer.setLoad(2);
        world.runFor(5000);
        Transaction transfer = layer.transfer(1, 2, 500);
        layer.order(transfer);
        long saved = client.receiptFrom(node, transfer).height();
        executors.forEach(SimNode::cutPower);
        layer.chain.orderers().forEach(orderer -> orderer.process().crash());
        List<SimNode> left = executors.subList(4, 13);

        left.forEach(SimNode::start);
        world.runFor(3000);

        BlockHeader tip = logOf(node).tip();
        assertThat(tip.height()).isGreaterThanOrEqualTo(saved);
        assertThat(left).allMatch(BlockLogTest::hasIntactLog);
        assertThat(left.stream().map(executor -> logOf(executor).tip()).toList())
                .containsOnly(tip);
        assertThat(chainServedByExecutors().digest()).isEqualTo(tip.digest());
    }

    @Test
    void historyComesFromPeersWhenTheOrderersHaveNone() {
        world.runFor(20_000);
        world.links().drop(envelope -> envelope.from().isIn(Layer.ORDERING) && envelope.carries(Ancestors.class));

        node.wipe();
        layer.awaitReady();

        assertThat(node.monitor().metric("log_blocks_missing")).isZero();
    }

    @Test
    void aLogThatIsFarBehindRestartsFromAConfirmedBlockAndNeverFromTheOrderersTip() {
        world.runFor(2000);
        node.crash();
        long height = layer.chain.tip().height();
        world.runFor(20_000);
        world.links()
                .drop(envelope -> envelope.to().equals(node)
                        && (envelope.carries(Blocks.class) || envelope.carries(Ancestors.class)));
        SimNetwork.Rule alone = world.links()
                .drop(envelope -> envelope.to().equals(node) && envelope.from().isIn(Layer.EXECUTION));

        node.start();
        world.runFor(5000);
        assertThat(node.monitor().metric("log_height")).isLessThanOrEqualTo(height);

        alone.lift();
        world.runFor(1000);
        assertThat(node.monitor().metric("log_height")).isGreaterThan(height + 100);
        assertThat(node.isReady()).isFalse();
    }

    /** B2501. */
    @Test
    void disksWithoutALogGoOnFromTheirCheckpointsOnceTheyHaveFetchedTheOlderChain() {
        layer.setLoad(2);
        world.runFor(5000);
        for (SimNode executor : executors) {
            world.runFor(300);
            executor.crash();
            removeLogAndMark(executor);
        }
        SimNetwork.Rule noHistory = world.links().drop(envelope -> envelope.carries(Ancestors.class));
        layer.setOrdering(false);

        executors.forEach(SimNode::start);
        layer.setOrdering(true);
        Transaction transfer = layer.transfer(1, 2, 500);
        long height = layer.order(transfer).height();
        world.runFor(5000);

        assertThat(executors).allMatch(executor -> executor.height() < height && !executor.isReady());
        assertThat(node.status().detail()).contains("its block log lacks", "it helps to save nothing");
        noHistory.lift();
        world.runFor(20_000);
        client.receiptFrom(layer.executor(12), transfer);
        assertThat(executors).allMatch(SimNode::isReady);
        assertThat(executors).allMatch(executor -> executor.status().detail().isEmpty() && hasIntactLog(executor));
    }

    @Test
    void aCopyFromBeforeTheUpgradeThatIsRestoredAfterItCountsAsALoss() {
        world.runFor(5000);
        node.crash();
        VoteMark.Stamp inUse = node.voteMark().stamp();
        removeLogAndMark(node);
        node.voteMark().replace(inUse);
        world.links().drop(envelope -> envelope.carries(Ancestors.class));

        node.start();
        world.runFor(5000);

        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);
    }

    /** B2245. The manual has the operator empty the mark of a restored machine. */
    @Test
    void aCopyFromBeforeTheUpgradeWithAnEmptiedMarkIsNotReadyWithoutItsLog() {
        world.runFor(5000);
        node.crash();
        removeLogAndMark(node);
        world.links().drop(envelope -> envelope.carries(Ancestors.class));

        node.start();

        assertThat(world.reaches(node::isReady, 5000)).isFalse();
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

    static void removeLogAndMark(SimNode stopped) {
        stopped.disk()
                .tamper(new Writes().deleteRange(LogTable.STAMPS.key(), LogTable.FINALIZATIONS.key(Long.MAX_VALUE)));
        stopped.voteMark().replace(null);
    }

    private List<ChainMessage.Tip> tipsOf(SimNode executor) {
        client.puppet.forgetReceived();
        client.puppet.send(executor.id(), new ChainMessage.TipRequest(1));
        world.runFor(50);
        return client.puppet.received(ChainMessage.Tip.class);
    }

    private static LogState logOf(SimNode executor) {
        return LogState.storedOn(executor.disk().inspect()).orElseThrow();
    }

    private static boolean hasIntactLog(SimNode executor) {
        return logOf(executor).standing() == LogState.Standing.INTACT;
    }

    /** Follows the executors from block 0, as a member, and returns the last block. */
    private BlockHeader chainServedByExecutors() {
        ScriptedMachine reader = world.scriptedClient(1);
        world.runFor(10);
        var follower = new ChainFollower(
                world.keys().verifier(),
                reader.host(),
                ChainFollower.Pace.LIVE,
                world.genesis().execution(),
                BlockHeader.first(world.genesis()),
                _ -> {});
        reader.on(ChainMessage.class, (sender, message) -> follower.receive((NodeId) sender, message));
        reader.process().run(follower::start);
        world.runUntil(follower::hasReachedTip);
        return follower.head();
    }
}
