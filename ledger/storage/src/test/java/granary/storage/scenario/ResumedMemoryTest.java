package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is resumed from a snapshot of its memory makes no start, yet has forgotten what it signed since. */
class ResumedMemoryTest {
    private final StorageLayer layer = new StorageLayer(StorageLayer.MEDIUM, 0);
    private final SimNode node = layer.node(1);

    @ParameterizedTest(name = "finality stalls: {0}")
    @ValueSource(booleans = {false, true})
    void onceItsLinksAreResetItIsNotReadyUntilItHasWhatItForgot(boolean stalls) {
        layer.chain.setRunning(!stalls);
        Certified heldBack = signAndForget();
        layer.world.runFor(1000);

        assertThat(layer.world.reaches(node::isReady, stalls ? 600_000 : 1000))
                .as("ready without a piece that it signed for")
                .isFalse();

        layer.chain.append(heldBack.header().expiryMillis(), List.of(heldBack));
        layer.chain.setRunning(true);
        layer.world.runUntil(node::isReady, layer.lifetimeMillis() + 6000);
        assertThat(layer.servesOwnPiece(node, heldBack.header())).isTrue();
    }

    /** It notices nothing at first, and its links stay whole. Its claim is judged after every event. */
    @Test
    void itIsNeverIntactThroughABlockWhosePieceItForgot() {
        HandCut batch = HandCut.of(layer, 0);
        node.pause();
        SimNode twin = node.startTwin();
        layer.awaitWorking(twin);
        Certified heldBack = batch.certify(layer.honest());
        twin.crash();
        node.resume();
        assertThat(heldBack.holders().contains(node.id().index())).isTrue();
        long before = layer.chain.tip().height();
        assertThat(node.status().intactHeight().orElseThrow()).isLessThanOrEqualTo(before);

        layer.chain.append(heldBack.header().expiryMillis(), List.of(heldBack));
        layer.world.runUntil(() -> node.status().intactHeight().orElse(0) > before, 6000);

        assertThat(layer.hasOnDisk(node, batch.pieceOf(node))).isTrue();
    }

    /** The tip query that ends the wait must be a new one, so the orderers' old answers do not count. */
    @Test
    void theWaitIsMeasuredFromWhenItCameBack() {
        layer.world.runFor(2 * layer.lifetimeMillis());
        signAndForget();
        layer.world.runFor(1000);

        assertThat(layer.world.reaches(node::isReady, layer.lifetimeMillis())).isFalse();
        layer.world.runUntil(node::isReady, 6000);
    }

    @Test
    void aRestartOfAllOtherHoldersBesideAThirdOfTheOrderersDoesNotMakeItWait() {
        layer.honest().stream().filter(peer -> !peer.equals(node)).forEach(SimNode::restart);
        layer.world.node(NodeId.ordering(0)).crash();

        assertThat(layer.world.reaches(() -> !node.isReady(), 5000)).isFalse();
    }

    private Certified signAndForget() {
        return signAndForget(layer, node);
    }

    /** The paused node is the snapshot, and its twin is the life that it forgets. That life used up its connections. */
    static Certified signAndForget(StorageLayer layer, SimNode node) {
        node.pause();
        SimNetwork.Rule away = layer.world.links().isolate(List.of(node));
        SimNode twin = node.startTwin();
        layer.awaitWorking(twin);
        Certified heldBack = HandCut.of(layer, 0).certify(layer.honest());
        twin.crash();
        away.lift();
        node.resume();
        return heldBack;
    }
}
