package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.index.ExecutionInventory;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.ExecutionMessage.Echoed;
import granary.protocol.message.NodeStatus;
import granary.protocol.state.Attestation;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four of thirteen executors are silent, so no block is saved without the echo of a fifth, whatever befalls that one. */
class EchoTest {
    private final ExecutionLayer layer = ExecutionLayer.withThirteenExecutors();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final SimNode fifth = layer.executor(4);
    private final SimNode other = layer.executor(12);
    private final long delayMillis = world.genesis().timing().delayMillis();

    @BeforeEach
    void silenceFour() {
        layer.executors().subList(0, 4).forEach(SimNode::crash);
    }

    @Test
    void eightFinishNothingAndANinthThatReturnsSavesTheBlockWithoutANewOne() {
        layer.setOrdering(false);
        layer.awaitReady();
        fifth.crash();
        Transaction transfer = layer.transfer(1, 2, 500);
        long height = layer.order(transfer).height();
        client.watch(other, transfer);
        world.runFor(5000);
        assertThat(client.receipts()).isEmpty();
        assertThat(other.height()).isEqualTo(height - 1);
        assertThat(ExecutionInventory.of(other.disk().inspect()).height()).isLessThan(height);
        assertThat(client.rootsOf(other)).hasSize((int) height - 1);
        assertThat(client.balanceFrom(other, 1, 0)).isEqualTo(TestGenesis.OPENING_BALANCE);
        assertThat(other.status().detail()).contains("has the echoes of 8 executors, and saving needs 9");

        fifth.start();

        world.allowWaitsOf(1000);
        assertThat(client.receiptFrom(other, transfer).height()).isEqualTo(height);
        // The fifth has yet to fetch the batch, which storage serves slowly once it has expired.
        world.allowWaitsOf(5000);
        assertThat(client.receiptFrom(fifth, transfer).height()).isEqualTo(height);
    }

    @Test
    void aBlockIsFetchedAndAppliedWhileTheEchoesTravel() {
        layer.setOrdering(false);
        layer.awaitReady();
        SimNetwork.Rule travelling = world.links().hold(envelope -> envelope.carries(Echoed.class));
        long height = layer.order(layer.transfer(1, 2, 500)).height();
        world.runFor(1000);
        assertThat(other.height()).isEqualTo(height - 1);
        assertThat(other.monitor().metric("ids_in_window")).isEqualTo(1);

        world.links().drop(envelope -> envelope.from().isIn(Layer.STORAGE));
        travelling.lift();

        assertThat(world.reaches(() -> other.height() == height, 5)).isTrue();
    }

    @Test
    void nothingIsEchoedBeforeItsMarkIsWritten() {
        layer.setOrdering(false);
        layer.awaitReady();
        fifth.voteMark().refuseWrites();
        long height = layer.order(layer.transfer(1, 2, 500)).height();
        world.runFor(3000);
        assertThat(other.height()).isEqualTo(height - 1);

        fifth.voteMark().mend();

        assertThat(world.reaches(() -> other.height() == height, 1000)).isTrue();
    }

    @Test
    void aSlowClockCostsOneMoreMessage() {
        fifth.setClockSkew(-3_600_000);

        assertThat(longestWaitOf(10)).isLessThan(delayMillis);
        assertThat(fifth.isReady()).isTrue();
    }

    @Test
    void aSlowClockOnAnEmptyDiskStopsNothingEither() {
        world.runFor(20_000);
        fifth.setClockSkew(-3_600_000);
        fifth.wipe();

        assertThat(longestWaitOf(10)).isLessThan(1000);
    }

    @Test
    void theLogGoesOnWhileTheLedgerLoads() {
        var background = new HeldBackground();
        fifth.wrap(background::around);
        fifth.cutPower();
        fifth.start();

        assertThat(longestWaitOf(10)).isLessThan(2 * delayMillis);
        assertThat(fifth.status().detail()).contains("loading");
    }

    @Test
    void theLogGoesOnWhileTheLedgerLagsAndTakesASnapshot() {
        layer.setLoad(2);
        world.links()
                .drop(envelope -> envelope.to().equals(fifth) && envelope.from().isIn(Layer.STORAGE));

        assertThat(longestWaitOf(100)).isLessThan(delayMillis);
        assertThat(fifth.monitor().metric("snapshot.adopted")).isPositive();
    }

    @Test
    void theLogGoesOnOnceTheLedgerIsOutvoted() {
        layer.setOrdering(false);
        layer.awaitReady();
        world.links()
                .rewrite(envelope -> envelope.to().equals(fifth) && envelope.message() instanceof Attested(var signed)
                        ? new Attested(((SimNode) envelope.from()).identity().signed(withOtherRoot(signed.statement())))
                        : envelope.message());

        assertThat(longestWaitOf(10)).isLessThan(delayMillis);
        assertThat(fifth.status().state()).isEqualTo(NodeStatus.State.HALTED);
    }

    @Test
    void peersSupplyABlockThatAllOrderersWithhold() {
        world.links()
                .drop(envelope ->
                        envelope.from().isIn(Layer.ORDERING) && !envelope.to().equals(other));

        assertThat(longestWaitOf(10)).isLessThan(delayMillis);
    }

    @Test
    void liarsWhoEchoBlocksThatTheyNeverSendDoNotCrowdOutTheHonestSource() {
        world.links()
                .drop(envelope ->
                        envelope.from().isIn(Layer.ORDERING) && envelope.to().equals(fifth));
        layer.setOrdering(false);
        List<ScriptedMachine> liars = IntStream.range(0, 4)
                .mapToObj(index -> world.scripted(NodeId.execution(index)))
                .toList();
        world.runFor(1000);

        for (int block = 0; block < 10; block++) {
            var invented = new BlockHeader(0, layer.chain.tip().height() + 1, 0, Hash.ZERO, 0, Hash.ZERO);
            liars.forEach(liar -> liar.sendToAll(world.genesis().execution().nodes(), new Echoed(invented)));
            world.runFor(10);
            assertThat(longestWaitOf(1)).isLessThan(delayMillis);
        }
        assertThat(fifth.monitor().metric("alarm.fork")).isZero();
    }

    /** Orders so many transfers, a block's time apart, and times each until another executor has a seal of it. */
    private long longestWaitOf(int transfers) {
        long longestMillis = 0;
        for (int count = 0; count < transfers; count++) {
            long startMillis = world.elapsedMillis();
            long height = layer.order(layer.transfer(1, 2, 1)).height();
            world.runUntil(() -> other.monitor().metric("sealed_height") >= height);
            longestMillis = Math.max(longestMillis, world.elapsedMillis() - startMillis);
            world.runFor(ExecutionLayer.BLOCK_MILLIS);
        }
        return longestMillis;
    }

    private static Attestation withOtherRoot(Attestation truth) {
        return new Attestation(truth.height(), truth.block(), truth.timeMillis(), Hash.ZERO, truth.resultsRoot());
    }
}
