package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.storage.pack.Packs;
import granary.storage.store.StorageTable;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Volumes with batches that an honest ledger does not have, or with many stripes, are packed and repaired like any other. */
class OddVolumesTest {
    private static final int VOLUME_BLOCKS = 128;

    private final StorageLayer layer =
            new StorageLayer(new TestGenesis(StorageLayer.MEDIUM).withVolumeBlocks(VOLUME_BLOCKS), 0);
    private final SimNode node = layer.node(5);

    @Test
    void aWronglyCodedBatchStaysProvableAfterEveryPackHasBeenLost() {
        HandCut batch = HandCut.wronglyCoded(layer, 0);
        Certified certificate = batch.order(layer.honest());
        awaitFirstPacks();

        layer.honest().forEach(this::loseFirstVolume);

        assertThat(layer.read(certificate)).isEqualTo(new Rejected<>(Fault.BAD_CODING));
        assertThat(layer.piecesAt(node, batch.header())).hasSize(4);
    }

    @Test
    void aBatchThatNobodyHasStoredDoesNotHoldUpItsVolume() {
        Certified sound = layer.order(1);
        var unstored = new SignedHeader(
                HandCut.of(layer, 0).header(), sound.signedHeader().signature());
        layer.chain.append(
                layer.world.wallMillis() + 1, new AvailabilityCertificate(List.of(unstored), List.of(), List.of()));
        awaitFirstPacks();

        loseFirstVolume(node);

        assertThat(layer.servesOwnPiece(node, sound.header())).isTrue();
        assertThat(layer.piecesAt(node, unstored.header())).isEmpty();
    }

    @Test
    void aBadSectorInAVolumeOfSeveralStripesFetchesOnlyThePieceInIt() {
        var batches = new ArrayList<BatchHeader>();
        for (int count = 0; count < 20; count++) {
            var bytes = new byte[BatchHeader.MAX_LENGTH];
            layer.world.random().nextBytes(bytes);
            batches.add(
                    HandCut.of(layer, 0, layer.world.verifier().batches().code().encode(bytes))
                            .order(layer.honest())
                            .header());
            layer.world.runFor(500);
        }
        awaitFirstPacks();
        var before = node.disk().copy().files();

        node.disk().files().rot(new ImmutableFiles.Name(Packs.PACK, 0), 9_000_000);
        layer.await(() -> !node.disk().hasRot());

        assertThat(node.monitor().metric("pieces_repaired")).isEqualTo(1);
        assertThat(batches).allMatch(header -> layer.servesOwnPiece(node, header));
        loseFirstVolume(node);
        assertThat(node.disk().files().durable()).containsAllEntriesOf(before);
    }

    private void awaitFirstPacks() {
        layer.world.allowWaitsOf(60_000);
        layer.await(() ->
                layer.honest().stream().allMatch(holder -> holder.monitor().metric("volumes_packed") > 0));
        layer.world.runFor(1000);
        assertThat(node.disk().inspect().scan(StorageTable.PIECES.first(), StorageTable.PIECES.end(), 1))
                .isEmpty();
        // Recent pieces would otherwise be served from memory.
        layer.honest().forEach(SimNode::restart);
        layer.awaitReady(layer.honest());
    }

    private void loseFirstVolume(SimNode holder) {
        long repaired = holder.monitor().metric("volumes_repaired");
        Stream.of(Packs.PACK, Packs.PROOFS)
                .forEach(kind -> holder.disk().files().remove(new ImmutableFiles.Name(kind, 0)));
        layer.await(() -> holder.monitor().metric("volumes_repaired") > repaired);
    }
}
