package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Pruning;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.check.PrunedHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A volume of several stripes, with batches that an honest ledger does not have, is pruned and then repaired like any other. */
class PrunedOddVolumesTest {
    private static final int VOLUME_BLOCKS = 128;

    private final StorageLayer layer = new StorageLayer(
            new TestGenesis(StorageLayer.MEDIUM).withVolumeBlocks(VOLUME_BLOCKS).with(Pruning.withFirst(2, 0)), 0);
    private final List<SimNode> holders = layer.honest();

    /** Half of the holders have their pieces of the uncertified batch, which is enough to rebuild it, and the others have none. */
    @Test
    void everyHolderCanLoseItsDiskInTurn() {
        var pruned = new PrunedHistory(layer.world, layer.chain::block);
        layer.world.observe(pruned);
        layer.world.allowWaitsOf(120_000);
        Certified wronglyCoded = HandCut.wronglyCoded(layer, 0).order(holders);
        HandCut uncertified = HandCut.of(layer, 0);
        uncertified.sendTo(holders.subList(0, 6));
        layer.world.runFor(300);
        layer.chain.append(
                layer.world.wallMillis() + 1,
                new AvailabilityCertificate(List.of(uncertified.signedHeader()), List.of(), List.of()));
        for (int count = 0; count < 20; count++) {
            var bytes = new byte[BatchHeader.MAX_LENGTH];
            layer.world.random().nextBytes(bytes);
            HandCut.of(layer, 0, HandCut.code(layer).encode(bytes)).order(holders);
            layer.world.runFor(500);
        }
        layer.chain.append(layer.world.wallMillis() + 1, List.of(wronglyCoded));
        assertThat(layer.chain.tip().height()).isLessThan(VOLUME_BLOCKS);
        layer.await(() -> holders.stream().allMatch(holder -> holder.monitor().metric("proof_files_deleted") > 0));

        for (SimNode holder : holders) {
            holder.wipe();
            layer.awaitReady(List.of(holder));
        }

        assertThat(pruned.prunedVolumes()).isPositive();
        assertThat(layer.read(wronglyCoded)).isEqualTo(new Rejected<>(Fault.BAD_CODING));
    }

    @Test
    void anUncertifiedBatchThatNobodyCanRebuildDoesNotHoldUpItsVolume() {
        var pruned = new PrunedHistory(layer.world, layer.chain::block);
        layer.world.allowWaitsOf(120_000);
        HandCut uncertified = HandCut.of(layer, 0);
        uncertified.sendTo(holders.subList(0, 2));
        layer.world.runFor(300);
        layer.chain.append(
                layer.world.wallMillis() + 1,
                new AvailabilityCertificate(List.of(uncertified.signedHeader()), List.of(), List.of()));

        layer.await(() -> holders.stream().allMatch(holder -> holder.monitor().metric("volumes_packed") > 0));

        pruned.rebuildFirst(1);
    }
}
