package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.DiskHeader;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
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

    /** The copy is taken after the slow blocks, so only the disk can tell how far ahead the node may have signed. */
    @Test
    void afterSlowBlocksItSignsFurtherAheadAndWaitsLongerAfterARestore() {
        var slow = new StorageLayer(new TestGenesis(StorageLayer.SMALL, Timing.STANDARD, 5), 0);
        SimNode holder = slow.node(1);
        slow.chain.setRunning(false);
        for (int block = 0; block < 2; block++) {
            slow.world.runFor(8000);
            slow.chain.append(slow.world.wallMillis(), List.of());
        }
        long followedMillis = slow.chain.tip().timeMillis();
        slow.world.runFor(slow.lifetimeMillis() - 2000);
        holder.disk().writeBack();
        SimDisk.Copy backup = holder.disk().copy();
        HandCut batch = HandCut.of(slow, 0);
        slow.chain.withhold(batch.header().id());
        assertThat(batch.header().cutMillis()).isGreaterThan(followedMillis + LEAD_MILLIS);
        assertThat(batch.isSignedBy(holder)).isTrue();

        holder.rollBack(backup);
        slow.world.runFor(1000);
        slow.chain.append(followedMillis + 1, List.of());
        slow.chain.setRunning(true);

        slow.world.runUntil(holder::isReady, 40_000);
        assertThat(slow.chain.tip().timeMillis()).isGreaterThan(batch.header().expiryMillis());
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
