package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.DiskHeader;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After any start a storage node waits by the chain alone, and nobody can make that wait shorter or endless. */
class OldPromisesTest {
    private static final long LEAD_MILLIS = 5000;

    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL, 0);
    private final SimNode node = layer.node(1);

    @ParameterizedTest
    @ValueSource(ints = {-3_600_000, 0, 3_600_000})
    void aRestartedNodeSignsAtOnceAndWaitsEquallyLongWhateverItsClockSays(int skewMillis) {
        node.setClockSkew(skewMillis);
        node.restart();
        layer.world.runFor(500);

        assertThat(HandCut.of(layer, 0).isSignedBy(node)).isTrue();
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);
        layer.world.runUntil(node::isReady, LEAD_MILLIS + layer.lifetimeMillis() + 1000);
        node.restart();
        assertWaitsOnce();
    }

    @Test
    void theWaitLastsForAsLongAsFinalityStalls() {
        Certified heldBack = HandCut.of(layer, 0).certify(layer.honest());
        layer.chain.setRunning(false);
        node.restart();

        assertThat(layer.world.reaches(node::isReady, 600_000)).isFalse();

        layer.chain.append(heldBack.header().expiryMillis(), List.of(heldBack));
        layer.chain.setRunning(true);
        layer.await(node::isReady);
    }

    @Test
    void aCopyFromBeforeTheFirstStartIsNotTakenForAFirstStart() {
        node.replaceDisk(SimDisk.Copy.EMPTY);
        node.disk().tamper(DiskHeader.of(layer.world.genesis(), node.id()));
        node.start();

        assertWaitsOnce();
        assertThat(node.monitor().metric("losses")).isZero();
    }

    @Test
    void aForgedCertificateOfADistantViewDoesNotPutTheWaitOff() {
        Vote vote = Vote.toNullify(1_000_000);
        var oneShort = new VoteCertificate(vote, layer.world.keys().signedBy(Layer.ORDERING, 2, vote));
        layer.chain.showTip(0, layer.chain.tip(), () -> oneShort);
        SimNetwork.Rule liarFirst = layer.world
                .links()
                .hold(envelope ->
                        envelope.carries(Tip.class) && !envelope.from().is(NodeId.ordering(0)));
        layer.world.after(200, liarFirst::lift);
        node.restart();

        assertWaitsOnce();
        assertThat(node.monitor().blames()).isNotEmpty();
    }

    @Test
    void everNewerCertificatesDoNotPutTheWaitOff() {
        layer.world.runFor(1000);
        for (int orderer = 0; orderer < layer.chain.orderers().size(); orderer++) {
            layer.chain.showTip(orderer, layer.chain.tip(), layer.chain::notarizationOfTip);
        }
        node.restart();

        assertWaitsOnce();
    }

    private void assertWaitsOnce() {
        assertThat(layer.world.reaches(node::isReady, LEAD_MILLIS + layer.lifetimeMillis() - 200))
                .isFalse();
        layer.world.runUntil(node::isReady, 2000);
    }
}
