package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Timing;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator who waits for "ready" after each restore must lose nothing, just as after each wipe. */
class RestoredDiskTest {
    private static final int[] NINETEEN = IntStream.range(0, 19).toArray();

    /** Nineteen liars and the one node that is being worked on make the twenty faults that the layer tolerates. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacingOneDiskAtATimeLosesNoBatchWhoseCertificateWasHeldBack(boolean empty) {
        var layer = new StorageLayer(new TestGenesis(StorageLayer.FULL, Timing.STANDARD, 5), NINETEEN);
        layer.world.runFor(2000);
        HandCut.of(layer, 0).order(layer.honest());
        List<SimNode> signers = layer.honest().subList(0, 21);
        List<SimDisk.Copy> backups = signers.stream()
                .map(node -> empty ? SimDisk.Copy.EMPTY : node.disk().copy())
                .toList();
        HandCut batch = HandCut.of(layer, 0);
        Certified heldBack = batch.certify(signers, NINETEEN);
        long expiryMillis = batch.header().expiryMillis();

        for (int i = 0; i < 2; i++) {
            SimNode node = signers.get(i);
            node.rollBack(backups.get(i));
            if (!layer.world.reaches(node::isReady, expiryMillis - 1000 - layer.world.wallMillis())) {
                break;
            }
        }
        layer.chain.see(heldBack);
        layer.await(() -> layer.chain.hasOrdered(heldBack.batch()));
        layer.world.runFor(60_000);

        assertThat(layer.honest().stream().filter(node -> layer.servesOwnPiece(node, batch.header())))
                .as("the honest holders of an ordered batch, a minute later")
                .hasSizeGreaterThanOrEqualTo(layer.world.genesis().piecesNeeded());
    }
}
