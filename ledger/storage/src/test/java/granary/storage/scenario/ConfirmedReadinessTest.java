package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.LedgerTimeWait;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.port.NodeMachine;
import granary.storage.store.CutHorizon;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator who is about to wipe a node does not take another's own word, since it may have been resumed from memory. */
class ConfirmedReadinessTest {
    private final StorageLayer layer =
            new StorageLayer(new TestGenesis(StorageLayer.MEDIUM, Timing.STANDARD, TestGenesis.ACCOUNTS), 0);
    private final SimNode node = layer.node(1);

    /**
     * The node never notices, so its own word stays "ready" until the batch is ordered at the last moment. Slow blocks give
     * that batch the latest expiry that a node accepts.
     */
    @ParameterizedTest(name = "finality stalls: {0}, blocks are slow: {1}")
    @CsvSource({"false, false", "true, false", "true, true"})
    void itIsConfirmedOnlyOnceItHasWhatItForgotEvenIfNoLinkBreaks(boolean stalls, boolean slow) {
        node.wrap(program ->
                (identity, host, disk) -> new WithUnbrokenLinks((NodeMachine) program.create(identity, host, disk)));
        node.restart();
        layer.world.allowWaitsOf(4 * layer.lifetimeMillis());
        layer.awaitReady(List.of(node));
        layer.chain.setRunning(!stalls);
        if (slow) {
            for (int block = 0; block < 2; block++) {
                layer.world.runFor(2 * Timing.SLOW_BLOCK_MILLIS);
                layer.chain.append(layer.world.wallMillis(), List.of());
            }
            layer.world.runFor(layer.lifetimeMillis() - 3000);
        }
        Certified heldBack = ResumedMemoryTest.signAndForget(layer, node);
        long expiryMillis = heldBack.header().expiryMillis();

        BooleanSupplier confirmed = confirmReady();
        layer.world.runFor(stalls ? 600_000 : 1000);
        while (layer.chain.tip().timeMillis() < expiryMillis - 1500) {
            assertThat(node.isReady()).isTrue();
            layer.chain.setRunning(false);
            layer.chain.append(layer.chain.tip().timeMillis() + 1000, List.of());
            assertThat(layer.world.reaches(confirmed, 1500))
                    .as("confirmed without a piece that it signed for")
                    .isFalse();
        }
        SimNetwork.Rule noRepair = layer.world.links().hold(sent -> sent.carries(PiecesAnswer.class));
        layer.chain.append(expiryMillis, List.of(heldBack));
        layer.chain.setRunning(true);
        assertThat(layer.world.reaches(confirmed, 4 * layer.lifetimeMillis())).isFalse();
        noRepair.lift();

        layer.await(confirmed);
        assertThat(layer.servesOwnPiece(node, heldBack.header())).isTrue();
    }

    /** Asks as {@code status --confirm} does. */
    private BooleanSupplier confirmReady() {
        var passed = new CompletableFuture<BlockHeader>();
        long spanMillis = CutHorizon.longestPromiseMillis(layer.world.genesis().timing());
        layer.world.startClient(
                1, host -> new LedgerTimeWait(layer.world.keys().verifier(), host, spanMillis, passed::complete));
        return () -> passed.isDone()
                && node.isReady()
                && node.height() >= passed.resultNow().height();
    }

    /** A young snapshot may find its links whole. */
    private record WithUnbrokenLinks(NodeMachine node) implements NodeMachine {
        @Override
        public void start() {
            node.start();
        }

        @Override
        public void receive(Peer sender, Message message) {
            node.receive(sender, message);
        }

        @Override
        public void connected(Peer peer) {
            node.connected(peer);
        }

        @Override
        public NodeStatus status() {
            return node.status();
        }
    }
}
